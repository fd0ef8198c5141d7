package functions

import (
	"math/bits"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
)

// Subtotal has all that COUNT, SUM, AVG, MIN and MAX need of some integers. The zero value is that of none.
type Subtotal struct {
	Count           int64
	least, greatest int64
	// The sum is high << 64 + low, which no count of terms overflows.
	high int64
	low  uint64
}

// Add takes one more integer.
func (s *Subtotal) Add(n int64) { s.add(1, n, n, n>>63, uint64(n)) }

// Merge takes the integers of another.
func (s *Subtotal) Merge(other Subtotal) {
	if other.Count > 0 {
		s.add(other.Count, other.least, other.greatest, other.high, other.low)
	}
}

func (s *Subtotal) add(count, least, greatest, high int64, low uint64) {
	if s.Count > 0 {
		least, greatest = min(s.least, least), max(s.greatest, greatest)
	}
	low, carry := bits.Add64(s.low, low, 0)
	s.Count, s.least, s.greatest, s.high, s.low = s.Count+count, least, greatest, s.high+high+int64(carry), low
}

func (s *Subtotal) sum() *apd.Decimal {
	sum := apd.NewBigInt(s.high)
	return apd.NewWithBigInt(sum.Add(sum.Lsh(sum, 64), new(apd.BigInt).SetUint64(s.low)), 0)
}

// Absorber is a Tally whose result does not depend on the order of its integers, so that others may gather some.
type Absorber interface {
	Absorb(*sql.Context, Subtotal) error
}

func (s *exactSum) Absorb(_ *sql.Context, part Subtotal) error {
	s.terms += part.Count
	_, err := apd.BaseContext.Add(&s.large, &s.large, part.sum())
	return err
}

func (x *extreme) Absorb(ctx *sql.Context, part Subtotal) error {
	if part.Count == 0 {
		return nil
	}
	n := part.least
	if x.sign > 0 {
		n = part.greatest
	}
	value, _, err := x.typ.Convert(ctx, n)
	if err != nil {
		return err
	}
	return x.take(ctx, value)
}
