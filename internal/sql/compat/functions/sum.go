package functions

import (
	"cmp"
	"math"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// How many digits MySQL gives a sum beyond those of its terms, and an average beyond their fraction.
const (
	sumDigits            = 22
	FurtherAverageDigits = 4
)

// sumType is DECIMAL for exact terms, and otherwise DOUBLE.
func sumType(term sql.Type, average bool) sql.Type {
	precision, scale := 20, 0
	if decimal, ok := term.(sql.DecimalType); ok {
		precision, scale = int(decimal.Precision()), int(decimal.Scale())
	} else if !types.IsInteger(term) && !types.IsBit(term) && !types.IsYear(term) {
		return types.Float64
	}
	if average {
		scale += FurtherAverageDigits
	}
	return types.MustCreateDecimalType(uint8(min(precision+sumDigits, types.DecimalTypeMaxPrecision)),
		uint8(min(scale, types.DecimalTypeMaxScale)))
}

// exactSum is SUM or AVG of integers and decimals. Its value is small plus large.
type exactSum struct {
	of      sql.Expression
	average bool
	// allPlaces is set for an average that is not to be rounded.
	allPlaces bool
	terms     int64
	small     int64
	large     apd.Decimal
}

func (s *exactSum) Update(ctx *sql.Context, row sql.Row) error { return s.change(ctx, row, 1) }

func (s *exactSum) Remove(ctx *sql.Context, row sql.Row) error { return s.change(ctx, row, -1) }

func (s *exactSum) change(ctx *sql.Context, row sql.Row, sign int64) error {
	value, err := s.of.Eval(ctx, row)
	if value == nil || err != nil {
		return err
	}
	s.terms += sign
	if n, ok := coerce.Int64(value); ok && isHalfRange(n) && isHalfRange(s.small) {
		s.small += sign * n
		return nil
	}
	term, err := types.InternalDecimalType.ConvertToDecimal(value)
	if err != nil {
		return err
	}
	if sign < 0 {
		term = new(apd.Decimal).Neg(term)
	}
	_, err = apd.BaseContext.Add(&s.large, &s.large, term)
	return err
}

func isHalfRange(n int64) bool { return math.MinInt64/2 < n && n < math.MaxInt64/2 }

func (s *exactSum) Eval(*sql.Context) (any, error) {
	if s.terms == 0 {
		return nil, nil
	}
	sum := apd.New(s.small, 0)
	if _, err := apd.BaseContext.Add(sum, sum, &s.large); err != nil || !s.average {
		return sum, err
	}
	if s.allPlaces {
		return truncatedQuotient(sum, apd.New(s.terms, 0), types.DecimalTypeMaxScale), nil
	}
	return Average(sum, s.terms)
}

// Average divides a sum, in place, to MySQL's number of digits.
func Average(sum *apd.Decimal, terms int64) (*apd.Decimal, error) {
	// The quotient is cut off beyond the digit that decides its rounding.
	exponent := max(sum.Exponent-FurtherAverageDigits, -types.DecimalTypeMaxScale)
	digits := apd.BaseContext.WithPrecision(uint32(sum.NumDigits()) + FurtherAverageDigits + 1)
	digits.Rounding = apd.RoundDown
	_, divideErr := digits.Quo(sum, sum, apd.New(terms, 0))
	digits.Rounding = apd.RoundHalfUp
	_, roundErr := digits.Quantize(sum, sum, exponent)
	sum.Negative = sum.Negative && !sum.IsZero()
	return sum, cmp.Or(divideErr, roundErr)
}

// floatSum is SUM or AVG of anything else.
type floatSum struct {
	of      sql.Expression
	average bool
	terms   int64
	sum     float64
}

func (s *floatSum) Update(ctx *sql.Context, row sql.Row) error {
	value, err := s.of.Eval(ctx, row)
	if value == nil || err != nil {
		return err
	}
	term, ok := value.(float64)
	if !ok {
		number, err := coerce.NumberOf(ctx, value, s.of.Type(ctx))
		if err != nil {
			return err
		}
		term = number.Float(ctx)
	}
	s.terms, s.sum = s.terms+1, s.sum+term
	return nil
}

func (s *floatSum) Eval(*sql.Context) (any, error) {
	switch {
	case s.terms == 0:
		return nil, nil
	case s.average:
		return s.sum / float64(s.terms), nil
	}
	return s.sum, nil
}
