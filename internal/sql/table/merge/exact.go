package merge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A merge carries a value into a type that does not hold all of the old one's, such as one with another collation, only if
// it converts back to itself. So two values never become one, and no edit can vanish.

// narrowing has the columns of one layout, by position, that have such a type in another.
type narrowing struct {
	from, to *layout.Layout
	columns  []int
	// stated has those that only a Pairing leads from, by steps that are not known.
	stated []int
}

func newNarrowing(from, to *layout.Layout) narrowing {
	return narrowing{from: from, to: to, columns: slices.DeleteFunc(table.AllColumns(from), func(i int) bool {
		is := columnWith(to, from.Columns[i].Tag)
		return is == nil || is.Generated || !losesValues(&from.Columns[i], is)
	})}
}

// misfits lists the columns of a row whose values the other layout would refuse or change.
func (n narrowing) misfits(ctx *sql.Context, values sql.Row) []int {
	return slices.DeleteFunc(slices.Clone(n.columns), func(i int) bool {
		was := &n.from.Columns[i]
		is := columnWith(n.to, was.Tag)
		_, fits := convertExactly(ctx, values[i], was, is, n.from.Keyless || was.Place.InKey)
		return fits && (!slices.Contains(n.stated, i) || !readsTwoWays(ctx, values[i], was, is))
	})
}

// readsTwoWays reports whether a text gives another one if it goes into a type by way of its bytes, as UTF-8 does that
// was stored as latin1.
func readsTwoWays(ctx *sql.Context, value any, from, to *layout.Column) bool {
	if value == nil || !types.IsTextOnly(from.Codec.Type) || !types.IsTextOnly(to.Codec.Type) {
		return false
	}
	stored, err := coerce.Bytes(ctx, value, from.Codec.Type)
	reread, isValid := coerce.Decoded(stored, to.CharacterCollation().CharacterSet())
	return err == nil && isValid && reread != value
}

// refuseMisfit takes a row in the earlier layout, or none.
func (n narrowing) refuseMisfit(ctx *sql.Context, from *coding.Coder, row layout.Row) error {
	if len(n.columns) == 0 || !row.Exists() {
		return nil
	}
	values, err := from.Decode(ctx, row)
	if err != nil {
		return err
	} else if misfits := n.misfits(ctx, values); len(misfits) > 0 {
		return n.clash(ctx, values, misfits[0], "")
	}
	return nil
}

func (n narrowing) clash(ctx *sql.Context, values sql.Row, at int, sequel string) error {
	was, key := &n.from.Columns[at], n.from.Primary.Declared
	if n.from.Keyless {
		key = table.AllColumns(n.from)
	}
	if is := columnWith(n.to, was.Tag); slices.Contains(n.stated, at) && readsTwoWays(ctx, values[at], was, is) {
		sequel += ", where its bytes would be another text; run that migration on both sides"
	}
	return schemaClash(fmt.Sprintf("row %s: one side changed a column's type, and the value %s of %s does not fit %s%s",
		coding.DescribeKey(ctx, n.from, key, values), coding.DescribeValue(ctx, was.Codec.Type, values[at]), was.Name, columnWith(n.to, was.Tag).SQLType, sequel))
}

// convertExactly lets a text that becomes a number or a document lose its spelling, unless that tells rows apart.
func convertExactly(ctx *sql.Context, value any, from, to *layout.Column, identifies bool) (_ any, fits bool) {
	if value == nil {
		return nil, true
	}
	converted, err := modified(ctx, value, from, to)
	if err != nil {
		return nil, false
	}
	back, err := modified(ctx, converted, to, from)
	return converted, err == nil && (coding.IsSameValue(ctx, value, back) || !identifies && isRespelling(value, back, to.Codec.Type))
}

// inconvertible is errInconvertible, with the column whose type is at fault, if there is one.
func inconvertible(from, to *layout.Layout) error {
	for i := range from.Columns {
		was := &from.Columns[i]
		switch is := columnWith(to, was.Tag); {
		case is == nil:
		case types.IsTimestampType(was.Codec.Type) != types.IsTimestampType(is.Codec.Type):
			return fmt.Errorf("%w: %s to or from TIMESTAMP, in a time zone that is not known", errInconvertible, is.Name)
		case narrowsKey(from, was, is):
			return fmt.Errorf("%w: its key %s, which may now tell other values apart", errInconvertible, is.Name)
		}
	}
	return errInconvertible
}

// mayNarrow reports whether the rows of theirs can be carried into our layout value by value. That needs the very columns
// of the base: what was copied into another type may have been computed.
func (r *rowMerger) mayNarrow() bool {
	base, ours, k := r.base.Layout, r.ours.Layout, &r.byUs
	if r.theirs.Layout.ID != base.ID || k.sources == nil || k.passed || !canMigrate(base, ours) {
		return false
	}
	for i := range base.Columns {
		at := sameColumn(base, i, ours)
		if at >= 0 && losesValues(&base.Columns[i], &ours.Columns[at]) && slices.Contains(k.emptied, at) {
			return false
		}
	}
	return true
}

// withoutMisfits takes a change of theirs. A value of the base that does not fit proves that ours has changed it, which
// nobody can mend. If theirs has left it alone, both rows get our value, so that it stands.
func (r *rowMerger) withoutMisfits(ctx *sql.Context, base, theirs layout.Row) (_, _ layout.Row, err error) {
	n, from := r.narrowed, r.coders[r.base.Layout]
	if len(n.columns) == 0 || !base.Exists() {
		return base, theirs, n.refuseMisfit(ctx, from, theirs)
	}
	was, err := from.Decode(ctx, base)
	if err != nil {
		return base, theirs, err
	}
	for _, at := range n.misfits(ctx, was) {
		value, err := r.standingValue(ctx, at, was, base, theirs)
		if err != nil {
			return base, theirs, err
		}
		var baseErr, theirErr error
		base, baseErr = withValue(ctx, from, base, at, value)
		theirs, theirErr = withValue(ctx, from, theirs, at, value)
		if err := cmp.Or(baseErr, theirErr); err != nil {
			return base, theirs, err
		}
	}
	return base, theirs, n.refuseMisfit(ctx, from, theirs)
}

// standingValue gives our value, in the base's type, for one of the base that does not fit. was has those of the base's row.
func (r *rowMerger) standingValue(ctx *sql.Context, at int, was sql.Row, base, theirs layout.Row) (any, error) {
	old, l := r.base.Layout, r.ours.Layout
	column, own := &old.Columns[at], sameColumn(old, at, l)
	if old.Keyless || column.Place.InKey || !ordersAlike(old, l) {
		return nil, r.narrowed.clash(ctx, was, at, "")
	}
	ours, err := r.ours.Maps[0].Find(ctx, &r.root.Storage, l.Primary, base.Key)
	if err != nil || !ours.Exists() && !theirs.Exists() {
		return nil, err
	} else if !ours.Exists() || !theirs.Exists() {
		return nil, r.narrowed.clash(ctx, was, at, ", and one side deleted it and the other changed it")
	}
	if kept, err := r.coders[old].Same(ctx, at, base, theirs); err != nil || !kept {
		return nil, cmp.Or(err, r.narrowed.clash(ctx, was, at, ", and both sides changed "+column.Name))
	}
	value, err := cell{r.writer.Coder, own, ours}.value(ctx)
	if err != nil {
		return nil, err
	}
	if value, fits := convertExactly(ctx, value, &l.Columns[own], column, true); fits {
		return value, nil
	}
	return nil, r.narrowed.clash(ctx, was, at, "")
}

// withValue takes a row, or none.
func withValue(ctx *sql.Context, c *coding.Coder, row layout.Row, at int, value any) (layout.Row, error) {
	if !row.Exists() {
		return row, nil
	}
	values, err := c.DecodeStored(ctx, row)
	if err != nil {
		return row, err
	}
	values[at] = value
	return c.EncodeUnchecked(ctx, values, layout.Row{})
}
