package write

import (
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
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

func planKeySearch(t *table.Table, names []string) keySearchPlan {
	search := keySearchPlan{unread: t.Unread}
	for _, name := range names {
		search.compared = append(search.compared, t.CurrentLayout().ColumnByName(name))
	}
	return search
}

// IsKeyedBy reports whether a Recipe can find rows by the values of these columns.
func IsKeyedBy(t *table.Table, names []string) bool {
	l, compared := t.CurrentLayout(), planKeySearch(t, names).compared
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
) *table.Rows {
	rows, width, count := new(table.Rows), len(l.Primary.Declared), 1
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
		rows.Filter = append(rows.Filter, func(row pushdown.Row) bool {
			_, found := slices.BinarySearchFunc(fields, row.Field(k.compared[i]), column.Order.Compare)
			return found
		})
	}
	intervals := make([]table.Interval, 0, count*width)
	rows.Spans = make([]table.Span, count)
	for i := range rows.Spans {
		for place, fields := range choices { // of which only one has several
			at := table.Edge{Field: fields[i%len(fields)], Set: true, Inclusive: true}
			intervals = append(intervals, table.Interval{Order: l.Primary.Order[place], Low: at, High: at, Runes: -1})
		}
		rows.Spans[i] = table.NewSpan(slices.Clip(intervals[i*width:]))
	}
	return rows
}

// sortedFields gives each of a list's values once, as the column stores it.
func sortedFields(ctx *sql.Context, column *layout.Column, list literals.List, constants *literals.Reader) [][]byte {
	if list.Count > table.MaxListedKeys { // which need the limits that the parser and the planner have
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
	value, _ := table.ListedValue(ctx, typ, expression.NewLiteral(constant.Value, constant.Type))
	return value
}

func isUTF8(typ sql.Type) bool {
	return types.IsTextOnly(typ) && scalar.TextCollation(typ).CharacterSet() == sql.CharacterSet_utf8mb4
}

func (k *keySearchPlan) start(ctx *sql.Context, t *table.Table, rows *table.Rows) error {
	contents, err := t.Current(ctx)
	if err != nil {
		return err
	}
	if err := t.StartRead(ctx, rows, contents, 0, table.AllColumns(contents.Layout)); err != nil {
		return err
	}
	rows.LeaveUnread(k.unread)
	return nil
}
