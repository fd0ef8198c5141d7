package pushdown

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Row gives the stored fields of the current row, by their positions among the columns that are read.
type Row interface{ Field(output int) []byte }

// Filter has tests that a row must all pass. It may run on several goroutines at once.
type Filter []test

type test func(Row) bool

// Passes tests a row.
func (f Filter) Passes(row Row) bool {
	for _, passes := range f {
		if !passes(row) {
			return false
		}
	}
	return true
}

// Columns returns the stored column that a reference means, with its position among those read, or nil.
type Columns func(*expression.GetField) (_ *layout.Column, output int)

type translator struct {
	ctx    *sql.Context
	column Columns
}

// Split translates what it can of a condition. It also returns the parts that the engine must still test, which are
// all but those on integers alone.
func Split(ctx *sql.Context, condition sql.Expression, columns Columns) (filter Filter, rest []sql.Expression) {
	s := translator{ctx, columns}
	for _, part := range expression.SplitConjunction(ctx, condition) {
		if exact := s.exactTest(part); exact != nil {
			filter = append(filter, exact)
			continue
		}
		if rough := s.constantTest(part); rough != nil {
			filter = append(filter, rough)
		} else if tag := s.tagTest(part); tag != nil {
			filter = append(filter, tag.mayHold)
		}
		rest = append(rest, part)
	}
	return filter, rest
}

// Sure translates what Split has left to the engine into a Filter that passes most of the rows which the engine does,
// and no other. It fails unless all of that is about tags.
func Sure(ctx *sql.Context, rest sql.Expression, columns Columns) (filter Filter, ok bool) {
	for _, part := range expression.SplitConjunction(ctx, rest) {
		tag := translator{ctx, columns}.tagTest(part)
		if tag == nil {
			return nil, false
		}
		filter = append(filter, tag.surelyHolds)
	}
	return filter, true
}

// comparisonOf is zero for other expressions.
func comparisonOf(e sql.Expression) Comparison {
	switch e.(type) {
	case *expression.Equals:
		return Equal
	case *expression.LessThan:
		return Less
	case *expression.LessThanOrEqual:
		return Less | Equal
	case *expression.GreaterThan:
		return Greater
	case *expression.GreaterThanOrEqual:
		return Greater | Equal
	}
	return 0
}

// constantTest translates a comparison of a column with a constant, or returns nil.
func (s translator) constantTest(e sql.Expression) test {
	comparison, operands := comparisonOf(e), e.Children()
	if comparison == 0 {
		return nil
	}
	field, isField := operands[0].(*expression.GetField)
	literal, isLiteral := operands[1].(*expression.Literal)
	if !isField || !isLiteral {
		return nil
	}
	column, output := s.column(field)
	if column == nil || types.IsTextOnly(column.Codec.Type) && column.Codec.Encoding != tuple.Text {
		return nil
	}
	value, exact := ExactValue(s.ctx, column.Codec.Type, literal)
	if !exact {
		return nil
	}
	constant, err := column.Codec.Append(s.ctx, nil, nil, value)
	if err != nil {
		return nil
	}
	return func(r Row) bool { return comparison.Holds(&column.Order, r.Field(output), constant) }
}

// ExactValue converts a literal if both are integers or both are text, where that loses nothing.
func ExactValue(ctx *sql.Context, typ sql.Type, literal *expression.Literal) (value any, ok bool) {
	given := literal.Type(ctx)
	if alike := types.IsInteger(typ) && types.IsInteger(given) ||
		types.IsTextOnly(typ) && types.IsTextOnly(given); !alike ||
		scalar.OrdersUnlikeKeys(typ) {
		return nil, false
	}
	value, inRange, err := typ.Convert(ctx, literal.Value())
	return value, value != nil && err == nil && inRange == sql.InRange
}
