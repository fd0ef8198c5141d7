package table

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// translation restates rows in another layout, for a merge. It converts a value as ALTER TABLE does, but only if the
// result converts back to that value. So two values never become one, and no edit can vanish. Only a text that
// becomes a number or a document may lose its spelling, where it does not tell rows apart.
type translation struct {
	from, to *coder
	// sources has each column's position in from, or -1 if it is to be computed.
	sources []int
	// retyped are the columns whose values are converted.
	retyped []int
}

func newTranslation(from *layout.Layout, to *coder) *translation {
	t := &translation{from: newCoder(from, to.table, to.blobs), to: to}
	for i, column := range to.layout.Columns {
		source := sameColumn(to.layout, i, from)
		if source >= 0 && column.Generated && !hasSameFormula(column, from.Columns[source]) {
			source = -1
		}
		if source >= 0 && isRetyped(from.Columns[source], column) {
			t.retyped = append(t.retyped, i)
		}
		t.sources = append(t.sources, source)
	}
	return t
}

func isRetyped(was, is layout.Column) bool {
	return was.Bounds != is.Bounds && is.Bounds != "" || !layout.Widens(was.Codec.Type, is.Codec.Type)
}

// misfitError is about a value that its column's other type would refuse or change. It has no winner.
type misfitError struct {
	position int
	from, to *layout.Column
	value    string
}

func (e *misfitError) Error() string {
	return fmt.Sprintf("one side changed a column's type, and the value %s of %s does not fit %s",
		e.value, e.to.Name, e.to.SQLType)
}

func isMisfit(err error) bool {
	_, ok := errors.AsType[*misfitError](err)
	return ok
}

// carried is a row on its way to another layout.
type carried struct {
	original layout.Row
	by       *translation
	// values has those of the columns that both layouts have, but for the misfits. It is nil if the row stays as it is.
	values  sql.Row
	misfits []*misfitError
}

// carry begins the translation of a row. A nil translation leaves it alone.
func (t *translation) carry(ctx *sql.Context, row layout.Row) (carried, error) {
	c := carried{original: row, by: t}
	if t == nil || !row.Exists() {
		return c, nil
	}
	old, err := t.from.Decode(ctx, row)
	if err != nil {
		return c, err
	}
	c.values = make(sql.Row, len(t.sources))
	for i, source := range t.sources {
		if source >= 0 {
			c.values[i] = old[source]
		}
	}
	for _, i := range t.retyped {
		value, from, to := c.values[i], &t.from.layout.Columns[t.sources[i]], &t.to.layout.Columns[i]
		var fits bool
		if c.values[i], fits = t.refit(ctx, value, from, to); !fits {
			c.misfits = append(c.misfits, &misfitError{i, from, to, describeValue(ctx, from.Codec.Type, value)})
		}
	}
	return c, nil
}

func (t *translation) refit(ctx *sql.Context, value any, from, to *layout.Column) (_ any, fits bool) {
	if value == nil {
		return nil, true
	}
	converted, err := modified(ctx, value, from, to)
	if err != nil {
		return nil, false
	}
	back, err := modified(ctx, converted, to, from)
	identifies := t.to.layout.Keyless || to.Place.InKey
	if err != nil || !isSameValue(ctx, value, back) && (identifies || !isRespelling(value, back, to.Codec.Type)) {
		return nil, false
	}
	return converted, true
}

// complete gives the row in the other layout, and its values. The columns that it lacked come from added if that is not
// nil, so that a default such as UUID() does not look like a change.
func (c carried) complete(ctx *sql.Context, added sql.Row) (row layout.Row, _ sql.Row, err error) {
	if c.values == nil {
		return c.original, nil, nil
	} else if len(c.misfits) > 0 {
		return row, nil, c.misfits[0]
	}
	coder, values := c.by.to, slices.Clone(c.values)
	var missing []int
	for i, source := range c.by.sources {
		if source < 0 && (added == nil || coder.layout.Columns[i].Generated) {
			missing = append(missing, i)
		} else if source < 0 {
			values[i] = added[i]
		}
	}
	if missing, err = coder.Outdated(ctx, missing, c.by.retyped); err != nil {
		return row, nil, err
	}
	if err := coder.Compute(ctx, values, missing); err != nil {
		return row, nil, err
	}
	row, err = coder.EncodeUnchecked(ctx, values, layout.Row{})
	if err == nil && coder.layout.Keyless {
		row = withCopies(row, copiesOf(c.original))
	}
	return row, values, err
}

func (t *translation) restate(ctx *sql.Context, row layout.Row) (layout.Row, error) {
	c, err := t.carry(ctx, row)
	if err == nil {
		row, _, err = c.complete(ctx, nil)
	}
	return row, err
}

// counterpart finds the row with the same key in a table of the other layout. Only what makes up that key must fit.
func (t *translation) counterpart(ctx *sql.Context, root *Root, in *contents, row layout.Row) (layout.Row, error) {
	c, err := t.carry(ctx, row)
	if err != nil {
		return row, err
	}
	l, key := in.layout, layout.Row{}
	needsWholeRow := func(i int) bool { return l.Columns[i].Generated || c.values[i] == nil }
	if l.Keyless || slices.ContainsFunc(l.Primary.Declared, needsWholeRow) {
		key, _, err = c.complete(ctx, nil)
	} else {
		key.Key, err = t.to.EncodeKey(ctx, c.values, nil)
	}
	if err != nil {
		return row, err
	}
	return in.maps[0].Find(ctx, &root.storage, l.Primary, key.Key)
}

// beside gives the values that a row carries over, and those of its counterpart. Both are nil if it has none, or does not fit.
func (t *translation) beside(ctx *sql.Context, root *Root, in *contents, row layout.Row) (expected, found sql.Row, _ error) {
	c, err := t.carry(ctx, row)
	if err != nil || len(c.misfits) > 0 {
		return nil, nil, err
	}
	other, err := t.counterpart(ctx, root, in, row)
	if err != nil || !other.Exists() {
		return nil, nil, err
	}
	found, err = t.to.Decode(ctx, other)
	return c.values, found, err
}
