package table

import (
	"bytes"
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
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

// cutsSpellings reports whether equal texts may spend different numbers of bytes on those.
func cutsSpellings(field layout.KeyField) bool {
	return cutsText(field) && !field.Codec.Type.Equals(scalar.ComparingExactly(field.Codec.Type))
}

// extent says how much of a text counts.
type extent bool

const (
	prefixOnly extent = false
	// wholeText matters since equal texts may have different prefixes, as 'straße' and 'strasse' do.
	wholeText extent = true
)

// textOf gives the characters of a row that a field is cut from, in their plain spelling.
func textOf(ctx *sql.Context, c *coding.Coder, field layout.KeyField, row layout.Row, by extent) ([]byte, error) {
	column := &c.Layout.Columns[field.Column]
	var content []byte
	if column.Virtual {
		values, err := c.DecodeForKeys(ctx, row, nil)
		if err != nil {
			return nil, err
		}
		text, _ := values[field.Column].(string)
		content = []byte(text)
	} else {
		var err error
		if content, err = column.Codec.Content(ctx, c.Blobs, row.At(column.Place)); err != nil {
			return nil, err
		}
	}
	if by == prefixOnly {
		content = firstCharacters(content, field.Prefix)
	}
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

// haveSameTexts tells duplicates from rows that only have the same entry.
func haveSameTexts(ctx *sql.Context, c *coding.Coder, index *layout.Index, a, b layout.Row, by extent) (bool, error) {
	for i, field := range index.Fields[:len(index.Declared)] {
		if !cutsText(field) {
			continue
		}
		left, err := textOf(ctx, c, field, a, by)
		if err != nil {
			return false, err
		}
		right, err := textOf(ctx, c, field, b, by)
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

// duplicateByPrefix is duplicateOf for an index with a prefix.
func (w *Writer) duplicateByPrefix(ctx *sql.Context, ix *IndexWriter, row, leaving layout.Row) (layout.Row, error) {
	others, err := w.otherCuts(ctx, ix, row, prefixOnly)
	if err != nil {
		return layout.Row{}, err
	}
	rival, isTaken, err := w.equalAmong(ctx, ix, others, row, leaving, prefixOnly)
	if rival.Exists() || err != nil {
		return rival, err
	} else if isTaken {
		return layout.Row{}, errSameEntry(w.Name, ix.Index)
	}
	if !edits.MayHaveTwins(ix.Index) || ix.takesTwins {
		return layout.Row{}, nil
	}
	if ix.mayBeCut(ix.After) {
		if others, err = w.otherCuts(ctx, ix, row, wholeText); err != nil {
			return layout.Row{}, err
		}
	}
	if rival, _, err = w.equalAmong(ctx, ix, others, row, leaving, wholeText); rival.Exists() && err == nil {
		err = hook.Unsupported("unique key %s of %s has an equal text, whose spelling gives it another prefix; "+
			"spell them alike, or index the whole column", ix.Index.Name, w.Name)
	}
	return layout.Row{}, err
}

// mayBeCut reports whether a text fills its field of an entry.
func (ix *IndexWriter) mayBeCut(entry tuple.Tuple) bool {
	for i, field := range ix.Index.Fields {
		if cutsText(field) && len(entry.Field(i)) > field.Prefix {
			return true
		}
	}
	return false
}

// equalAmong finds another row with equal texts, at the row's own entry or some others. It also reports whether a row with
// other texts has its entry.
func (w *Writer) equalAmong(
	ctx *sql.Context, ix *IndexWriter, others []tuple.Tuple, row, leaving layout.Row, by extent,
) (_ layout.Row, isTaken bool, _ error) {
	for i, candidate := range append([]tuple.Tuple{ix.After}, others...) {
		rival, err := w.holderOf(ctx, ix, candidate)
		if err != nil {
			return layout.Row{}, false, err
		} else if !rival.Exists() || bytes.Equal(rival.Key, leaving.Key) {
			continue
		}
		if same, err := haveSameTexts(ctx, w.Coder, ix.Index, row, rival, by); same || err != nil {
			return rival, false, err
		}
		isTaken = isTaken || i == 0
	}
	return layout.Row{}, isTaken, nil
}

// otherCuts lists the entries that a duplicate of a row may have in place of the row's own. An equal text may spend
// more or fewer bytes on a character, and so be cut after any number of them, or inside the next. It goes field by
// field and follows only the cuts that the index has, since all their combinations would be millions.
func (w *Writer) otherCuts(ctx *sql.Context, ix *IndexWriter, row layout.Row, by extent) ([]tuple.Tuple, error) {
	entries := []tuple.Tuple{ix.After}
	identity := ix.Index.Order[:len(ix.Index.Declared)]
	for i, field := range ix.Index.Fields[:len(identity)] {
		if !cutsSpellings(field) {
			continue
		}
		text, err := textOf(ctx, w.Coder, field, row, by)
		if err != nil {
			return nil, err
		}
		for _, entry := range slices.Clone(entries) {
			starts, err := ix.WithTwins(ctx, entry)
			if err != nil {
				return nil, err
			}
			isAlikeElsewhere := func(a, b tuple.Tuple) bool {
				for other, order := range identity {
					if other != i && order.Compare(a.Field(other), b.Field(other)) != 0 {
						return false
					}
				}
				return true
			}
			for _, start := range slices.CompactFunc(starts, isAlikeElsewhere) {
				found, err := ix.cutsInUse(ctx, start, i, text)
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

// cutsInUse returns start with each cut of any spelling of a text in one field, for which some entry may have the fields up
// to that one.
func (ix *IndexWriter) cutsInUse(
	ctx *sql.Context, start tuple.Tuple, position int, text []byte,
) (found []tuple.Tuple, err error) {
	const brokenCharacter = "\xf0\x90\x80" // stands in for any
	size, order := ix.Index.Fields[position].Prefix, ix.Index.Order[position]
	fields := make([][]byte, len(ix.Index.Declared))
	for i := range fields {
		fields[i] = start.Field(i)
	}
	// seek gives the fields that follow a cut. It keeps the cut if that is among them, and is one that a text may have.
	seek := func(cut string, isPossible bool) (following [][]byte) {
		fields[position] = append([]byte(cut), 0)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil
		}
		wanted := tuple.Append(nil, fields...)
		following, err = ix.Following(ctx, wanted, position)
		if isPossible && slices.ContainsFunc(following, func(f []byte) bool { return order.Compare(f, fields[position]) == 0 }) {
			found = append(found, wanted)
		}
		return following
	}
	// The starts come in the stored order. So none that lies before next, the lowest text at or after the last one sought,
	// needs a seek of its own.
	var next []byte
	isAtEnd := false
	collation := scalar.TextCollation(ix.Index.Fields[position].Codec.Type)
	textorder.Of(collation).Starts(string(text), func(characters string, isWhole bool) bool {
		count := utf8.RuneCountInString(characters)
		fills := func(broken int) bool { return count+broken <= size && count*utf8.UTFMax+broken >= size }
		place := func() int {
			if bytes.HasPrefix(next, []byte(characters)) {
				return 0
			}
			return order.Collation.Compare([]byte(characters), firstCharacters(next, count))
		}
		if isAtEnd {
			return false
		}
		beside := place()
		if beside > 0 || beside == 0 && utf8.RuneCount(next) == count || !utf8.Valid(next) {
			following := seek(characters, isWhole || fills(0))
			if isAtEnd = len(following) == 0; isAtEnd {
				return false
			}
			next = slices.MinFunc(following, order.Compare)
			next = next[:max(len(next)-1, 0)]
			beside = place()
		}
		isBegun := beside == 0
		for broken := 1; isBegun && broken < utf8.UTFMax; broken++ {
			if fills(broken) {
				seek(characters+brokenCharacter[:broken], true)
			}
		}
		return isBegun && count < size
	})
	return found, err
}

// checkPrefixes looks for the duplicates in some new unique indexes that their entries do not show.
func (t *Table) checkPrefixes(ctx *sql.Context, table *Contents, indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	w := t.Root.NewWriter(t.name, table)
	defer w.Abandon()
	return t.Root.EachRow(ctx, table, func(row layout.Row) (err error) {
		for _, position := range indexes {
			ix := w.Indexes[position]
			if ix.After, err = w.Coder.IndexKey(ctx, ix.Index, row, ix.After); err != nil {
				return err
			} else if ix.Index.HasNull(ix.After) {
				continue
			}
			if rival, err := w.duplicateOf(ctx, ix, row, row); err != nil {
				return err
			} else if rival.Exists() {
				return w.Duplicate(ctx, ix.Index, rival)
			}
		}
		return nil
	})
}
