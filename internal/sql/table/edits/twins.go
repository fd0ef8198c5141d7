package edits

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/compat/padspace"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Twins are keys that differ only in trailing spaces which their columns' collations ignore. A tree tells them apart,
// as Dolt's does, but a unique index may take only one.

// paddedField is a field of an index whose trailing spaces do not count.
type paddedField struct {
	padspace.Order
	position int
}

// padding has the number of trailing spaces in each paddedField of a key.
type padding []int

// uniquePadding is nil unless an index must keep twins out.
func uniquePadding(index *layout.Index) []paddedField {
	if !index.Unique || index.HasLargeField {
		return nil
	}
	return paddedFields(index, len(index.Declared))
}

func paddedFields(index *layout.Index, count int) (fields []paddedField) {
	for i, field := range index.Fields[:count] {
		if compat.Pads(field.Codec.Type) {
			fields = append(fields, paddedField{padspace.Of(field.Codec.Type.(sql.StringType).Collation()), i})
		}
	}
	return fields
}

func (f paddedField) textIn(key tuple.Tuple) string {
	field := key.Field(f.position)
	return string(field[:max(len(field)-1, 0)])
}

// with returns a key like the given one, in which the field has so many trailing spaces.
func (f paddedField) with(spaces int, key tuple.Tuple, count int) tuple.Tuple {
	fields := make([][]byte, count)
	for i := range fields {
		fields[i] = key.Field(i)
	}
	fields[f.position] = []byte(f.Trim(f.textIn(key)) + strings.Repeat(" ", spaces) + "\x00")
	return tuple.Append(nil, fields...)
}

// notePadding records that of a new key, since pending edits can be searched only for a whole one.
func (w *Writer) notePadding(key tuple.Tuple) {
	var spaces padding
	for _, field := range w.padded {
		spaces = append(spaces, field.Padding(field.textIn(key)))
	}
	if !slices.ContainsFunc(w.paddings, func(known padding) bool { return slices.Equal(known, spaces) }) {
		w.paddings = append(slices.Clip(w.paddings), spaces)
	}
}

// FindTwin returns an entry whose key is a twin of the given one, which has no NULL, or the zero Row.
// It passes over the key that is leaving, which may be empty.
func (w *Writer) FindTwin(ctx context.Context, key, leaving tuple.Tuple) (layout.Row, error) {
	if w.padded == nil {
		return layout.Row{}, nil
	}
	candidates, err := w.WithTwins(ctx, key)
	if err != nil {
		return layout.Row{}, err
	}
	identity := w.index.Order[:identifying(w.index)]
	for _, candidate := range candidates {
		if identity.Compare(candidate, key) == 0 || len(leaving) > 0 && identity.Compare(candidate, leaving) == 0 {
			continue
		}
		if twin, err := w.Find(ctx, candidate); twin.Exists() || err != nil {
			return twin, err
		}
	}
	return layout.Row{}, nil
}

// WithTwins lists keys, among which are the given one and all its twins that the index has.
func (w *Writer) WithTwins(ctx context.Context, key tuple.Tuple) ([]tuple.Tuple, error) {
	if w.padded == nil {
		return []tuple.Tuple{key}, nil
	}
	keys, err := w.settledTwins(ctx, key)
	for _, spaces := range w.paddings {
		twin := key
		for i, field := range w.padded {
			twin = field.with(spaces[i], twin, identifying(w.index))
		}
		keys = append(keys, twin)
	}
	return append(keys, key), err
}

func (w *Writer) settledTwins(ctx context.Context, key tuple.Tuple) ([]tuple.Tuple, error) {
	if err := w.readyToSearch(ctx); err != nil {
		return nil, err
	}
	t, err := w.base.Tree(ctx, w.storage, w.index)
	if err != nil {
		return nil, err
	}
	return Twins(ctx, t, w.index, identifying(w.index), key)
}

// Trimmed removes the trailing spaces that do not count from the first count fields of an index, none of them NULL.
func Trimmed(index *layout.Index, count int, key tuple.Tuple) tuple.Tuple {
	for _, field := range paddedFields(index, count) {
		key = field.with(0, key, count)
	}
	return key
}

// Twins lists keys of count fields, among which are the starts of all twins of a key in the tree. For each field it
// seeks from one number of spaces that occurs to the next, which is one search where there are none.
func Twins(ctx context.Context, t tree.Tree, index *layout.Index, count int, key tuple.Tuple) ([]tuple.Tuple, error) {
	keys := []tuple.Tuple{key}
	for _, field := range paddedFields(index, count) {
		var found []tuple.Tuple
		text, through := field.Trim(field.textIn(key)), index.Order[:field.position+1]
		for _, start := range keys {
			for spaces, tried := 0, -1; spaces > tried; {
				found, tried = append(found, field.with(spaces, start, count)), spaces
				next := field.with(spaces+1, start, count)
				cursor, err := t.Seek(ctx, func(stored []byte) (bool, error) {
					return through.Compare(stored, next) >= 0, nil
				})
				if err != nil {
					return nil, err
				}
				if cursor.Valid() && through[:field.position].Compare(cursor.Key(), next) == 0 {
					spaces = field.SpacesAfter(text, field.textIn(cursor.Key()))
				}
			}
		}
		keys = found
	}
	return keys, nil
}
