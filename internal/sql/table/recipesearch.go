package table

import (
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// keySearchPlan finds the rows of a Recipe by their whole primary keys.
type keySearchPlan struct {
	// compared has the column of each condition. Those outside the key only filter.
	compared []int
	// unread is as in a Table.
	unread []int
}

func planKeySearch(t *Table, names []string) keySearchPlan {
	search := keySearchPlan{unread: t.unread}
	for _, name := range names {
		search.compared = append(search.compared, t.currentLayout().ColumnByName(name))
	}
	return search
}

// IsKeyedBy reports whether a Recipe can find rows by the values of these columns.
func (t *Table) IsKeyedBy(names []string) bool {
	l, compared := t.currentLayout(), planKeySearch(t, names).compared
	for i, column := range compared {
		if column < 0 || slices.Contains(compared[:i], column) {
			return false
		}
	}
	isOpen := func(column int) bool { return !slices.Contains(compared, column) }
	return !l.Keyless && !l.HasVirtual && l.Primary.IsOrdered() && !edits.MayHaveTwins(l.Primary) &&
		!slices.ContainsFunc(l.Primary.Declared, isOpen)
}

// rowsFor gives a read of the keys in their order, or nil if some value is not plainly one of its column's.
func (k *keySearchPlan) rowsFor(
	ctx *sql.Context, l *layout.Layout, lists []literals.List, constants *literals.Reader,
) *Rows {
	rows, width, count := new(Rows), len(l.Primary.Declared), 1
	choices := make([][][]byte, width)
	for i, list := range lists {
		column := &l.Columns[k.compared[i]]
		fields := sortedFields(ctx, column, list, constants)
		if fields == nil {
			return nil
		} else if column.Place.InKey {
			choices[column.Place.Field], count = fields, max(count, len(fields))
			continue
		}
		rows.filter = append(rows.filter, func(row pushdown.Row) bool {
			_, found := slices.BinarySearchFunc(fields, row.Field(k.compared[i]), column.Order.Compare)
			return found
		})
	}
	intervals := make([]interval, 0, count*width)
	rows.spans = make([]span, count)
	for i := range rows.spans {
		for place, fields := range choices { // of which only one has several
			at := edge{field: fields[i%len(fields)], set: true, inclusive: true}
			intervals = append(intervals, interval{order: l.Primary.Order[place], low: at, high: at, runes: -1})
		}
		rows.spans[i] = newSpan(slices.Clip(intervals[i*width:]))
	}
	return rows
}

// sortedFields gives each of a list's values once, as the column stores it.
func sortedFields(ctx *sql.Context, column *layout.Column, list literals.List, constants *literals.Reader) [][]byte {
	if list.Count > maxListedKeys { // which need the limits that the parser and the planner have
		return nil
	}
	constants.Seek(list)
	fields, room := make([][]byte, list.Count), make([]byte, 0, list.Count*column.Codec.Encoding.Width())
	for i := range fields {
		constant, err := constants.Next(ctx, column.Codec.Type)
		if err != nil {
			return nil
		}
		value, start := equalValue(ctx, column, constant), len(room)
		if room, err = column.Codec.Append(ctx, nil, room, value); value == nil || err != nil {
			return nil
		}
		fields[i] = room[start:]
	}
	slices.SortFunc(fields, column.Order.Compare)
	return slices.CompactFunc(fields, func(a, b []byte) bool { return column.Order.Compare(a, b) == 0 })
}

// equalValue gives the only value of a column that equals a constant, or nil if only the planner can tell.
func equalValue(ctx *sql.Context, column *layout.Column, constant literals.Constant) any {
	typ := column.Codec.Type
	switch encoding := column.Codec.Encoding; {
	case encoding == tuple.Bytes:
		if data, isBytes := constant.Value.([]byte); isBytes && int64(len(data)) <= typ.(sql.StringType).MaxByteLength() {
			return data
		}
		return nil
	case encoding == tuple.Text:
		text, isText := constant.Value.(string)
		if !isText || !utf8.ValidString(text) || scalar.IsLenient(typ) || !isUTF8(typ) || !isUTF8(constant.Type) {
			return nil
		}
	case !types.IsInteger(typ):
		return nil
	}
	value, _ := listedValue(ctx, typ, expression.NewLiteral(constant.Value, constant.Type))
	return value
}

func isUTF8(typ sql.Type) bool {
	return types.IsTextOnly(typ) && scalar.TextCollation(typ).CharacterSet() == sql.CharacterSet_utf8mb4
}

func (k *keySearchPlan) start(ctx *sql.Context, t *Table, rows *Rows) error {
	table, err := t.current(ctx)
	if err != nil {
		return err
	}
	if err := t.start(ctx, rows, table, 0, allColumns(table.layout)); err != nil {
		return err
	}
	rows.leaveUnread(k.unread)
	return nil
}
