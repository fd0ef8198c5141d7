package functions

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Tally is the state of one aggregate over some rows. Eval may be called between updates.
type Tally interface {
	Update(*sql.Context, sql.Row) error
	Eval(*sql.Context) (any, error)
}

// Starter begins a tally of no rows.
type Starter func() (Tally, error)

// extreme is MIN or MAX. As in MySQL, and unlike ORDER BY, it compares the members of an ENUM or a SET as text.
type extreme struct {
	of  sql.Expression
	typ sql.Type
	// sign is 1 for the greatest value, and -1 for the least.
	sign  int
	value any
}

func (x *extreme) Update(ctx *sql.Context, row sql.Row) error {
	value, err := x.of.Eval(ctx, row)
	if value == nil || err != nil {
		return err
	}
	return x.take(ctx, value)
}

func (x *extreme) take(ctx *sql.Context, value any) error {
	if x.value != nil {
		if order, err := x.compare(ctx, value, x.value); order*x.sign <= 0 || err != nil {
			return err
		}
	}
	x.value = value
	return nil
}

func (x *extreme) compare(ctx *sql.Context, a, b any) (int, error) {
	switch x.typ.(type) {
	case types.EnumType, types.SetType:
		left, collation, err := types.ConvertToCollatedString(ctx, a, x.typ)
		if err != nil {
			return 0, err
		}
		right, _, err := types.ConvertToCollatedString(ctx, b, x.typ)
		if err != nil {
			return 0, err
		}
		return scalar.Comparing(types.CreateLongText(collation)).Compare(ctx, left, right)
	}
	left, isTime := a.(time.Time)
	if right, bothAre := b.(time.Time); isTime && bothAre && types.IsTimestampType(x.typ) {
		view := calendar.ViewOf(ctx) // the wall clock repeats an hour
		return view.Instant(left).Compare(view.Instant(right)), nil
	}
	return scalar.Comparing(x.typ).Compare(ctx, a, b)
}

func (x *extreme) Eval(*sql.Context) (any, error) { return x.value, nil }
