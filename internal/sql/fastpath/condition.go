package fastpath

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
)

// comparison is the set of outcomes for which a comparison of two values holds.
type comparison uint8

const (
	less comparison = 1 << iota
	equal
	greater
	// isNull and isNotNull have no second value.
	isNull
	isNotNull
)

var comparisons = map[string]comparison{
	sqlparser.EqualStr: equal, sqlparser.NotEqualStr: less | greater,
	sqlparser.LessThanStr: less, sqlparser.LessEqualStr: less | equal,
	sqlparser.GreaterThanStr: greater, sqlparser.GreaterEqualStr: greater | equal,
	sqlparser.IsNullStr: isNull, sqlparser.IsNotNullStr: isNotNull,
}

// inWhere is the place of a condition that drops rows of the result, as one of an inner join does too.
const inWhere = -1

// condition is one of the terms that a statement joins with AND.
type condition struct {
	column     columnName
	comparison comparison
	// The column is compared with any of the values, or else with the other column, or else related to a shape.
	values   []slot
	other    columnName
	relation *relation
	// on is the source whose LEFT JOIN has the condition, or inWhere.
	on int
}

func (t *template) readCondition(expr sqlparser.Expr, on int) bool {
	add := func(left sqlparser.Expr, how comparison, values ...sqlparser.Expr) bool {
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
	comparison comparison
	// right has the values of which one must fit.
	right []register
	order tuple.FieldOrder
}

// holds is false where SQL's answer is NULL.
func (t *test) holds(row [][]byte) bool {
	left := row[t.left]
	if left == nil || t.comparison >= isNull {
		return t.comparison == isNull && left == nil || t.comparison == isNotNull && left != nil
	}
	for _, right := range t.right {
		if row[right] != nil && t.comparison&(1<<(t.order.Compare(left, row[right])+1)) != 0 {
			return true
		}
	}
	return false
}

func allHold(tests []test, row [][]byte) bool {
	for i := range tests {
		if !tests[i].holds(row) {
			return false
		}
	}
	return true
}
