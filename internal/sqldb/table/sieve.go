package table

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/tuple"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// condition is a part of a filter that can be tested on a stored field. Rows that fail one are never decoded, which is
// most of the cost of a scan. The engine still tests the rows that pass.
type condition struct {
	// output is the column's position among those read.
	output int
	interval
}

// addSieve hands what it can of a filter to the table under it.
func addSieve(ctx *sql.Context, filter *plan.Filter) (sql.Node, transform.TreeIdentity) {
	read, id := tableUnder(filter.Child)
	sieved, same := swapTable(read, func(t *Table) bool {
		if t.sieve != nil {
			return false
		}
		t.sieve = t.conditions(ctx, id, filter.Expression)
		return t.sieve != nil
	})
	if same == transform.SameTree {
		return filter, same
	}
	return plan.NewFilter(ctx, filter.Expression, sieved), same
}

// conditions picks the comparisons of a column with a constant. id tells this table's columns from those of others.
func (t *Table) conditions(ctx *sql.Context, id sql.TableId, filter sql.Expression) []condition {
	l := t.currentLayout()
	var sieve []condition
	for _, part := range expression.SplitConjunction(ctx, filter) {
		comparison, ok := part.(expression.Comparer)
		if !ok {
			continue
		}
		column, isColumn := comparison.Left().(*expression.GetField)
		literal, isLiteral := comparison.Right().(*expression.Literal)
		if !isColumn || !isLiteral || column.TableId() != id {
			continue
		}
		output, position := t.Schema(ctx).IndexOfColName(column.Name()), columnNamed(l, column.Name())
		if output < 0 || position < 0 {
			continue
		}
		if iv, ok := intervalOf(ctx, &l.Columns[position], comparison, literal); ok {
			sieve = append(sieve, condition{output, iv})
		}
	}
	return sieve
}

func intervalOf(ctx *sql.Context, column *layout.Column, comparison expression.Comparer, literal *expression.Literal) (iv interval, ok bool) {
	value, exact := exactValue(ctx, column.Codec.Type, literal)
	if !exact || column.Virtual || types.IsTextOnly(column.Codec.Type) && column.Codec.Encoding != tuple.Text {
		return iv, false
	}
	closed, err := edgeAt(ctx, column.Codec, value, true)
	if err != nil {
		return iv, false
	}
	open := edge{field: closed.field, set: true}
	iv = interval{order: column.Order, runes: -1}
	switch comparison.(type) {
	case *expression.Equals:
		iv.low, iv.high = closed, closed
	case *expression.GreaterThan:
		iv.low = open
	case *expression.GreaterThanOrEqual:
		iv.low = closed
	case *expression.LessThan:
		iv.high = open
	case *expression.LessThanOrEqual:
		iv.high = closed
	default:
		return iv, false
	}
	return iv, true
}

// exactValue converts a literal if both are integers or both are text, where that loses nothing.
func exactValue(ctx *sql.Context, typ sql.Type, literal *expression.Literal) (value any, ok bool) {
	given := literal.Type(ctx)
	if alike := types.IsInteger(typ) && types.IsInteger(given) || types.IsTextOnly(typ) && types.IsTextOnly(given); !alike {
		return nil, false
	}
	value, inRange, err := typ.Convert(ctx, literal.Value())
	return value, value != nil && err == nil && inRange == sql.InRange
}

// passesSieve tests the current row.
func (r *Rows) passesSieve() bool {
	for i := range r.sieve {
		if c := &r.sieve[i]; c.locate(r.row.At(r.outputs[c.output].place)) != inside {
			return false
		}
	}
	return true
}
