package compat

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The engine takes ORDER BY 1 for the first result's expression. It then evaluates that on the rows of a set operation
// or of a DISTINCT, which lack its inputs. It also takes a parameter for a position.
func init() {
	register(Correction{
		Name: "positions", Order: -50, Syntax: keepPositions, Plan: OverPlan(sortDistinctByPlace),
		Functions: []sql.Function{sql.Function1{Name: positionFunction, Fn: newPosition}},
	})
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
			if value, ok := withoutParentheses(key.Expr).(*sqlparser.SQLVal); ok && value.Type == sqlparser.IntVal &&
				value.Val[0] != '-' {
				key.Expr = apply(positionFunction, value)
			}
		}
	}
	return node, nil
}

func notAPosition(key sqlparser.Expr) sqlparser.Expr {
	if value, ok := withoutParentheses(key).(*sqlparser.SQLVal); ok && value.Type == sqlparser.ValArg {
		return apply(tagFunction, key, integer(0))
	}
	return key
}

// newPosition leaves the column to be filled in by its set operation.
func newPosition(_ *sql.Context, number sql.Expression) sql.Expression {
	position, _ := strconv.Atoi(number.String())
	return columnAt{position - 1, &sql.Column{Name: number.String(), Type: types.Null, Nullable: true}}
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
				place := slices.IndexFunc(selectList(distinct), func(result sql.Expression) bool {
					return result.String() == key.Expr.String()
				})
				if place >= 0 && !isOfType[*expression.GetField](key.Expr) && !isOfType[columnAt](key.Expr) {
					keys[i].Expr, same = columnAt{place, distinct.Schema(ctx)[place]}, transform.NewTree
				}
			}
			return plan.NewSort(keys, distinct), same, nil
		})
}

// columnAt is a column of a node's input that is known by its place alone.
type columnAt struct {
	place  int
	column *sql.Column
}

func (c columnAt) Resolved() bool             { return true }
func (c columnAt) String() string             { return c.column.Name + "@" + strconv.Itoa(c.place+1) }
func (c columnAt) Type(*sql.Context) sql.Type { return c.column.Type }

// IsNullable does not ask the column, of which a later correction may find that it is.
func (c columnAt) IsNullable(*sql.Context) bool { return true }

// Children has the mark of an expression that is no constant.
func (c columnAt) Children() []sql.Expression { return []sql.Expression{unknown} }

func (c columnAt) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

func (c columnAt) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, _ := c.column.Type.CollationCoercibility(ctx)
	return collation, ofColumn
}

func (c columnAt) Eval(_ *sql.Context, row sql.Row) (any, error) {
	if c.place < 0 || c.place >= len(row) {
		return nil, sql.ErrUnknownColumn.New(strconv.Itoa(c.place+1), "order clause")
	}
	return row[c.place], nil
}
