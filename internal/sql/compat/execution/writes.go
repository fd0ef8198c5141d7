package execution

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// The engine's INSERT, UPDATE and DELETE convert values without their types, compute on values that are not yet
// converted, and mix up the tables of a join. So package table runs these statements, and the engine only plans what
// they read.
func Writes() hook.Correction {
	return hook.Correction{
		Name: "writes", Syntax: restateWrite, Iterator: runCounted,
		Functions: []sql.Function{
			sql.Function1{Name: functions.InsertedFunction, Fn: functions.NewInserted},
			sql.FunctionN{Name: functions.DefaultFunction, Fn: refuseDefault},
		},
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
			"modifyUpdateExprsForJoin": exceptInUpdate, "applyForeignKeys": exceptInUpdate,
			"validateNoHiddenSystemColumns": onExplicitAssignments,
		},
		Globals: func() {
			analyzer.OnceAfterAll = append(
				analyzer.OnceAfterAll,
				analyzer.Rule{Id: hook.FirstRuleID, Apply: describeWrite},
			)
		},
	}
}

func exceptInUpdate(rule analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if _, updates := root.(*plan.Update); updates {
			return root, transform.SameTree, nil
		}
		return rule(ctx, a, root, scope, selector, flags)
	}
}

// onExplicitAssignments keeps a rule from refusing what the engine itself adds to an upsert for an index on an
// expression. The table computes those values without it.
func onExplicitAssignments(rule analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		insert, ok := root.(*plan.InsertInto)
		if !ok || !insert.OnDupExprs.HasDerivedUpdates() {
			return rule(ctx, a, root, scope, selector, flags)
		}
		bare, explicit := *insert, slices.Clip(insert.OnDupExprs.ExplicitUpdateExprs())
		bare.OnDupExprs = plan.NewUpdateExprs(explicit, len(explicit))
		_, _, err := rule(ctx, a, &bare, scope, selector, flags)
		return root, transform.SameTree, err
	}
}

func restateWrite(node sqlparser.SQLNode) (_ sqlparser.SQLNode, err error) {
	switch n := node.(type) {
	case *sqlparser.Insert:
		if n.Action == sqlparser.ReplaceStr && len(n.OnDup) > 0 { // the parser has one grammar for both statements
			return nil, sql.ErrInvalidSyntax.New("REPLACE cannot have ON DUPLICATE KEY UPDATE; write INSERT, or leave that out")
		}
		for _, assignment := range n.OnDup {
			if assignment.Expr, err = markInserted(n.Table, assignment.Expr); err != nil {
				return nil, err
			}
		}
		if values, listed := n.Rows.(*sqlparser.AliasedValues); listed {
			for _, tuple := range values.Values {
				for i := range min(len(tuple), len(n.Columns)) {
					tuple[i] = asOwnDefault(tuple[i], n.Columns[i])
				}
				for i := range tuple {
					tuple[i] = syntax.AsBytes(tuple[i])
				}
			}
		}
	case *sqlparser.AssignmentExpr:
		n.Expr = syntax.AsBytes(asOwnDefault(n.Expr, n.Name.Name))
	case *sqlparser.Default:
		if n.ColName != "" {
			return syntax.Apply(functions.DefaultFunction, sqlparser.NewStrVal([]byte(n.ColName))), nil
		}
	case *sqlparser.Update:
		for _, from := range n.TableExprs {
			turnRightJoins(from)
		}
	}
	return node, nil
}

// asOwnDefault restates DEFAULT(column) as the whole value of that column. The engine ignores its argument there, and
// panics anywhere else.
func asOwnDefault(value sqlparser.Expr, column sqlparser.ColIdent) sqlparser.Expr {
	if call, ok := value.(*sqlparser.FuncExpr); ok && call.Name.EqualString(functions.DefaultFunction) &&
		strings.EqualFold(sqlparser.String(call.Exprs),
			sqlparser.String(sqlparser.NewStrVal([]byte(column.String())))) {
		return &sqlparser.Default{}
	}
	return value
}

func refuseDefault(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return nil, hook.Unsupported(
		"DEFAULT(column) can only be the whole value that is given to that column, by its name",
	)
}

// turnRightJoins keeps the engine from looking for the inputs of one table's generated columns in the other.
func turnRightJoins(from sqlparser.TableExpr) {
	switch n := from.(type) {
	case *sqlparser.ParenTableExpr:
		for _, inner := range n.Exprs {
			turnRightJoins(inner)
		}
	case *sqlparser.JoinTableExpr:
		turnRightJoins(n.LeftExpr)
		turnRightJoins(n.RightExpr)
		if n.Join == sqlparser.RightJoinStr {
			n.Join, n.LeftExpr, n.RightExpr = sqlparser.LeftJoinStr, n.RightExpr, n.LeftExpr
		}
	}
}

// markInserted restates VALUES(column). The engine takes a qualified one for the stored row's value, and does not know
// a column that the statement leaves out.
func markInserted(table sqlparser.TableName, e sqlparser.Expr) (sqlparser.Expr, error) {
	err := syntax.RewriteSyntax(&e, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		values, ok := node.(*sqlparser.ValuesFuncExpr)
		if !ok {
			return node, nil
		}
		column := *values.Name
		if column.Qualifier.IsEmpty() {
			column.Qualifier = sqlparser.TableName{Name: table.Name}
		}
		return syntax.Apply(functions.InsertedFunction, &sqlparser.ValuesFuncExpr{Name: &column}), nil
	})
	return e, err
}

// InsertedColumn recognises VALUES(column).
func InsertedColumn(e sql.Expression) (column *expression.GetField, ok bool) {
	if call, isCall := e.(*functions.Inserted); isCall {
		column, ok = call.Expression.(*expression.GetField)
	}
	return column, ok
}

// countedWrite is a write that answers with its counts. The engine knows that only of its own iterators.
type countedWrite struct{ plan.UnaryNode }

func (w *countedWrite) Schema(*sql.Context) sql.Schema { return types.OkResultSchema }

func (w *countedWrite) String() string { return w.Child.String() }

func (w *countedWrite) IsReadOnly() bool { return false }

func (w *countedWrite) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &countedWrite{plan.UnaryNode{Child: children[0]}}, nil
}

// describeWrite is the last rule of every plan. Its list is global, so it checks the analyzer.
func describeWrite(
	_ *sql.Context, a *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	var returning []sql.Expression
	switch n := root.(type) {
	case *plan.InsertInto:
		returning = n.Returning
	case *plan.Update:
		returning = n.Returning
	case *plan.DeleteFrom:
		returning = n.Returning
	default:
		return root, transform.SameTree, nil
	}
	if !hook.IsCorrected(a) || len(returning) > 0 {
		return root, transform.SameTree, nil
	}
	return &countedWrite{plan.UnaryNode{Child: root}}, transform.NewTree, nil
}

func runCounted(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	if write, ok := node.(*countedWrite); ok {
		return executor.Build(ctx, write.Child, row)
	}
	return nil, nil
}

// AsItRuns gives an expression what a node that is about to run would: the limits' guards and the hook Expression.
func AsItRuns(ctx *sql.Context, e sql.Expression) (_ sql.Expression, err error) {
	for range hook.MaxRewrites {
		var same transform.TreeIdentity
		if e, same, err = transform.Expr(ctx, e, limits.GuardExpression); same == transform.SameTree && err == nil {
			e, same, err = transform.Expr(ctx, e, hook.RewriteExpression)
		}
		if same == transform.SameTree || err != nil {
			return e, err
		}
	}
	return nil, fmt.Errorf("the corrections of a %T do not come to an end", e)
}

// UpdatesJoin reports whether the session's statement is an UPDATE of a join.
func UpdatesJoin(ctx *sql.Context) bool {
	update, ok := hook.StatementOf(ctx).(*sqlparser.Update)
	if !ok {
		return false
	}
	_, isTable := update.TableExprs[0].(*sqlparser.AliasedTableExpr)
	return len(update.TableExprs) > 1 || !isTable
}
