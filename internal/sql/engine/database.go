package engine

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/sql/compat/show"
	"github.com/relaychain/relaychain/internal/sql/engine/systable"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

const maxViews = 2000

// provider finds databases in the transaction of the session that asks.
type provider struct{}

var _ interface {
	sql.CollatedDatabaseProvider
	sql.FunctionProvider
	sql.ExternalStoredProcedureProvider
} = provider{}

func (provider) Database(ctx *sql.Context, name string) (sql.Database, error) {
	s := sessionOf(ctx)
	if s.dismissStandIn() && name == standInDatabase {
		return database{}, nil
	}
	name = s.current.spelling(name, ctx.GetCurrentDatabase())
	// Most statements ask for the current database. They must work without it, or a session could not leave a deleted
	// branch.
	if name != s.GetCurrentDatabase() {
		if err := s.checkDatabase(ctx, name); err != nil {
			// The table of routines opens each listed database by name, even one whose default branch is out of reach.
			if listed := (described{database{name}, true, nil}); s.current.mayList &&
				listed.unlessBranchless(ctx, err) == nil {
				return listed, nil
			}
			return nil, err
		}
	}
	if s.current.isShow() || s.current.isAboutTrigger() || s.current.isCall() {
		return described{database: database{name}}, nil
	}
	return database{name}, nil
}

func (provider) HasDatabase(ctx *sql.Context, name string) bool {
	s := sessionOf(ctx)
	var err error
	if strings.Contains(name, "/") {
		_, err = s.tx.Open(ctx, s.locate(s.current.spelling(name, ctx.GetCurrentDatabase())))
	} else {
		_, err = s.tx.Database(ctx, name)
	}
	if !vcs.IsNotFound(err) {
		s.current.failLater(err)
	}
	return err == nil
}

// AllDatabases lists no revision but the current one.
func (p provider) AllDatabases(ctx *sql.Context) []sql.Database {
	return p.someDatabases(ctx, nil, nil)
}

func (p provider) someDatabases(ctx *sql.Context, databases, tables nameFilter) []sql.Database {
	s := sessionOf(ctx)
	// The planner asks for every table of every query, only to look for stored procedures, which it never runs.
	if !s.current.mayList {
		return nil
	}
	view, err := s.tx.View(ctx)
	if err != nil {
		s.current.failLater(err)
		return nil
	}
	names, err := view.Databases()
	s.current.failLater(err)
	names = s.withoutStaleMirrors(ctx, databases.among(names))
	s.current.failLater(s.prefetchDatabases(ctx, names, tables))
	var all []sql.Database
	for _, name := range names {
		all = append(all, described{database{name}, true, tables})
	}
	current := s.GetCurrentDatabase()
	if strings.Contains(current, "/") && databases.allows(current) && p.HasDatabase(ctx, current) {
		all = append(all, described{database{current}, true, tables})
	}
	return all
}

func (p provider) CreateDatabase(ctx *sql.Context, name string) error {
	return p.CreateCollatedDatabase(ctx, name, sql.Collation_Default)
}

func (provider) CreateCollatedDatabase(ctx *sql.Context, name string, collation sql.CollationID) error {
	s := sessionOf(ctx)
	if err := s.commitEarlierWork(ctx); err != nil {
		return err
	}
	err := s.tx.CreateDatabase(ctx, name, uint16(collation), s.client.meta("Initialize data repository"))
	if errors.Is(err, vcs.ErrExists) {
		return sql.ErrDatabaseExists.New(name)
	}
	return err
}

func (provider) DropDatabase(ctx *sql.Context, name string) error {
	if strings.Contains(name, "/") {
		return fmt.Errorf("%s is a revision, not a database; dolt_branch('-D', ...) deletes a branch", name)
	}
	s := sessionOf(ctx)
	if err := s.commitEarlierWork(ctx); err != nil {
		return err
	}
	err := s.tx.DropDatabase(ctx, name)
	if vcs.IsNotFound(err) {
		return sql.ErrDatabaseNotFound.New(name)
	}
	if err == nil {
		delete(s.branches, strings.ToLower(name))
	}
	return err
}

// informationSchema notes that a statement is about the databases themselves.
type informationSchema struct{ sql.Database }

func (informationSchema) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	sessionOf(ctx).current.mayList = true
	t, found, err := newInformationTable(ctx, name)
	if listed, ok := t.(listedTable); ok && listsTables(name) {
		t = &listing{listedTable: listed}
	}
	return t, found, err
}

// newInformationTable makes the table anew, since the planner keeps one session's findings in it.
func newInformationTable(ctx *sql.Context, name string) (sql.Table, bool, error) {
	t, found, err := information_schema.NewInformationSchemaDatabase().GetTableInsensitive(ctx, name)
	if listing, ok := t.(*information_schema.InformationSchemaTable); ok && isAboutUsers(listing.Name()) {
		listing.Reader = func(*sql.Context, sql.Catalog) (sql.RowIter, error) { return sql.RowsToRowIter(), nil }
	} else if ok && listing.Name() == information_schema.ViewsTableName {
		listing.Reader = withBrokenViews(listing.Reader)
	} else if ok && listing.Name() == information_schema.ReferentialConstraintsTableName {
		listing.Reader = withParentKeys(listing.Reader)
	} else if ok && listing.Name() == information_schema.TablesTableName {
		listing.Reader = withOwnRowLengths(listing.Reader, listing.TableSchema)
	} else if strings.EqualFold(name, information_schema.StatisticsTableName) {
		t = show.NewStatistics()
	} else if strings.EqualFold(name, information_schema.RoutinesTableName) {
		t = allRoutines{t.(routineListing)}
	}
	return t, found, err
}

// database is a name such as `atlas` or `atlas/branch`, which the session's transaction resolves at each use.
type database struct{ name string }

var _ interface {
	sql.VersionedDatabase
	sql.TableCreator
	sql.IndexedTableCreator
	sql.TableDropper
	sql.TableRenamer
	sql.ViewDatabase
	sql.CollatedDatabase
} = database{}

func (d database) Name() string { return d.name }

func (d database) open(ctx *sql.Context) (*vcs.Checkout, error) {
	return sessionOf(ctx).open(ctx, d.name)
}

func (d database) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	checkout, err := d.open(ctx)
	if err != nil {
		return nil, false, err
	}
	found, exists, err := d.table(ctx, checkout, name)
	current := &sessionOf(ctx).current
	if t, isOurs := found.(*table.Table); isOurs && (current.changesRows() || current.movesColumn) {
		t.HideForeignKeys()
	}
	return found, exists, err
}

func (d database) GetTableInsensitiveAsOf(ctx *sql.Context, name string, asOf any) (sql.Table, bool, error) {
	checkout, err := d.openAsOf(ctx, asOf)
	if err != nil {
		return nil, false, err
	}
	t, found, err := d.table(ctx, checkout, name)
	if !found && err == nil {
		err = sessionOf(ctx).tx.CheckRefs(checkout.Database) // the name may be that of a view at the head
	}
	return t, found, err
}

func (d database) table(ctx *sql.Context, checkout *vcs.Checkout, name string) (sql.Table, bool, error) {
	name = sessionOf(ctx).current.tableSpelling(name)
	if system, err := systable.Find(ctx, tableHost{sessionOf(ctx)}, d.name, checkout, name); system != nil || err != nil {
		return system, err == nil, err
	}
	if sessionOf(ctx).current.isDrop() {
		if unreadable, found := checkout.Root.FindUnreadable(ctx, name); found {
			return unreadable, true, nil
		}
	}
	t, found, err := checkout.Root.Table(ctx, d.name, name)
	if !found {
		return nil, false, err
	}
	if current := &sessionOf(ctx).current; !current.mayList { // information_schema looks at every table
		if current.searchesRows() {
			t.UndotIndexNames()
		}
		if current.namesTable = true; current.isCreate() {
			t.ProtectSchema()
		}
	}
	return t, true, nil
}

func (d database) GetTableNames(ctx *sql.Context) ([]string, error) {
	// DELETE FROM other.t asks this of the current database, even if there is none.
	if d.name == "" {
		return nil, nil
	}
	checkout, err := d.open(ctx)
	if err != nil {
		return nil, d.unlessBranchless(ctx, err)
	}
	return checkout.Root.TableNames(ctx)
}

// unlessBranchless drops the error of opening a database that has only tags. It has nothing to list, and must not make
// information_schema fail for all the others.
func (d database) unlessBranchless(ctx *sql.Context, err error) error {
	s := sessionOf(ctx)
	noBranch := sql.ErrDatabaseNotFound.Is(err) || errors.Is(err, access.ErrDenied)
	if at := s.locate(d.name); noBranch && at.Revision == "" {
		if _, missing := s.tx.Database(ctx, at.Database); missing == nil {
			return nil
		}
	}
	return err
}

func (d database) GetTableNamesAsOf(ctx *sql.Context, asOf any) ([]string, error) {
	checkout, err := d.openAsOf(ctx, asOf)
	if err != nil {
		return nil, err
	}
	return checkout.Root.TableNames(ctx)
}

func (d database) withRoot(ctx *sql.Context, f func(*table.Root) error) error {
	checkout, err := d.open(ctx)
	if err != nil {
		return err
	}
	return f(checkout.Root)
}

// creating is withRoot for making something with a new name.
func (d database) creating(ctx *sql.Context, name string, f func(*table.Root) error) error {
	if systable.IsFixedName(name) {
		return fmt.Errorf("%s is the name of a system table", name)
	}
	return d.withRoot(ctx, f)
}

func (d database) CreateTable(
	ctx *sql.Context, name string, schema sql.PrimaryKeySchema, collation sql.CollationID, comment string,
) error {
	return d.creating(ctx, name, func(root *table.Root) error {
		return root.CreateTable(ctx, name, schema, collation, comment)
	})
}

func (d database) CreateIndexedTable(
	ctx *sql.Context, name string, schema sql.PrimaryKeySchema, key sql.IndexDef, collation sql.CollationID,
	comment string,
) error {
	return d.creating(ctx, name, func(root *table.Root) error {
		return root.CreateIndexedTable(ctx, name, schema, key, collation, comment)
	})
}

func (d database) DropTable(ctx *sql.Context, name string) error {
	return d.withRoot(ctx, func(root *table.Root) error { return root.DropTable(ctx, name) })
}

func (d database) RenameTable(ctx *sql.Context, oldName, newName string) error {
	return d.creating(ctx, newName, func(root *table.Root) error { return root.RenameTable(ctx, oldName, newName) })
}

func (d database) CreateView(ctx *sql.Context, name, selectStatement, createStatement string) error {
	collation := sessionOf(ctx).collationOfNewView(ctx, selectStatement)
	return d.creating(ctx, name, func(root *table.Root) error {
		return root.CreateViewUnder(ctx, name, createStatement, collation)
	})
}

func (d database) DropView(ctx *sql.Context, name string) error {
	return d.withRoot(ctx, func(root *table.Root) error { return root.DropView(ctx, name) })
}

func (d database) GetViewDefinition(ctx *sql.Context, name string) (view sql.ViewDefinition, found bool, err error) {
	err = d.withRoot(ctx, func(root *table.Root) (err error) {
		view, found, err = root.GetViewDefinition(ctx, name)
		if found && sessionOf(ctx).current.isCreate() {
			root.ProtectViews()
		}
		return err
	})
	// The planner would follow a view that contains itself until the stack overflows.
	if found {
		current := &sessionOf(ctx).current
		if current.views++; current.views > maxViews {
			return view, false, fmt.Errorf("the statement uses more than %d views; perhaps %s contains itself",
				maxViews, name)
		}
		if err := current.checkViewCycle(ctx, d, name); err != nil {
			return view, false, err
		}
		current.noteView(d.name, view)
	}
	return view, found, sessionOf(ctx).unlessOutdated(err)
}

func (d database) AllViews(ctx *sql.Context) (views []sql.ViewDefinition, err error) {
	err = d.withRoot(ctx, func(root *table.Root) (err error) {
		views, err = root.AllViews(ctx)
		return err
	})
	for _, view := range views {
		sessionOf(ctx).current.noteView(d.name, view)
	}
	return views, d.unlessBranchless(ctx, err)
}

func (d database) GetCollation(ctx *sql.Context) sql.CollationID {
	checkout, err := d.open(ctx)
	if err != nil {
		if d.name != "" && !sql.ErrDatabaseNotFound.Is(err) && !errors.Is(err, access.ErrDenied) {
			sessionOf(ctx).current.failLater(err)
		}
		return sql.Collation_Default
	}
	return checkout.Root.GetCollation(ctx)
}

func (d database) SetCollation(ctx *sql.Context, collation sql.CollationID) error {
	return d.withRoot(ctx, func(root *table.Root) error { return root.SetCollation(ctx, collation) })
}
