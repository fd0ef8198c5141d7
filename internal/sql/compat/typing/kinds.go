package typing

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

func Kinds() hook.Correction {
	return hook.Correction{Name: "kinds", Expression: mendKinds}
}

// PlannedKinds spells out the conversions of conditions before the optimizer sees them.
func PlannedKinds() hook.Correction {
	return hook.Correction{Name: "plannedkinds", Plan: hook.OverPlan(PlanKinds)}
}

// PlanKinds applies mendKinds to the conditions of filters and joins.
func PlanKinds(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if plantree.ConditionsOf(ctx, node) == nil {
			return node, transform.SameTree, nil
		}
		return transform.OneNodeExpressions(ctx, node, afterConvertingTexts(mendKinds))
	})
}

// Values of different kinds, such as a text and a number, are converted before they are compared. The engine converts
// in one way for a filter, and in others for an index, a hash and a merge. With the conversion spelled out they all
// agree, and no index on the converted side is used.

type kind int

const (
	otherKind kind = iota
	NumberKind
	yearKind
	textKind
	memberKind // ENUM and SET
	DateKind
)

func KindOf(typ sql.Type) kind {
	switch {
	case types.IsYear(typ):
		return yearKind
	case types.IsNumber(typ):
		return NumberKind
	case types.IsEnum(typ), types.IsSet(typ):
		return memberKind
	case types.IsText(typ):
		return textKind
	case types.IsTime(typ):
		return DateKind
	}
	return otherKind
}

// comparedAs returns the type that MySQL converts a value to before it compares it with another, or nil if it stays.
func comparedAs(own, other sql.Type) sql.Type {
	switch kind, against := KindOf(own), KindOf(other); {
	case own.Equals(other) || kind == NumberKind || kind == DateKind || kind == otherKind:
		return nil
	case kind == textKind && (other.Equals(types.Int64) || other.Equals(types.Uint64)):
		return types.InternalDecimalType // as with MySQL's indexes; a DOUBLE would take neighbours for each other
	case against == NumberKind || against == yearKind ||
		kind == yearKind && (against == textKind || against == memberKind):
		return types.Float64
	case other.Equals(types.Date) && kind != yearKind:
		return types.Date
	case against == DateKind && kind != yearKind:
		return types.DatetimeMaxPrecision
	case kind == memberKind && !types.IsNullType(other):
		return types.CreateLongText(scalar.TextCollation(own))
	}
	return nil
}

// ofOneKind converts two operands, or each pair in two rows, so that they are of one kind.
func ofOneKind(
	ctx *sql.Context, left, right sql.Expression,
) (_, _ sql.Expression, same transform.TreeIdentity, err error) {
	left, right, same = EachPair(left, right,
		func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
			a, b := left.Type(ctx), right.Type(ctx)
			if types.IsYear(a) && scalar.IsMoment(b) || types.IsYear(b) && scalar.IsMoment(a) {
				err = fmt.Errorf("cannot compare %s with %s: CAST one to the other's type, or use YEAR()", a, b)
			}
			left, right, same = timeBesideDate(ctx, left, right)
			if isFromSubquery(ctx, left) || isFromSubquery(ctx, right) {
				a, b = withTimeOfDay(a), withTimeOfDay(b)
			}
			if typ := comparedAs(a, b); typ != nil {
				left, same = Converted{left, typ}, transform.NewTree
			}
			if typ := comparedAs(b, a); typ != nil {
				right, same = Converted{right, typ}, transform.NewTree
			}
			return left, right, same
		})
	return left, right, same, err
}

// isFromSubquery picks a subquery, and what is computed from uncorrelated ones and constants alone. In a comparison with
// those, MySQL does not cut a text to the day of a DATE.
func isFromSubquery(ctx *sql.Context, e sql.Expression) bool {
	isSubquery := func(e sql.Expression) bool { return plantree.SubqueryPlan(e) != nil }
	return isSubquery(e) || plantree.HasPart(ctx, e, isSubquery) && !dependsOnRow(e)
}

func dependsOnRow(e sql.Expression) bool {
	switch e := e.(type) {
	case *plan.Subquery:
		return !e.Correlated().Empty()
	case scalar.ValueCall:
		return len(e.Arguments) > 0
	case *expression.GetField, *plantree.Parameter:
		return true
	}
	return slices.ContainsFunc(e.Children(), dependsOnRow)
}

func withTimeOfDay(typ sql.Type) sql.Type {
	if types.IsDateType(typ) {
		return types.DatetimeMaxPrecision
	}
	return typ
}

// mendKinds applies ofOneKind to a comparison. One with a constant stays, since that takes the type of the other side.
func mendKinds(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals:
		return mendPair(ctx, e.(expression.Comparer))
	case *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual:
		return mendOrder(ctx, e.(expression.Comparer))
	case *expression.Between:
		return byParts(ctx, e, mendKinds, AllOf, boundsOf(e))
	case *expression.InTuple:
		if list, _ := e.Right().(expression.Tuple); !scalar.IsConstant(ctx, list) {
			return byParts(ctx, e, mendKinds, anyOf, Equalities(e.Left(), list))
		}
	}
	return e, transform.SameTree, nil
}

// mendOrder puts an ENUM or a SET before or after a text, or one of its own type, by its name. The engine goes by its
// number.
func mendOrder(ctx *sql.Context, comparison expression.Comparer) (sql.Expression, transform.TreeIdentity, error) {
	left, right, same := EachPair(AsRow(ctx, comparison.Left()), AsRow(ctx, comparison.Right()),
		func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
			a, b := KindOf(left.Type(ctx)), KindOf(right.Type(ctx))
			if named := []kind{textKind, memberKind}; !slices.Contains(named, a) || !slices.Contains(named, b) ||
				a == textKind && b == textKind {
				return left, right, transform.SameTree
			}
			return memberAsText(ctx, left), memberAsText(ctx, right), transform.NewTree
		})
	if same == transform.SameTree {
		return mendPair(ctx, comparison)
	}
	mended, err := comparison.WithChildren(ctx, left, right)
	if err != nil {
		return nil, same, err
	}
	mended, _, err = mendPair(ctx, mended.(expression.Comparer))
	return mended, transform.NewTree, err
}

func mendPair(ctx *sql.Context, comparison expression.Comparer) (sql.Expression, transform.TreeIdentity, error) {
	if scalar.IsConstant(ctx, comparison.Left()) || scalar.IsConstant(ctx, comparison.Right()) {
		return comparison, transform.SameTree, nil
	}
	var err error
	left, right, same := EachPair(comparison.Left(), comparison.Right(),
		func(a, b sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
			if types.IsTime(a.Type(ctx)) && scalar.IsConstant(ctx, b) ||
				types.IsTime(b.Type(ctx)) && scalar.IsConstant(ctx, a) {
				return a, b, transform.SameTree // which keeps its time of day beside a DATE, in a row too
			}
			a, b, same, failure := ofOneKind(ctx, a, b)
			err = cmp.Or(err, failure)
			return a, b, same
		})
	// The engine would make a decimal of the float, and 0 of one that is too large for that.
	if a, b := left.Type(ctx), right.Type(ctx); types.IsDecimal(a) && types.IsFloat(b) {
		left, same = Converted{left, types.Float64}, transform.NewTree
	} else if types.IsFloat(a) && types.IsDecimal(b) {
		right, same = Converted{right, types.Float64}, transform.NewTree
	}
	if same == transform.SameTree || err != nil {
		return comparison, transform.SameTree, err
	}
	mended, err := comparison.WithChildren(ctx, left, right)
	return mended, same, err
}

// Converted is a value as a number, a time or a text.
type Converted struct {
	sql.Expression
	typ sql.Type
}

// ConvertedTo makes one.
func ConvertedTo(e sql.Expression, typ sql.Type) sql.Expression { return Converted{e, typ} }

// String differs from the value's, since the planner finds an index by how an operand prints.
func (c Converted) String() string { return fmt.Sprintf("convert(%s, %s)", c.Expression, c.typ) }

func (c Converted) Type(*sql.Context) sql.Type { return c.typ }

func (c Converted) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c Converted) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return Converted{children[0], c.typ}, nil
}

func (c Converted) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, _ := c.typ.CollationCoercibility(ctx)
	return collation, scalar.OfColumn
}

func (c Converted) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := c.Expression.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	from := c.Expression.Type(ctx)
	if types.IsFloat(c.typ) && KindOf(from) != textKind {
		value, _, err = c.typ.Convert(ctx, value)
		return value, err
	}
	text, _, err := types.ConvertToCollatedString(ctx, value, from)
	switch {
	case err != nil || types.IsText(c.typ):
		return text, err
	case types.IsFloat(c.typ):
		return scalar.CastValue(ctx, text, types.LongText, types.Float64)
	case types.IsDecimal(c.typ):
		return besideIntegers(ctx, text)
	}
	if date, ok := (scalar.Operand{Value: text, Typ: types.LongText}).Date(ctx); ok {
		return scalar.FitDate(date, c.typ), nil
	}
	return types.ZeroTime, nil // as in MySQL, a text that is no date comes before all dates
}

// beyondIntegers is greater than any of 64 bits.
const beyondIntegers = 1e20

// besideIntegers gives a decimal that compares with any integer of 64 bits as the text does.
func besideIntegers(ctx *sql.Context, text string) (any, error) {
	value, err := scalar.CastValue(ctx, text, types.LongText, types.Float64)
	if err != nil {
		return nil, err
	}
	number, _ := value.(float64)
	if math.Abs(number) < beyondIntegers {
		if whole, ok := new(big.Int).SetString(strings.TrimSpace(text), 10); ok {
			return types.InternalDecimalType.ConvertToDecimal(whole.String())
		}
	}
	return types.InternalDecimalType.ConvertToDecimal(min(max(number, -beyondIntegers), beyondIntegers))
}

// hashingAlike gives one type to two numbers, unless both are integers, or to two times, and so to each pair in two
// rows. Equal ones then hash alike.
func hashingAlike(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	return EachPair(left, right, func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		a, b := left.Type(ctx), right.Type(ctx)
		if scalar.IsMoment(a) && scalar.IsMoment(b) && (a == coerce.WholeTime) != (b == coerce.WholeTime) {
			typ := scalar.CommonType(a, b)
			return scalar.CastTo(left, typ), scalar.CastTo(right, typ), transform.NewTree
		}
		if !types.IsNumber(a) || !types.IsNumber(b) || a.Equals(b) || types.IsInteger(a) && types.IsInteger(b) {
			return left, right, transform.SameTree
		}
		return Converted{left, types.Float64}, Converted{right, types.Float64}, transform.NewTree
	})
}

// EachPair changes two operands, or each pair of them in two rows.
func EachPair(
	left, right sql.Expression,
	change func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity),
) (_, _ sql.Expression, same transform.TreeIdentity) {
	leftRow, _ := left.(expression.Tuple)
	rightRow, _ := right.(expression.Tuple)
	if len(leftRow) == 0 || len(leftRow) != len(rightRow) {
		return change(left, right)
	}
	leftRow, rightRow, same = slices.Clone(leftRow), slices.Clone(rightRow), transform.SameTree
	for i := range leftRow {
		var pair transform.TreeIdentity
		leftRow[i], rightRow[i], pair = EachPair(leftRow[i], rightRow[i], change)
		same = same && pair
	}
	return leftRow, rightRow, same
}
