package table

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The prefix of a key counts characters, while Dolt's format cuts it after as many bytes. So equal entries of a unique
// index do not prove that two rows are duplicates, and under a collation that ignores accents, duplicates can have
// different entries.

// cutsText reports whether a field holds a prefix of characters.
func cutsText(field layout.KeyField) bool {
	return field.Prefix > 0 && types.IsTextOnly(field.Codec.Type)
}

// prefixOf gives the characters of a row that a field stands for.
func (c *coder) prefixOf(ctx *sql.Context, field layout.KeyField, row layout.Row) ([]byte, error) {
	column := &c.layout.Columns[field.Column]
	var content []byte
	if column.Virtual {
		values, err := c.Decode(ctx, row)
		if err != nil {
			return nil, err
		}
		text, _ := values[field.Column].(string)
		content = []byte(text)
	} else {
		var err error
		if content, err = column.Codec.Content(ctx, c.blobs, row.At(column.Place)); err != nil {
			return nil, err
		}
	}
	end := 0
	for count := 0; count < field.Prefix && end < len(content); count++ {
		_, size := utf8.DecodeRune(content[end:])
		end += size
	}
	return content[:end], nil
}

// haveSamePrefixes tells duplicates from rows that only have the same entry.
func (c *coder) haveSamePrefixes(ctx *sql.Context, index *layout.Index, a, b layout.Row) (bool, error) {
	for i, field := range index.Fields[:len(index.Declared)] {
		if !cutsText(field) {
			continue
		}
		left, err := c.prefixOf(ctx, field, a)
		if err != nil {
			return false, err
		}
		right, err := c.prefixOf(ctx, field, b)
		if err != nil {
			return false, err
		}
		if compat.Pads(field.Codec.Type) {
			left, right = bytes.TrimRight(left, " "), bytes.TrimRight(right, " ")
		}
		if index.Order[i].Collation.Compare(left, right) != 0 {
			return false, nil
		}
	}
	return true, nil
}

// errSameEntry refuses a row that is no duplicate, but that a clone in Dolt would take for one. It must not look like a
// duplicate, or REPLACE would remove the other row.
func errSameEntry(table string, index *layout.Index) error {
	return compat.Unsupported("unique key %s of %s keeps its prefix in bytes, and cannot tell this row from another "+
		"that begins alike; make the prefix longer, or index the whole column", index.Name, table)
}

// otherCuts lists the entries that a duplicate of a row could have in place of the row's own. An equal text may spend
// more or fewer bytes on a character, and so be cut after any number of them, or inside the next.
func (c *coder) otherCuts(
	ctx *sql.Context, index *layout.Index, row layout.Row, entry tuple.Tuple,
) ([]tuple.Tuple, error) {
	entries := []tuple.Tuple{entry}
	for i, field := range index.Fields[:len(index.Declared)] {
		if !cutsText(field) || field.Codec.Type.Equals(compat.ComparingExactly(field.Codec.Type)) {
			continue
		}
		prefix, err := c.prefixOf(ctx, field, row)
		if err != nil {
			return nil, err
		}
		for _, start := range slices.Clone(entries) {
			fields := make([][]byte, len(index.Declared))
			for j := range fields {
				fields[j] = start.Field(j)
			}
			for _, cut := range cutsOf(prefix, field.Prefix) {
				fields[i] = append(cut, 0)
				entries = append(entries, tuple.Append(nil, fields...))
			}
		}
	}
	return entries[1:], nil
}

// cutsOf gives a text for each way in which an equal one may be cut to size bytes.
func cutsOf(text []byte, size int) (cuts [][]byte) {
	const brokenCharacter = "\xf0\x90\x80"
	for end, count := 0, 0; ; count++ {
		isWhole := end == len(text)
		for broken := range utf8.UTFMax {
			fills := count+broken <= size && count*utf8.UTFMax+broken >= size
			if isWhole && broken == 0 && count*utf8.UTFMax >= size || !isWhole && fills {
				cuts = append(cuts, slices.Concat(text[:end], []byte(brokenCharacter[:broken])))
			}
		}
		if isWhole {
			return cuts
		}
		_, width := utf8.DecodeRune(text[end:])
		end += width
	}
}

// checkPrefixes looks for the duplicates in some new unique indexes that their entries do not show.
func (t *Table) checkPrefixes(ctx *sql.Context, table *contents, indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	w := t.root.newWriter(t.name, table)
	defer w.abandon()
	return t.eachRow(ctx, func(row layout.Row) (err error) {
		for _, position := range indexes {
			ix := w.indexes[position]
			if ix.after, err = w.coder.IndexKey(ctx, ix.index, row, ix.after); err != nil {
				return err
			} else if ix.index.HasNull(ix.after) {
				continue
			}
			if rival, err := w.duplicateOf(ctx, ix, row, row); err != nil {
				return err
			} else if rival.Exists() {
				return w.duplicate(ctx, ix.index, rival)
			}
		}
		return nil
	})
}
