package table

import (
	"cmp"
	"iter"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The prefix of a key counts characters, while Dolt's format cuts it after as many bytes. So equal entries of a unique
// index do not prove that two rows are duplicates, and under a collation that ignores accents, duplicates can have
// different entries.

// cutsText reports whether a field holds a prefix of characters.
func cutsText(field layout.KeyField) bool {
	return field.Prefix > 0 && types.IsTextOnly(field.Codec.Type)
}

// prefixOf gives the characters of a row that a field stands for, in their plain spelling.
func (c *coder) prefixOf(ctx *sql.Context, field layout.KeyField, row layout.Row) ([]byte, error) {
	column := &c.layout.Columns[field.Column]
	var content []byte
	if column.Virtual {
		values, err := c.decodeForKeys(ctx, row)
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
	content = firstCharacters(content, field.Prefix)
	if order, differs := edits.TextOrder(field); differs {
		content = []byte(order.Plain(string(content)))
	}
	return content, nil
}

func firstCharacters(text []byte, count int) []byte {
	end := 0
	for ; count > 0 && end < len(text); count-- {
		_, size := utf8.DecodeRune(text[end:])
		end += size
	}
	return text[:end]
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
		if index.Order[i].Collation.Compare(left, right) != 0 {
			return false, nil
		}
	}
	return true, nil
}

// errSameEntry refuses a row that is no duplicate, but that a clone in Dolt would take for one. It must not look like a
// duplicate, or REPLACE would remove the other row.
func errSameEntry(table string, index *layout.Index) error {
	return hook.Unsupported("unique key %s of %s keeps its prefix in bytes, and cannot tell this row from another "+
		"that begins alike; make the prefix longer, or index the whole column", index.Name, table)
}

// otherCuts lists the entries that a duplicate of a row may have in place of the row's own. An equal text may spend
// more or fewer bytes on a character, and so be cut after any number of them, or inside the next. It goes field by
// field and follows only the cuts that the index has, since all their combinations would be millions.
func (w *writer) otherCuts(ctx *sql.Context, ix *indexWriter, row layout.Row) ([]tuple.Tuple, error) {
	entries := []tuple.Tuple{ix.after}
	identity := ix.index.Order[:len(ix.index.Declared)]
	for i, field := range ix.index.Fields[:len(identity)] {
		if !cutsText(field) || field.Codec.Type.Equals(scalar.ComparingExactly(field.Codec.Type)) {
			continue
		}
		prefix, err := w.coder.prefixOf(ctx, field, row)
		if err != nil {
			return nil, err
		}
		for _, entry := range slices.Clone(entries) {
			starts, err := ix.WithTwins(ctx, entry)
			if err != nil {
				return nil, err
			}
			for _, start := range starts {
				found, err := ix.cutsInUse(ctx, start, i, prefix)
				if err != nil {
					return nil, err
				}
				for _, cut := range found {
					if !slices.ContainsFunc(
						entries,
						func(e tuple.Tuple) bool { return identity.Compare(e, cut) == 0 },
					) {
						entries = append(entries, cut)
					}
				}
			}
		}
	}
	return entries[1:], nil
}

// cutsInUse returns start with each cut of a text in one field, for which some entry may have the fields up to that one.
func (ix *indexWriter) cutsInUse(
	ctx *sql.Context, start tuple.Tuple, position int, text []byte,
) (found []tuple.Tuple, _ error) {
	size, order := ix.index.Fields[position].Prefix, ix.index.Order[position]
	fields := make([][]byte, len(ix.index.Declared))
	for i := range fields {
		fields[i] = start.Field(i)
	}
	for cut := range cutsOf(text, size) {
		fields[position] = slices.Concat(cut.characters, cut.broken, []byte{0})
		wanted := tuple.Append(nil, fields...)
		following, err := ix.Following(ctx, wanted, position)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		begun := slices.ContainsFunc(following, func(field []byte) bool {
			beginning := firstCharacters(field[:max(len(field)-1, 0)], utf8.RuneCount(cut.characters))
			return order.Collation.Compare(beginning, cut.characters) == 0
		})
		if !begun && len(cut.broken) == 0 {
			break // every further cut begins with this one
		}
		isStored := func(field []byte) bool { return order.Compare(field, fields[position]) == 0 }
		if cut.isWhole || slices.ContainsFunc(following, isStored) { // a whole text may be stored with trailing spaces
			found = append(found, wanted)
		}
	}
	return found, nil
}

// textCut is some first characters of a text, and stand-ins for the bytes of a broken one after them.
type textCut struct {
	characters, broken []byte
	isWhole            bool
}

// cutsOf yields each way in which a text that is equal to the given one may be cut to size bytes, the shortest first.
func cutsOf(text []byte, size int) iter.Seq[textCut] {
	const brokenCharacter = "\xf0\x90\x80"
	return func(yield func(textCut) bool) {
		for end, count := 0, 0; ; count++ {
			isWhole := end == len(text)
			for broken := range utf8.UTFMax {
				fills := count+broken <= size && count*utf8.UTFMax+broken >= size
				if (isWhole && broken == 0 && count*utf8.UTFMax >= size || !isWhole && fills) &&
					!yield(textCut{text[:end], []byte(brokenCharacter[:broken]), isWhole}) {
					return
				}
			}
			if isWhole {
				return
			}
			_, width := utf8.DecodeRune(text[end:])
			end += width
		}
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
