package engine

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

var errReadLocked = mysql.NewSQLError(mysql.ERTableNotLockedForWrite, mysql.SSUnknownSQLState,
	"this session holds only read locks; UNLOCK TABLES first")

var errTablesLocked = mysql.NewSQLError(mysql.ERLockOrActiveTransaction, mysql.SSUnknownSQLState,
	"the global read lock cannot be taken under LOCK TABLES; UNLOCK TABLES first")

// tableLocks are those of LOCK TABLES. They keep nobody waiting. Instead, their holder never sees another's change to a
// locked table, and never commits after one: with READ locks alone it keeps one snapshot, and otherwise it fails.
type tableLocks struct {
	tables []lockedTable
	writes bool
	// isGlobal marks what FLUSH TABLES WITH READ LOCK holds.
	isGlobal bool
}

type lockedTable struct {
	database vcs.Name
	name     string
	// version is the table as it was locked, or as the holder has since committed it.
	version chunk.Addr
	// root is where the open transaction has the table.
	root *table.Root
}

func (l *tableLocks) onlyRead() bool { return l != nil && !l.writes }

func (l *tableLocks) areOfTables() bool { return l != nil && !l.isGlobal }

// lockTables runs LOCK TABLES. Locking a view locks the tables that it reads.
func (s executor) lockTables(ctx *sql.Context, node *plan.LockTables) (_ sql.RowIter, err error) {
	locks := &tableLocks{}
	locks.writes = slices.ContainsFunc(node.Locks, func(lock *plan.TableLock) bool { return lock.Write })
	if locks.writes {
		if err := s.tx.StartWriting(); err != nil {
			return nil, err
		}
	}
	var onlyRead []lockedTable
	for _, lock := range node.Locks {
		tables, err := s.versionsOf(ctx, tablesRead(ctx, lock.Table))
		if err != nil {
			return nil, err
		}
		if locks.tables = append(locks.tables, tables...); !lock.Write {
			onlyRead = append(onlyRead, tables...)
		}
	}
	if locks.writes {
		s.witness.coverBesideWrites(onlyRead)
	} else if len(onlyRead) > 0 {
		if err := s.witness.offer(ctx, onlyRead, ""); err != nil {
			return nil, err
		}
	}
	s.locks, s.current.commit = locks, false
	return sql.RowsToRowIter(), nil
}

// versionsOf leaves out the tables that are not stored.
func (s executor) versionsOf(ctx *sql.Context, tables []sql.TableNode) (locked []lockedTable, _ error) {
	for _, t := range tables {
		db, stored := t.Database().(database)
		if !stored {
			continue
		}
		checkout, err := db.open(ctx)
		if err != nil {
			return nil, err
		}
		name := t.UnderlyingTable().Name()
		version, err := checkout.Root.TableAddr(ctx, name)
		if err != nil {
			return nil, err
		}
		locked = append(locked, lockedTable{database: s.locate(db.name), name: name, version: version})
	}
	return locked, nil
}

// lockEverything runs FLUSH TABLES WITH READ LOCK. If it can, it takes the position of the program's other read locks,
// so that two dumps may begin at once.
func (s boundaries) lockEverything(ctx *sql.Context) error {
	if _, err := s.tx.View(ctx); err != nil {
		return err
	}
	var opening string
	if note, isDue := s.witness.newNote(); isDue && s.witness.watch == nil {
		s.tx.Leave()
		opening = s.engine.awaitAbsent(ctx, note)
	}
	if err := admission(s).joinOrCheckLocks(ctx); err != nil {
		return err
	}
	if err := s.witness.offer(ctx, nil, opening); err != nil {
		return err
	}
	s.locks, s.current.commit = &tableLocks{isGlobal: true}, false
	return nil
}

// tablesRead lists the tables in a plan, those of its subqueries included.
func tablesRead(ctx *sql.Context, node sql.Node) (tables []sql.TableNode) {
	transform.InspectWithOpaque(ctx, node, func(_ *sql.Context, node sql.Node) bool {
		if t, ok := node.(sql.TableNode); ok {
			tables = append(tables, t)
		}
		if holder, ok := node.(sql.Expressioner); ok {
			for _, expression := range holder.Expressions() {
				sql.Inspect(ctx, expression, func(_ *sql.Context, e sql.Expression) bool {
					if subquery := plantree.SubqueryPlan(e); subquery != nil {
						tables = append(tables, tablesRead(ctx, subquery)...)
					}
					return true
				})
			}
		}
		return true
	})
	return tables
}

// HoldLocks implements vcs.Owner.
func (r rules) HoldLocks(ctx context.Context) error { return admission{r.s}.holdLocks(ctx) }

// holdLocks checks that nobody else has changed a locked table, and has the transaction's commit check that again.
func (s admission) holdLocks(ctx context.Context) error {
	if s.locks == nil {
		return nil
	}
	for i := range s.locks.tables {
		locked := &s.locks.tables[i]
		checkout, err := s.tx.Open(ctx, locked.database)
		if err != nil {
			return err
		}
		if checkout.Root == locked.root {
			continue
		}
		version, err := checkout.Root.TableAddr(ctx, locked.name)
		if err != nil {
			return err
		}
		if version != locked.version {
			s.tx.Finish()
			const cause = ": another connection changed it since LOCK TABLES, which must be repeated"
			return &table.ClashError{Clashes: []string{"table " + locked.name + cause}}
		}
		locked.root = checkout.Root
		if s.locks.writes {
			checkout.Root.LockTable(locked.name)
		}
	}
	return nil
}

// noteCommit takes the holder's own changes as the new versions. One that cannot be read counts as another's change.
func (l *tableLocks) noteCommit() {
	if l == nil {
		return
	}
	for i, locked := range l.tables {
		if locked.root != nil {
			l.tables[i].version, _ = locked.root.TableAddr(context.Background(), locked.name)
		}
	}
}

// leaveTransaction forgets the roots of a transaction that ends.
func (l *tableLocks) leaveTransaction() {
	if l == nil {
		return
	}
	for i := range l.tables {
		l.tables[i].root = nil
	}
}

// unlockTables commits the open transaction, still under the locks if there are any, and drops them.
func (s boundaries) unlockTables(ctx *sql.Context) error {
	err := s.commitImplicitly(ctx)
	s.dropLocks()
	return err
}

func (s boundaries) dropLocks() {
	s.locks = nil
	s.witness.offered.withdrawTables()
	if w := s.witness.watch; w != nil && w.tables != nil {
		s.witness.hold(nil)
	}
}

// unlockEverything runs UNLOCK TABLES.
func (s boundaries) unlockEverything(ctx *sql.Context) error {
	watch := s.witness.watch
	s.witness.hold(nil)
	s.witness.offered.withdraw()
	if s.locks != nil {
		if err := s.unlockTables(ctx); err != nil {
			return err
		}
	}
	return s.checkWorkers(ctx, watch)
}
