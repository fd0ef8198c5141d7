package naming

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine takes ORDER BY 1 for the first result's expression. It then evaluates that on the rows of a set operation
// or of a DISTINCT, which lack its inputs. It also takes a parameter for a position.
func Positions() hook.Correction {
	return hook.Correction{
		Name: "positions", Syntax: keepPositions, Plan: hook.OverPlan(sortDistinctByPlace),
		Functions: []sql.Function{sql.Function1{Name: positionFunction, Fn: newPosition}},
	}
}

const positionFunction = "relaychain_place"

func keepPositions(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.Order:
		n.Expr = notAPosition(n.Expr)
	case *sqlparser.Select:
		for i, key := range n.GroupBy {
			n.GroupBy[i] = notAPosition(key)
		}
	case *sqlparser.SetOp:
		for _, key := range n.OrderBy {
			if value, ok := syntax.WithoutParentheses(key.Expr).(*sqlparser.SQLVal); ok &&
				value.Type == sqlparser.IntVal &&
				value.Val[0] != '-' {
				key.Expr = syntax.Apply(positionFunction, value)
			}
		}
	}
	return node, nil
}

func notAPosition(key sqlparser.Expr) sqlparser.Expr {
	if value, ok := syntax.WithoutParentheses(key).(*sqlparser.SQLVal); ok && value.Type == sqlparser.ValArg {
		return syntax.Apply(plantree.TagFunction, key, syntax.Integer(0))
	}
	return key
}

// newPosition leaves the column to be filled in by its set operation.
func newPosition(_ *sql.Context, number sql.Expression) sql.Expression {
	position, _ := strconv.Atoi(number.String())
	return ColumnAt{position - 1, &sql.Column{Name: number.String(), Type: types.Null, Nullable: true}}
}

// sortDistinctByPlace mends a sort that the engine has put above a DISTINCT, since each of its keys is a result.
func sortDistinctByPlace(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root,
		func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			sort, ok := node.(*plan.Sort)
			if !ok {
				return node, transform.SameTree, nil
			}
			distinct, ok := sort.Child.(*plan.Distinct)
			if !ok {
				return node, transform.SameTree, nil
			}
			keys, same := slices.Clone(sort.SortConditions), transform.SameTree
			for i, key := range keys {
				place := slices.IndexFunc(plantree.SelectList(distinct), func(result sql.Expression) bool {
					return result.String() == key.Expr.String()
				})
				if place >= 0 && !plantree.IsOfType[*expression.GetField](key.Expr) &&
					!plantree.IsOfType[ColumnAt](key.Expr) {
					keys[i].Expr, same = ColumnAt{place, distinct.Schema(ctx)[place]}, transform.NewTree
				}
			}
			return plan.NewSort(keys, distinct), same, nil
		})
}

// ColumnAt is a column of a node's input that is known by its place alone.
type ColumnAt struct {
	Place  int
	Column *sql.Column
}

func (c ColumnAt) Resolved() bool { return true }

func (c ColumnAt) String() string { return c.Column.Name + "@" + strconv.Itoa(c.Place+1) }

func (c ColumnAt) Type(*sql.Context) sql.Type { return c.Column.Type }

// IsNullable does not ask the column, of which a later correction may find that it is.
func (c ColumnAt) IsNullable(*sql.Context) bool { return true }

// Children has the mark of an expression that is no constant.
func (c ColumnAt) Children() []sql.Expression { return []sql.Expression{plantree.Unknown} }

func (c ColumnAt) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

func (c ColumnAt) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, _ := c.Column.Type.CollationCoercibility(ctx)
	return collation, scalar.OfColumn
}

func (c ColumnAt) Eval(_ *sql.Context, row sql.Row) (any, error) {
	if c.Place < 0 || c.Place >= len(row) {
		return nil, sql.ErrUnknownColumn.New(strconv.Itoa(c.Place+1), "order clause")
	}
	return row[c.Place], nil
}
