package comparison

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// PlanKinds is for a simple write that is optimized after all, since BeforeIndexes leaves its kinds alone.
func PlanKinds(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, planKinds)
}

var planKinds = inConditions(inTurn(ConvertTextsAndMoments, kinds.apply))

// Values of different kinds, such as a text and a number, are converted before they are compared. The engine converts
// in one way for a filter, and in others for an index, a hash and a merge. With the conversion spelled out they all
// agree, and no index on the converted side is used.

type kind int

const (
	OtherKind kind = iota
	NumberKind
	yearKind
	textKind
	MemberKind // ENUM and SET
	DateKind
)

func KindOf(typ sql.Type) kind {
	switch {
	case types.IsYear(typ):
		return yearKind
	case types.IsNumber(typ):
		return NumberKind
	case types.IsEnum(typ), types.IsSet(typ):
		return MemberKind
	case types.IsText(typ):
		return textKind
	case types.IsTime(typ):
		return DateKind
	}
	return OtherKind
}

// comparedAs returns the type that MySQL converts a value to before it compares it with another, or nil if it stays.
func comparedAs(own, other sql.Type) sql.Type {
	switch kind, against := KindOf(own), KindOf(other); {
	case own.Equals(other) || kind == NumberKind || kind == DateKind || kind == OtherKind:
		return nil
	case kind == textKind && (other.Equals(types.Int64) || other.Equals(types.Uint64)):
		return types.InternalDecimalType // as with MySQL's indexes; a DOUBLE would take neighbours for each other
	case against == NumberKind || against == yearKind ||
		kind == yearKind && (against == textKind || against == MemberKind):
		return types.Float64
	case other.Equals(types.Date) && kind != yearKind:
		return types.Date
	case against == DateKind && kind != yearKind:
		return types.DatetimeMaxPrecision
	case kind == MemberKind && !types.IsNullType(other):
		return types.CreateLongText(scalar.TextCollation(own))
	}
	return nil
}

func ofOneKind(ctx *sql.Context, left, right sql.Expression) pair {
	a, b := left.Type(ctx), right.Type(ctx)
	if types.IsYear(a) && scalar.IsMoment(b) || types.IsYear(b) && scalar.IsMoment(a) {
		return pair{left, right, fmt.Errorf("cannot compare %s with %s: CAST one to the other's type, or use YEAR()", a, b)}
	}
	leftAs, rightAs := comparedAs(a, b), comparedAs(b, a)
	if leftAs == nil && rightAs == nil {
		return timeBesideDate(ctx, left, right)
	}
	if leftAs != nil {
		left = Converted{left, leftAs}
	}
	if rightAs != nil {
		right = Converted{right, rightAs}
	}
	return pairOf(left, right)
}

// orderAsOneKind puts an ENUM or a SET before or after a text, or one of its own type, by its name. The engine goes by its
// number.
func orderAsOneKind(ctx *sql.Context, c test) (sql.Expression, error) {
	named, err := c.withPair(ctx, inRows(ctx, asRow(ctx, c.sought), asRow(ctx, c.other), orderedMembers))
	if err != nil {
		return nil, err
	} else if named != nil {
		c = testOf(named)
	}
	converted, err := compareAsOneKind(ctx, c)
	return cmp.Or(converted, named), err
}

func orderedMembers(ctx *sql.Context, left, right sql.Expression) pair {
	if a, b := KindOf(left.Type(ctx)), KindOf(right.Type(ctx)); a == MemberKind && (b == MemberKind || b == textKind) ||
		a == textKind && b == MemberKind {
		return pairOf(memberAsText(ctx, left), memberAsText(ctx, right))
	}
	return pair{}
}

// compareAsOneKind leaves alone a comparison with a constant, since that takes the type of the other side.
func compareAsOneKind(ctx *sql.Context, c test) (sql.Expression, error) {
	if scalar.IsConstant(ctx, c.sought) || scalar.IsConstant(ctx, c.other) {
		return nil, nil
	}
	p := inRows(ctx, c.sought, c.other, func(ctx *sql.Context, a, b sql.Expression) pair {
		if types.IsTime(a.Type(ctx)) && scalar.IsConstant(ctx, b) || types.IsTime(b.Type(ctx)) && scalar.IsConstant(ctx, a) {
			return pair{} // which keeps its time of day beside a DATE, in a row too
		}
		return ofOneKind(ctx, a, b)
	})
	// The engine would make a decimal of the float, and 0 of one that is too large for that.
	left, right := p.or(c.sought, c.other)
	if a, b := left.Type(ctx), right.Type(ctx); types.IsDecimal(a) && types.IsFloat(b) {
		p = pairOf(Converted{left, types.Float64}, right)
	} else if types.IsFloat(a) && types.IsDecimal(b) {
		p = pairOf(left, Converted{right, types.Float64})
	}
	return c.withPair(ctx, p)
}

func hasVaryingItem(ctx *sql.Context, c test) bool { return !scalar.IsConstant(ctx, c.other) }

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
		return leadingNumber(ctx, text)
	case types.IsDecimal(c.typ):
		return besideIntegers(ctx, text)
	}
	if date, ok := (scalar.Operand{Value: text, Typ: types.LongText}).Date(ctx); ok {
		return scalar.FitDate(date, c.typ), nil
	}
	return types.ZeroTime, nil // as in MySQL, a text that is no date comes before all dates
}

func leadingNumber(ctx *sql.Context, text string) (any, error) {
	return expression.NewConvert(expression.NewLiteral(text, types.LongText), expression.ConvertToDouble).Eval(ctx, nil)
}

// besideIntegers gives a decimal that compares with any integer of 64 bits as the text does.
func besideIntegers(ctx *sql.Context, text string) (any, error) {
	const beyondIntegers = 1e20
	value, err := leadingNumber(ctx, text)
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
