package merge

import (
	"math/big"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A merge converts a value straight from the base's type to a side's. That is what the side's migration did only if it
// took one step that matters, or if each step was known to keep values. After any others, the column counts as another.

// effect is what ALTER TABLE does to the values that it takes from one type to another. It may refuse some.
type effect int

const (
	// keepsSpelling leaves no trace, even in a text or in bytes that are later made of the value.
	keepsSpelling effect = iota
	// keepsMeaning leaves each the same number, time, member or shape.
	keepsMeaning
	// mayChange is any other.
	mayChange
)

func effectOf(was, is *layout.Column) effect {
	from, to := was.Codec.Type, is.Codec.Type
	both := func(isOfKind func(sql.Type) bool) bool { return isOfKind(from) && isOfKind(to) }
	isShape := func(typ sql.Type) bool { _, ok := typ.(sql.SpatialColumnType); return ok }
	switch {
	case was.SQLType == is.SQLType, both(types.IsInteger), both(isShape), both(types.IsBinaryType) && !losesValues(was, is):
		return keepsSpelling
	case both(types.IsTextOnly):
		old, later := was.CharacterCollation().CharacterSet(), is.CharacterCollation().CharacterSet()
		isUTF8 := old == sql.CharacterSet_utf8mb3 || old == sql.CharacterSet_ascii
		if (old == later || isUTF8 && later == sql.CharacterSet_utf8mb4) && (to.Type() != sqltypes.Char || from.Type() == sqltypes.Char) {
			return keepsSpelling
		}
	case !losesValues(was, is), both(types.IsEnum), both(types.IsSet), types.IsDateType(from) && types.IsDatetimeType(to),
		types.IsInteger(from) && (types.IsDecimal(to) || to.Type() == sqltypes.Float64 && is.Bounds == "" && was.Codec.Encoding.Width() < 8),
		both(types.IsDecimal) && from.(sql.DecimalType).Scale() <= to.(sql.DecimalType).Scale():
		return keepsMeaning
	}
	return mayChange
}

func mayChangeValues(was, is *layout.Column) bool { return effectOf(was, is) == mayChange }

// paddingOf gives CHAR for a step that trims values, BINARY for one that pads them, and otherwise NULL.
func paddingOf(from, to sql.Type) query.Type {
	if kind := to.Type(); kind == sqltypes.Binary || kind == sqltypes.Char && from.Type() != kind && types.IsText(from) {
		return kind
	}
	return sqltypes.Null
}

// retyping is a change of a column's type that may leave a trace.
type retyping struct {
	from, to string
	effect   effect
	// padding is as paddingOf gives it.
	padding query.Type
	// mayBeSeveral is as in Leg.
	mayBeSeveral bool
}

// retype takes the column before and after a leg.
func (c *columnLife) retype(was, is *layout.Column, leg Leg) {
	step := retyping{was.SQLType, is.SQLType, effectOf(was, is), paddingOf(was.Codec.Type, is.Codec.Type), leg.MayBeSeveral}
	if step.effect == keepsSpelling || is.Generated {
		return
	} else if step.effect == mayChange && c.born && !carriesStart(c.start, was.Codec.Type, is.Codec.Type) {
		c.start = UnknownStart
	}
	if last := len(c.retypings) - 1; leg.Undoes && last >= 0 && c.retypings[last].from == step.to {
		c.retypings = c.retypings[:last]
	} else {
		c.retypings = append(slices.Clip(c.retypings), step)
	}
}

// carriesStart reports whether a first default gives in a later type what the rows have got from it.
func carriesStart(start string, from, to sql.Type) bool {
	return start == nullDefault || types.IsNumber(from) && types.IsNumber(to) || types.IsTextOnly(from) && types.IsTextOnly(to) ||
		start != "" && (types.IsInteger(from) || types.IsTextOnly(from)) && !coerce.IsMember(to)
}

// isSameNumber reports whether a first default is that of a numeric column, but for its scale.
func isSameNumber(start string, column *layout.Column) bool {
	first, isFirstNumber := new(big.Rat).SetString(strings.Trim(start, "'"))
	last, isLastNumber := new(big.Rat).SetString(strings.Trim(column.Default, "'"))
	return types.IsNumber(column.Codec.Type) && isFirstNumber && isLastNumber && first.Cmp(last) == 0
}

// isRoundabout takes one column on the way to a base, and on that to a side. Steps that both ways took alike do not count.
// One that trims or pads is enough, if the side's last type does neither.
func isRoundabout(was, is *columnLife, last sql.Type) bool {
	behind, ahead := was.retypings, is.retypings
	for len(behind) > 0 && len(ahead) > 0 && behind[0].to == ahead[0].to {
		behind, ahead = behind[1:], ahead[1:]
	}
	if slices.ContainsFunc(ahead, func(s retyping) bool { return s.padding != sqltypes.Null && s.padding != last.Type() }) {
		return true
	}
	steps := slices.Concat(behind, ahead)
	return slices.ContainsFunc(steps, func(s retyping) bool { return s.effect == mayChange && (s.mayBeSeveral || len(steps) > 1) })
}

// takesValuesOf reports whether a Pairing may lead from a column of the base to one of the side. That must hold all its
// values, unless it has replaced the column: each value is then converted exactly, or clashes. But a member would give its place.
func (k *kinship) takesValuesOf(old *layout.Column, side *layout.Layout, at int) bool {
	to := side.Columns[at].Codec.Type
	return !losesValues(old, &side.Columns[at]) ||
		slices.Contains(k.replaced, at) && (!coerce.IsMember(old.Codec.Type) || coerce.IsMember(to) || types.IsText(to))
}

// relateForMerge is relate, but pairs no column with its replacement. One that has changed its type in a roundabout way is
// replaced too.
func (l *Lineage) relateForMerge(ctx *sql.Context, store table.Store, base, side named) (kinship, error) {
	k, err := l.relate(ctx, store, base, side)
	namesakes := k.replaced
	k.replaced = nil
	for at, source := range k.sources {
		if source >= 0 && !side.Layout.Columns[at].Generated &&
			(slices.Contains(namesakes, at) || isRoundabout(&k.baseColumns[source], &k.columns[at], side.Layout.Columns[at].Codec.Type)) {
			k.sources[at], k.replaced = -1, append(k.replaced, at)
		}
	}
	k.emptied = slices.DeleteFunc(k.emptied, func(at int) bool { return k.sources[at] < 0 })
	return k, err
}
