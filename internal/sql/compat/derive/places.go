package derive

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// MySQL carries the places of a FLOAT(M,D) or a DOUBLE(M,D) through an expression. It compares such a value to those
// places, gives it just those as a text, and rounds to them wherever it keeps rows in a table: in a set operation, a
// recursion or CREATE TABLE ... SELECT. The engine's types have no room for them.

func (f facts) isFloat() bool { return f.typ != nil && types.IsFloat(f.typ) }

// isPlaced picks a float that has a fixed number of places.
func (f facts) isPlaced() bool { return f.places.Known && f.isFloat() }

func placesOfType(typ sql.Type) comparison.Places {
	if typ == nil || typ != types.Null && coerce.ClassOf(typ) == coerce.Approximate {
		return comparison.Places{}
	}
	count, known := coerce.Places(typ)
	return comparison.Places{Count: int(count), Known: known, Origin: coerce.Rounded}
}

// placesOfColumn are known only for a float that declares them.
func placesOfColumn(column *sql.Column) comparison.Places {
	_, count, declared := coerce.BoundsOf(column).Places()
	if !declared {
		return comparison.Places{}
	}
	origin := coerce.StoredDouble
	if column.Type == types.Float32 {
		origin = coerce.StoredFloat
	}
	return comparison.Places{Count: count, Known: true, Stored: true, Origin: origin}
}

// placesOfDecimal are not always those of its type. In MySQL a user variable has all places.
func placesOfDecimal(ctx *sql.Context, e sql.Expression) comparison.Places {
	if exact, ok := e.(comparison.AllDigits); ok {
		e = exact.Expression
	}
	if plantree.HasPart(ctx, e, plantree.IsOfType[*expression.UserVar]) {
		return comparison.Places{}
	}
	return placesOfType(functions.StoredType(ctx, e, e.Type(ctx)))
}

// furtherPlaces has the functions that compute a number with the most places of their arguments, and so many more.
var furtherPlaces = map[string]int{
	"abs": 0, "mod": 0, functions.AverageFunction: 0, functions.NegationFunction: 0,

	functions.Operators[sqlparser.ModStr].Names:   0,
	functions.Operators[sqlparser.PlusStr].Names:  0,
	functions.Operators[sqlparser.MinusStr].Names: 0,
	functions.Operators[sqlparser.MultStr].Names:  0,
	functions.Operators[sqlparser.DivStr].Names:   functions.QuotientPlaces,
}

// placesOfFloat is for the result of an operation.
func placesOfFloat(e sql.Expression, operands []*operand) comparison.Places {
	switch e := e.(type) {
	case *expression.Alias:
		return operands[0].places
	case *expression.DistinctExpression, *scalar.Cast, plantree.Tagged, *functions.Inserted:
		return mostPlaces(operands, coerce.Rounded, 0)
	case functions.TypedAggregate:
		switch e.Aggregation.(type) {
		case *aggregation.Sum:
			return mostPlaces(operands[:1], coerce.Computed, 0)
		case *aggregation.Avg:
			return mostPlaces(operands[:1], coerce.Computed, functions.FurtherAverageDigits)
		}
	case sql.FunctionExpression:
		if further, computes := furtherPlaces[e.FunctionName()]; computes {
			return mostPlaces(operands, coerce.Computed, further)
		}
	}
	return mostPlaces(operationOf(e, operands).sources, coerce.Rounded, 0)
}

// mostPlaces are known if those of all the numbers are. The origin is the least of theirs and the one given.
func mostPlaces(numbers []*operand, origin coerce.Origin, further int) comparison.Places {
	const limit = 30
	most := comparison.Places{Known: len(numbers) > 0, Origin: origin}
	for _, o := range numbers {
		most.Count, most.Origin = max(most.Count, o.places.Count+further), min(most.Origin, o.places.Origin)
		if !o.places.Known || most.Count > limit {
			return comparison.Places{}
		}
	}
	return most
}

// commonPlaces are those of a float in a set operation. Unless they are Stored, a DOUBLE is to be rounded to them.
func commonPlaces(typ sql.Type, results [][]facts, position int) comparison.Places {
	if !types.IsFloat(typ) {
		return comparison.Places{}
	}
	sides := columnOf(results, position)
	for _, o := range sides {
		if o.places.Origin == coerce.Computed && typ == types.Float64 {
			o.places.Origin = coerce.Rounded
		}
	}
	common := mostPlaces(sides, coerce.Rounded, 0)
	common.Stored = !slices.ContainsFunc(sides, func(o *operand) bool {
		return !o.places.Stored || o.places.Count != common.Count || o.typ != typ
	})
	return common
}

// These functions give a text, but take their arguments as numbers. The others give something else of a text.
var (
	textsOfNumbers = []string{"hex", "bin", "oct", "conv", "char"}
	textMeasures   = strings.Fields(
		`length octet_length bit_length char_length character_length crc32 locate position instr
		strcmp find_in_set regexp_like regexp_instr`,
	)
)

// readsAsText reports whether an expression spells a number that is its operand in some position.
func readsAsText(ctx *sql.Context, e sql.Expression, position int) bool {
	switch e := e.(type) {
	case *scalar.Cast:
		return types.IsText(e.Typ)
	case *aggregation.GroupConcat:
		return position >= len(e.Children())-len(e.OutputExpressions())
	case *expression.Like:
		return true
	case sql.WindowAdaptableExpression, comparison.NullIf:
	case sql.FunctionExpression:
		name := e.FunctionName()
		return (types.IsText(e.Type(ctx)) && !slices.Contains(textsOfNumbers, name) || slices.Contains(textMeasures, name)) &&
			!functions.TakesNumberAt(name, position)
	}
	return false
}

// spellPlaces makes texts of the floats that an expression would spell without their places. MySQL spells an average with
// all its digits.
func (p *pass) spellPlaces(e sql.Expression, operands []operand) {
	for i := range operands {
		if o := &operands[i]; o.isPlaced() && functions.AverageIn(o.Expression) == nil && readsAsText(p.ctx, e, i) {
			if plantree.IsOfType[*aggregation.GroupConcat](e) { // which keeps its values in a table first
				o.choices = nil
			}
			p.retype(o, p.spelt(o))
		}
	}
}

func branches(e sql.Expression) bool {
	return plantree.IsOfType[*expression.Case](e) || plantree.IsOfType[*function.If](e)
}

// spelt gives each result of an IF or a CASE its own places.
func (p *pass) spelt(o *operand) sql.Expression {
	if choices := slices.Clone(o.choices); choices != nil {
		for _, result := range operationOf(o.Expression, pointersTo(choices)).sources {
			result.replace(p.spelt(result))
		}
		if choice, err := plantree.Rebuilt(p.ctx, o.Expression, expressionsOf(choices)); err == nil {
			return choice
		}
	}
	text := o.places.Round(o.Expression, o.places.Count)
	text.Typ = types.LongText
	return text
}

func hasPlacedFloat(o operand) bool {
	return o.isPlaced() || slices.ContainsFunc(o.row, hasPlacedFloat)
}

func asCompared(operands []operand) []comparison.Placed {
	placed := make([]comparison.Placed, len(operands))
	for i, o := range operands {
		placed[i] = comparison.Placed{Expression: o.Expression, Places: o.places, Row: asCompared(o.row)}
	}
	return placed
}

// boundsOf has the places of each float among a query's results, and is nil if none has any. A client gets those of a table
// as they are stored, since Dolt may have written further places.
func boundsOf(results []facts, forClient bool) []coerce.Bounds {
	if !slices.ContainsFunc(results, facts.isPlaced) {
		return nil
	}
	const digitsOfDouble, digitsOfFloat = "255", "24" // the engine makes a DOUBLE of a FLOAT with more
	bounds := make([]coerce.Bounds, len(results))
	for i, result := range results {
		if !result.isPlaced() || forClient && result.places.Stored {
			continue
		}
		digits := digitsOfDouble
		if result.typ == types.Float32 {
			digits = digitsOfFloat
		}
		if bounds[i] = coerce.NewBounds(digits, strconv.Itoa(result.places.Count), false); forClient {
			bounds[i] = bounds[i].From(result.places.Origin)
		}
	}
	return bounds
}
