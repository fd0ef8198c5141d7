package write

import (
	"errors"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table"
)

func (s *statement) delete(ctx *sql.Context, node *plan.DeleteFrom) error {
	if plan.IsEmptyTable(node.Child) {
		return nil
	}
	targets, err := s.deleteTargets(ctx, node)
	if err != nil {
		return err
	}
	if t := targets[0].editor.Table; deletesAll(ctx) {
		t.Root.LockTable(t.Name())
	}
	each, err := s.rowsToDelete(ctx, targets[0].editor.Table, node.Child)
	if err != nil {
		return err
	}
	return s.deleteFound(ctx, targets, each)
}

var errLimitReached = errors.New("the LIMIT of a DELETE is reached")

// rowsToDelete is rowsOf with a LIMIT that only the counted rows use up. As in MySQL, a sort applies its limit first.
func (s *statement) rowsToDelete(ctx *sql.Context, t *table.Table, source sql.Node) (foundRows, error) {
	limit, isLimited := source.(*plan.Limit)
	if !isLimited || plantree.HasNode(source, plantree.IsOfNodeType[*plan.Sort]) {
		return s.rowsOf(ctx, source), nil
	}
	if child, err := t.Root.ReferrerOf(ctx, t.Name()); child == nil || err != nil {
		return s.rowsOf(ctx, source), err
	}
	count, err := iters.GetInt64Value(ctx, limit.Limit)
	if count <= 0 || err != nil {
		return s.rowsOf(ctx, source), err
	}
	// A join still reads its rows a few at a time under this: see BuildLimit.
	unlimited := plan.NewLimit(expression.NewLiteral(int64(math.MaxInt64), types.Int64), limit.Child)
	return func(visit func(sql.Row) error) error {
		err := s.rowsOf(ctx, unlimited)(func(found sql.Row) error {
			if err := visit(found); err != nil || s.result.RowsAffected < uint64(count) {
				return err
			}
			return errLimitReached
		})
		if errors.Is(err, errLimitReached) {
			return nil
		}
		return err
	}, nil
}

// deleteFound passes over a row that a cascade has deleted first. With several targets all rows count, as they do in
// MySQL when its plan has the children first.
func (s *statement) deleteFound(ctx *sql.Context, targets []*target, each foundRows) error {
	defer func() { s.setsInsertID = false }() // as in MySQL, a DELETE tells none
	return each(func(found sql.Row) error {
		for _, t := range targets {
			copies, err := t.meet(ctx, t.own(found))
			if err != nil {
				return err
			}
			for range copies {
				if wasThere, err := t.editor.DeleteRow(ctx, t.own(found)); err != nil || !wasThere && len(targets) == 1 {
					return err
				}
				s.result.RowsAffected++
			}
		}
		return s.give(ctx, found)
	})
}

// deletesAll reports whether the statement is a DELETE of one table without a condition. The plan cannot tell, since a
// condition may have gone into the read of the table.
func deletesAll(ctx *sql.Context) bool {
	session, ours := ctx.Session.(hook.Session)
	if !ours {
		return false
	}
	ast, isDelete := session.Statement().(*sqlparser.Delete)
	if !isDelete || ast.Where != nil || ast.Limit != nil || len(ast.TableExprs) != 1 {
		return false
	}
	_, single := ast.TableExprs[0].(*sqlparser.AliasedTableExpr)
	return single
}

func (s *statement) deleteTargets(ctx *sql.Context, node *plan.DeleteFrom) (targets []*target, _ error) {
	for _, named := range node.GetDeleteTargets() {
		reads := tablesIn(named, false)
		if len(reads) != 1 || reads[0].table == nil {
			return nil, plan.ErrDeleteFromNotSupported.New()
		}
		t, err := s.openTarget(ctx, node.Child, reads[0].alias, node.HasExplicitTargets(), false)
		if err != nil {
			return nil, err
		}
		isSameTable := func(other *target) bool { return other.editor.Table.IsSameAs(t.editor.Table) }
		if i := slices.IndexFunc(targets, isSameTable); i >= 0 {
			t.met = targets[i].met
		}
		targets = append(targets, t)
	}
	return targets, nil
}
