package merge

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A merge converts a value straight from the base's type to a side's. That is what the side's migration did only if it
// took one step, or if each step was known to keep values. After any other steps, the column counts as another.

// retyping is one change of a column's type.
type retyping struct {
	from, to string
	// isPlain is the result of keepsOrRefuses, and mayBeSeveral says that the commit may stand for several steps.
	isPlain, mayBeSeveral bool
}

// keepsOrRefuses reports whether ALTER TABLE changes no value on the way from one type to another, though it may fail on some.
func keepsOrRefuses(was, is *layout.Column) bool {
	from, to := was.Codec.Type, is.Codec.Type
	both := func(isOfKind func(sql.Type) bool) bool { return isOfKind(from) && isOfKind(to) }
	return was.SQLType == is.SQLType || !losesValues(was, is) || both(types.IsInteger) || both(types.IsEnum) || both(types.IsSet) ||
		both(types.IsTextOnly) && (to.Type() != sqltypes.Char || from.Type() == sqltypes.Char)
}

// retype takes the column before and after a leg.
func (c *columnLife) retype(was, is *layout.Column, leg Leg) {
	if was.SQLType == is.SQLType || is.Generated {
		return
	}
	step := retyping{was.SQLType, is.SQLType, keepsOrRefuses(was, is), leg.IsUnmarked}
	if !step.isPlain && c.born && c.start != nullDefault {
		c.start = UnknownStart
	}
	undone := slices.IndexFunc(c.retypings, func(earlier retyping) bool { return leg.Undoes && earlier.from == step.to })
	if last := len(c.retypings) - 1; undone >= 0 && undone == last {
		c.retypings = c.retypings[:last]
	} else {
		c.retypings = append(slices.Clip(c.retypings), step)
	}
}

// isRoundabout takes one column on the way to a base, and on that to a side. Steps that both ways took alike do not count.
func isRoundabout(was, is *columnLife) bool {
	behind, ahead := was.retypings, is.retypings
	for len(behind) > 0 && len(ahead) > 0 && behind[0] == ahead[0] {
		behind, ahead = behind[1:], ahead[1:]
	}
	steps := slices.Concat(behind, ahead)
	return slices.ContainsFunc(steps, func(s retyping) bool { return !s.isPlain && (s.mayBeSeveral || len(steps) > 1) })
}

// relateForMerge is relate, but pairs no column with its replacement. One that has changed its type in a roundabout way is
// replaced too.
func (l *Lineage) relateForMerge(ctx *sql.Context, store table.Store, base, side named) (kinship, error) {
	k, err := l.relate(ctx, store, base, side)
	namesakes := k.replaced
	k.replaced = nil
	for at, source := range k.sources {
		if source >= 0 && !side.Layout.Columns[at].Generated &&
			(slices.Contains(namesakes, at) || isRoundabout(&k.baseColumns[source], &k.columns[at])) {
			k.sources[at], k.replaced = -1, append(k.replaced, at)
		}
	}
	k.emptied = slices.DeleteFunc(k.emptied, func(at int) bool { return k.sources[at] < 0 })
	return k, err
}
