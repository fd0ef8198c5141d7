package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

func (s *statement) delete(ctx *sql.Context, node *plan.DeleteFrom) error {
	if plan.IsEmptyTable(node.Child) {
		return nil
	}
	targets, err := s.deleteTargets(ctx, node)
	if err != nil {
		return err
	}
	if t := targets[0].editor.table; deletesAll(ctx) {
		t.root.LockTable(t.name)
	}
	return s.deleteFound(ctx, targets, s.rowsOf(ctx, node.Child))
}

func (s *statement) deleteFound(ctx *sql.Context, targets []*target, each foundRows) error {
	return each(func(found sql.Row) error {
		for _, t := range targets {
			copies, err := t.meet(ctx, t.own(found))
			for ; copies > 0 && err == nil; copies-- {
				err = t.editor.Delete(ctx, t.own(found))
				s.result.RowsAffected++
			}
			if err != nil {
				return err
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
		isSameTable := func(other *target) bool { return other.editor.table.isSameAs(t.editor.table) }
		if i := slices.IndexFunc(targets, isSameTable); i >= 0 {
			t.met = targets[i].met
		}
		targets = append(targets, t)
	}
	return targets, nil
}
