package comparison

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// Placed is an operand with the places that package derive has found for it.
type Placed struct {
	sql.Expression
	Places
	// Row has the values of a row, or the results of a subquery.
	Row []Placed
}

func (o Placed) isPlacedFloat(ctx *sql.Context) bool { return o.Known && types.IsFloat(o.Type(ctx)) }

func (o Placed) rounded(places int) WithPlaces { return o.Round(o.Expression, places) }

// placed is a comparison's sought value and the operand after it.
type placed struct {
	sought, other Placed
	// inCondition is set within a WHERE or an ON.
	inCondition bool
}

// converted gives the operands of = or <. Only in a condition does MySQL first make a FLOAT of a constant.
func (p placed) converted(ctx *sql.Context) pair {
	if p.inCondition {
		if fitted := fittedPair(ctx, p.sought, p.other); fitted.changed() {
			return fitted
		} else if fitted = fittedPair(ctx, p.other, p.sought); fitted.changed() {
			return fitted.swapped()
		}
	}
	return roundedRows(ctx, p.sought, p.other)
}

func (p placed) round(ctx *sql.Context, c test) (sql.Expression, error) {
	return c.withPair(ctx, p.converted(ctx))
}

// equality is nil if nothing needs rounding.
func (p placed) equality(ctx *sql.Context) sql.Expression {
	if rounded := p.converted(ctx); rounded.changed() {
		return expression.NewEquals(rounded.left, rounded.right)
	}
	return nil
}

// roundOnlyItem takes a list of one item for an equality, as MySQL does. Any other is compared exactly.
func (p placed) roundOnlyItem(ctx *sql.Context, _ test) (sql.Expression, error) {
	isPlaced := func(o Placed) bool { return o.isPlacedFloat(ctx) }
	if len(p.other.Row) != 1 || !isPlaced(p.sought) && !slices.ContainsFunc(p.sought.Row, isPlaced) {
		return nil, nil
	}
	p.other = p.other.Row[0]
	return p.equality(ctx), nil
}

// roundOnlyValue is roundOnlyItem for a range.
func (p placed) roundOnlyValue(ctx *sql.Context, c test) (sql.Expression, error) {
	if ends := c.others(); p.sought.isPlacedFloat(ctx) && isFixed(ctx, ends) {
		if equal, _ := expression.NewEquals(ends[0], ends[1]).Eval(ctx, nil); equal == true {
			return p.equality(ctx), nil
		}
	}
	return nil, nil
}

// roundedRows is inRows for roundedPair.
func roundedRows(ctx *sql.Context, a, b Placed) (rows pair) {
	left, right := rowsOf(a.Expression, b.Expression)
	if left == nil {
		return roundedPair(ctx, a, b)
	}
	left, right = slices.Clone(left), slices.Clone(right)
	for i := range left {
		if p := roundedRows(ctx, a.Row[i], b.Row[i]); p.changed() {
			left[i], right[i], rows = p.left, p.right, pairOf(left, right)
		}
	}
	return rows
}

func roundedPair(ctx *sql.Context, float, other Placed) pair {
	places, needed := placesToCompare(ctx, float, other)
	switch {
	case !needed:
		return pair{}
	case !float.isPlacedFloat(ctx):
		return roundedPair(ctx, other, float).swapped()
	case !float.Stored || !isFixed(ctx, other.Expression):
		return pairOf(float.rounded(places), other.rounded(places))
	}
	nearest, exact := storedFor(ctx, float.Expression, other.Expression)
	if nearest == exact || coerce.AsWritten(nearest, places) != coerce.AsWritten(exact, places) {
		return pair{}
	}
	return pairOf(float.Expression, expression.NewLiteral(nearest, types.Float64))
}

// fittedPair makes a FLOAT of any constant that is compared with such a column.
func fittedPair(ctx *sql.Context, column, constant Placed) pair {
	if column.Stored && isFixed(ctx, constant.Expression) {
		if nearest, exact := storedFor(ctx, column.Expression, constant.Expression); nearest != exact {
			return pairOf(column.Expression, expression.NewLiteral(nearest, types.Float64))
		}
	}
	return pair{}
}

func (p placed) roundNullIf(ctx *sql.Context, c test) (sql.Expression, error) {
	call := c.Expression.(NullIf)
	places, needed := placesToCompare(ctx, p.sought, p.other)
	if !needed || call.rounding != nil {
		return nil, nil
	}
	call.rounding = &[2]WithPlaces{p.sought.rounded(places), p.other.rounded(places)}
	return call, nil
}

// placesToCompare is not needed if the two are compared as they are.
func placesToCompare(ctx *sql.Context, a, b Placed) (places int, needed bool) {
	if !a.Known || !b.Known || !a.isPlacedFloat(ctx) && !b.isPlacedFloat(ctx) {
		return 0, false
	}
	roundedAlike := a.Stored && b.Stored && a.Count == b.Count && a.Type(ctx) == b.Type(ctx)
	return max(a.Count, b.Count), !roundedAlike
}

// storedFor gives what a FLOAT column holds for a constant, and the constant. They are equal for any other column, and
// for a constant that is no number.
func storedFor(ctx *sql.Context, column, constant sql.Expression) (nearest, exact float64) {
	typ := constant.Type(ctx)
	if column.Type(ctx) != types.Float32 || !types.IsNumber(typ) && !types.IsTextOnly(typ) {
		return 0, 0
	}
	value, err := constant.Eval(ctx, nil)
	if value == nil || err != nil {
		return 0, 0
	}
	text, err := coerce.Text(ctx, value, typ)
	if single, isSingle := value.(float32); isSingle {
		return float64(single), float64(single)
	}
	exact, unreadable := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || unreadable != nil || !(math.Abs(exact) <= math.MaxFloat32) {
		return 0, 0
	}
	return float64(float32(exact)), exact
}

// roundResults is for IN, ANY and ALL of a subquery.
func (p placed) roundResults(ctx *sql.Context, c test) (sql.Expression, error) {
	query, _ := plantree.SubqueryOf(c.Expression)
	sought, results := []Placed{p.sought}, p.other.Row
	if plantree.IsOfType[expression.Tuple](p.sought.Expression) {
		sought = p.sought.Row
	}
	if query == nil || len(sought) != len(results) {
		return nil, nil
	}
	row, columns, rounds := slices.Clone(ColumnsOfRow(p.sought.Expression)), make([]sql.Expression, len(sought)), false
	for i, column := range query.Query.Schema(ctx) {
		var value sql.Expression = naming.ColumnAt{Place: i, Column: column}
		if places, needed := placesToCompare(ctx, sought[i], results[i]); needed {
			row[i], value, rounds = sought[i].rounded(places), results[i].Round(value, places), true
		}
		columns[i] = expression.NewAlias(ctx, column.Name, value)
	}
	if !rounds {
		return nil, nil
	}
	rounded := row[0]
	if len(row) > 1 {
		rounded = expression.Tuple(row)
	}
	return c.WithChildren(ctx, rounded, query.WithQuery(plan.NewProject(ctx, columns, query.Query)))
}
