package table

import (
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Two transactions may not both change who holds a unique value. Where equal prefixes can have different entries, the check
// for that also goes by the entry that a row would have if its prefixes were cut by characters.

// HidesEqualPrefixes picks such indexes.
func HidesEqualPrefixes(index *layout.Index) bool {
	return index.Unique && index.HasPrefix && !index.ScattersEquals &&
		slices.ContainsFunc(index.Fields[:len(index.Declared)], cutsSpellings)
}

// UncutEntry takes the entry of a row. It gives nil if that has all the characters that count, as one in ASCII does.
func UncutEntry(ctx *sql.Context, c *coding.Coder, index *layout.Index, row layout.Row, entry tuple.Tuple) (tuple.Tuple, error) {
	if !HidesEqualPrefixes(index) {
		return nil, nil
	}
	var fields [][]byte
	for i, field := range index.Fields[:len(index.Declared)] {
		stored := entry.Field(i)
		if !cutsText(field) || len(stored) <= field.Prefix || !slices.ContainsFunc(stored, func(b byte) bool { return b >= utf8.RuneSelf }) {
			continue
		}
		for len(fields) < len(index.Fields) {
			fields = append(fields, entry.Field(len(fields)))
		}
		text, err := textOf(ctx, c, field, row, prefixOnly)
		if err != nil {
			return nil, err
		}
		fields[i] = append(slices.Clip(text), 0)
	}
	if fields == nil || tuple.Size(fields) > tuple.MaxSize {
		return nil, nil
	}
	return tuple.Append(nil, fields...), nil
}

// HolderOfPrefix finds the row that has the value of another in such an index, however the two are spelled. The position
// is among the secondary indexes.
func (w *Writer) HolderOfPrefix(ctx *sql.Context, position int, row layout.Row) (_ layout.Row, err error) {
	ix := w.Indexes[position]
	if ix.After, err = w.Coder.IndexKey(ctx, ix.Index, row, ix.After); err != nil || ix.Index.HasNull(ix.After) {
		return layout.Row{}, err
	}
	others, err := w.otherCuts(ctx, ix, row, prefixOnly)
	if err != nil {
		return layout.Row{}, err
	}
	holder, _, err := w.equalAmong(ctx, ix, others, row, layout.Row{}, prefixOnly)
	return holder, err
}
