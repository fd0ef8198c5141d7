package fastpath

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

const less, equal, greater = pushdown.Less, pushdown.Equal, pushdown.Greater

var comparisons = map[string]pushdown.Comparison{
	sqlparser.EqualStr: equal, sqlparser.NotEqualStr: less | greater,
	sqlparser.LessThanStr: less, sqlparser.LessEqualStr: less | equal,
	sqlparser.GreaterThanStr: greater, sqlparser.GreaterEqualStr: greater | equal,
	sqlparser.IsNullStr: pushdown.IsNull, sqlparser.IsNotNullStr: pushdown.IsNotNull,
}

// inWhere is the place of a condition that drops rows of the result, as one of an inner join does too.
const inWhere = -1

// condition is one of the terms that a statement joins with AND.
type condition struct {
	column     columnName
	comparison pushdown.Comparison
	// The column is compared with any of the values, or else with the other column, or else related to a shape.
	values   []slot
	other    columnName
	relation *relation
	// on is the source whose LEFT JOIN has the condition, or inWhere.
	on int
}

func (t *template) readCondition(expr sqlparser.Expr, on int) bool {
	add := func(left sqlparser.Expr, how pushdown.Comparison, values ...sqlparser.Expr) bool {
		column, ok := columnOf(left)
		c := condition{column: column, comparison: how, on: on}
		for _, value := range values {
			c.values = append(c.values, slotOf(value))
		}
		t.conditions = append(t.conditions, c)
		return ok && how != 0 && !slices.Contains(c.values, noSlot)
	}
	switch expr := expr.(type) {
	case *sqlparser.AndExpr:
		return t.readCondition(expr.Left, on) && t.readCondition(expr.Right, on)
	case *sqlparser.ParenExpr:
		return t.readCondition(expr.Expr, on)
	case *sqlparser.IsExpr:
		return add(expr.Expr, comparisons[expr.Operator])
	case *sqlparser.RangeCond:
		return expr.Operator == sqlparser.BetweenStr &&
			add(expr.Left, greater|equal, expr.From) && add(expr.Left, less|equal, expr.To)
	case *sqlparser.FuncExpr:
		c, ok := readRelation(expr)
		t.conditions = append(t.conditions, c)
		return ok && on == inWhere
	case *sqlparser.ComparisonExpr:
		if list, isList := expr.Right.(sqlparser.ValTuple); isList {
			return expr.Operator == sqlparser.InStr && len(list) > 0 && add(expr.Left, equal, list...)
		}
		if other, isColumn := columnOf(expr.Right); isColumn {
			ok := add(expr.Left, equal)
			t.conditions[len(t.conditions)-1].other = other
			return ok && expr.Operator == sqlparser.EqualStr
		}
		return add(expr.Left, comparisons[expr.Operator], expr.Right)
	}
	return false
}

// test is a condition on the current row.
type test struct {
	left       register
	comparison pushdown.Comparison
	// right has the values of which one must fit.
	right []register
	order tuple.FieldOrder
}

func (t *test) holds(row [][]byte) bool {
	for _, right := range t.right {
		if t.comparison.Holds(&t.order, row[t.left], row[right]) {
			return true
		}
	}
	return len(t.right) == 0 && t.comparison.Holds(&t.order, row[t.left], nil)
}

func allHold(tests []test, row [][]byte) bool {
	for i := range tests {
		if !tests[i].holds(row) {
			return false
		}
	}
	return true
}
