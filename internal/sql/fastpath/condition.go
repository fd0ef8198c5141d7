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
	// tag, if not nil, is what is compared of the column's document.
	tag *tag
	// on is the source whose LEFT JOIN has the condition, or inWhere.
	on int
}

func (t *template) readCondition(expr sqlparser.Expr, on int) bool {
	add := func(left sqlparser.Expr, how pushdown.Comparison, values ...sqlparser.Expr) bool {
		column, ok := columnOf(left)
		c := condition{column: column, comparison: how, on: on}
		if !ok {
			c.column, c.tag = readTag(left)
			ok = c.tag != nil && (how == equal || how == less|greater || values == nil)
		}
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
			return ok && expr.Operator == sqlparser.EqualStr && t.conditions[len(t.conditions)-1].tag == nil
		}
		return add(expr.Left, comparisons[expr.Operator], expr.Right)
	}
	return false
}

// test is a condition on a field of the current row.
type test struct {
	left       register
	comparison pushdown.Comparison
	// It is compared with the list, unless that is nil, or else with right, unless the comparison stands alone.
	list  *list
	right register
	order tuple.FieldOrder
}

func (t *test) holds(r *run) bool {
	if t.list != nil {
		return t.list.has(r, r.row[t.left])
	}
	return t.comparison.Holds(&t.order, r.row[t.left], r.row[t.right])
}

func (r *run) allHold(tests []test) bool {
	for i := range tests {
		if !tests[i].holds(r) {
			return false
		}
	}
	return true
}
