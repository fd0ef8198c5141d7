package table

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A test is a part of a filter that is applied to the stored fields of the current row. Rows that fail one are never
// decoded, which is most of the cost of a scan. It may run on several goroutines at once.
type test func(*Rows) bool

// addSieve hands what it can of a filter to the table under it.
func addSieve(ctx *sql.Context, filter *plan.Filter) (sql.Node, transform.TreeIdentity) {
	var rest []sql.Expression
	read, id := compat.TableUnder(filter.Child)
	sieved, same := swapTable(read, func(t *Table) bool {
		if t.sieve != nil {
			return false
		}
		t.sieve, rest = sieveMaker{ctx, t, id}.split(filter.Expression)
		return t.sieve != nil
	})
	switch {
	case same == transform.SameTree:
		return filter, same
	case rest == nil:
		return sieved, same
	default:
		return plan.NewFilter(ctx, expression.JoinAnd(rest...), sieved), same
	}
}

type sieveMaker struct {
	ctx   *sql.Context
	table *Table
	// id tells the table's columns from those of others.
	id sql.TableId
}

// split also returns the parts that the engine must test: all but those on integers alone.
func (s sieveMaker) split(filter sql.Expression) (sieve []test, rest []sql.Expression) {
	for _, part := range expression.SplitConjunction(s.ctx, filter) {
		if exact := s.exactTest(part); exact != nil {
			sieve = append(sieve, exact)
			continue
		}
		if rough := s.intervalTest(part); rough != nil {
			sieve = append(sieve, rough)
		}
		rest = append(rest, part)
	}
	return sieve, rest
}

// column returns the stored column that a reference means, with its position among those read, or nil.
func (s sieveMaker) column(field *expression.GetField) (_ *layout.Column, output int) {
	l := s.table.currentLayout()
	output, position := s.table.Schema(s.ctx).IndexOfColName(field.Name()), l.ColumnByName(field.Name())
	if field.TableId() != s.id || output < 0 || position < 0 || l.Columns[position].Virtual {
		return nil, 0
	}
	return &l.Columns[position], output
}

// intervalTest translates a comparison of a column with a constant, or returns nil.
func (s sieveMaker) intervalTest(e sql.Expression) test {
	comparison, ok := e.(expression.Comparer)
	if !ok {
		return nil
	}
	field, isField := comparison.Left().(*expression.GetField)
	literal, isLiteral := comparison.Right().(*expression.Literal)
	if !isField || !isLiteral {
		return nil
	}
	if column, output := s.column(field); column != nil {
		if iv, ok := intervalOf(s.ctx, column, comparison, literal); ok {
			return func(r *Rows) bool { return iv.locate(r.Field(output)) == inside }
		}
	}
	return nil
}

func intervalOf(ctx *sql.Context, column *layout.Column, comparison expression.Comparer, literal *expression.Literal) (iv interval, ok bool) {
	value, exact := exactValue(ctx, column.Codec.Type, literal)
	if !exact || types.IsTextOnly(column.Codec.Type) && column.Codec.Encoding != tuple.Text {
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
	if alike := types.IsInteger(typ) && types.IsInteger(given) || types.IsTextOnly(typ) && types.IsTextOnly(given); !alike ||
		compat.Pads(typ) {
		return nil, false
	}
	value, inRange, err := typ.Convert(ctx, literal.Value())
	return value, value != nil && err == nil && inRange == sql.InRange
}

// passesSieve tests the current row.
func (r *Rows) passesSieve() bool {
	for _, passes := range r.sieve {
		if !passes(r) {
			return false
		}
	}
	return true
}
