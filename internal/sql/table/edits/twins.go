package edits

import (
	"bytes"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Twins are keys that their columns' collations find equal, such as 'a' and 'a ', or 'ß' and 'ss', while a tree tells
// them apart, as Dolt's does. A unique index may take only one.

// TextOrder returns SQL's order of a field, if that differs from the stored one.
func TextOrder(field layout.KeyField) (_ textorder.Order, differs bool) {
	if !scalar.OrdersUnlikeKeys(field.Codec.Type) {
		return textorder.Order{}, false
	}
	return textorder.Of(field.Codec.Type.(sql.StringType).Collation()), true
}

// MayHaveTwins reports whether SQL orders the declared columns of an index otherwise than its entries are stored.
func MayHaveTwins(index *layout.Index) bool {
	return slices.ContainsFunc(index.Fields[:len(index.Declared)], func(field layout.KeyField) bool {
		return scalar.OrdersUnlikeKeys(field.Codec.Type)
	})
}

func textIn(field []byte) string { return string(field[:max(len(field)-1, 0)]) }

func textField(text string) []byte { return append([]byte(text), 0) }

func leadingFields(key tuple.Tuple, count int) [][]byte {
	fields := make([][]byte, count)
	for i := range fields {
		fields[i] = key.Field(i)
	}
	return fields
}

// Plain returns a key whose first count fields the stored order finds equal to those of the Plain of each twin. It is
// the given key, if that needs no change.
func Plain(index *layout.Index, count int, key tuple.Tuple) tuple.Tuple {
	var fields [][]byte
	for i, field := range index.Fields[:count] {
		order, differs := TextOrder(field)
		if !differs || field.Codec.Encoding != tuple.Text || key.Field(i) == nil {
			continue
		}
		text := textIn(key.Field(i))
		if plain := order.Plain(text); plain != text {
			if fields == nil {
				fields = leadingFields(key, count)
			}
			fields[i] = textField(plain)
		}
	}
	if fields == nil || tuple.Size(fields) > tuple.MaxSize {
		return key
	}
	return tuple.Append(nil, fields...)
}

// IsPlain holds for a key of a unique index that needs no change. Of two twins, at least one does.
func IsPlain(index *layout.Index, key tuple.Tuple) bool {
	return bytes.Equal(Plain(index, identifying(index), key), key)
}

func (w *Writer) plainSortKey(key tuple.Tuple) []byte {
	count := identifying(w.index)
	w.sortKey = w.index.Order[:count].AppendSortKey(w.sortKey[:0], Plain(w.index, count, key))
	return w.sortKey
}

// keyMarks has a bit for each of some sort keys. It takes memory as it fills, up to maxMarkWords.
type keyMarks map[uint64]uint64

const maxMarkWords = 1 << 20

func markOf(sortKey []byte) (word, bit uint64) {
	hash := xxh3.Hash(sortKey)
	return hash / 64 % maxMarkWords, 1 << (hash % 64)
}

func (m *keyMarks) add(sortKey []byte) {
	if *m == nil {
		*m = keyMarks{}
	}
	word, bit := markOf(sortKey)
	(*m)[word] |= bit
}

func (m *keyMarks) mayHave(sortKey []byte) bool {
	word, bit := markOf(sortKey)
	return (*m)[word]&bit != 0
}

// FindTwin returns an entry whose key is a twin of the given one, which has no NULL, or the zero Row.
// It passes over the key that is leaving, which may be empty.
func (w *Writer) FindTwin(ctx context.Context, key, leaving tuple.Tuple) (layout.Row, error) {
	if !w.refusesTwins {
		return layout.Row{}, nil
	}
	candidates, err := w.WithTwins(ctx, key)
	if err != nil {
		return layout.Row{}, err
	}
	count := identifying(w.index)
	identity := w.index.Order[:count]
	for _, candidate := range candidates {
		if identity.Compare(candidate, key) == 0 || len(leaving) > 0 && identity.Compare(candidate, leaving) == 0 {
			continue
		}
		twin, err := w.Find(ctx, candidate)
		if err != nil ||
			twin.Exists() && identity.Compare(Plain(w.index, count, twin.Key), Plain(w.index, count, key)) == 0 {
			return twin, err
		}
	}
	return layout.Row{}, nil
}

// WithTwins lists keys, among which are the given one and all its twins that the index has.
func (w *Writer) WithTwins(ctx context.Context, key tuple.Tuple) ([]tuple.Tuple, error) {
	if !w.refusesTwins {
		return []tuple.Tuple{key}, nil
	}
	if err := w.readyToSearch(ctx); err != nil {
		return nil, err
	}
	fields := leadingFields(key, identifying(w.index))
	var twins [][][]byte
	var err error
	// A pending twin that has the plain key is always listed. Where texts are cut, twins of the first fields count too.
	if w.unplain != nil && (w.index.HasPrefix || w.unplain.mayHave(w.plainSortKey(key))) {
		twins, err = twinsBy(w.followingNow(ctx), w.index, fields)
	} else {
		var t tree.Tree
		if t, err = w.base.Sorted(ctx, w.storage, w.index); err == nil {
			twins, err = Twins(ctx, t, w.index, fields)
		}
	}
	keys := make([]tuple.Tuple, 0, len(twins)+1)
	for _, twin := range twins {
		if tuple.Size(twin) <= tuple.MaxSize {
			keys = append(keys, tuple.Append(nil, twin...))
		}
	}
	return append(keys, key), err
}

// Twins takes the leading fields of a key, and lists others of as many fields, no two of them equal in the stored order.
// Among them are the plain ones, and the starts of all twins in the tree.
func Twins(ctx context.Context, t tree.Tree, index *layout.Index, fields [][]byte) ([][][]byte, error) {
	return twinsBy(followingIn(ctx, t, index), index, fields)
}

// following looks among the entries that begin with all but the last of some fields. It returns the lowest field at
// the place of the last that is not below it, or nil.
type following func(fields [][]byte) ([]byte, error)

func twinsBy(next following, index *layout.Index, fields [][]byte) ([][][]byte, error) {
	starts := [][][]byte{fields}
	for i, field := range fields {
		order, differs := TextOrder(index.Fields[i])
		if !differs || field == nil {
			continue
		}
		plain := textField(order.Plain(textIn(field)))
		var found [][][]byte
		for _, start := range starts {
			with := func(field []byte) [][]byte { return slices.Concat(start[:i], [][]byte{field}, start[i+1:]) }
			spellings, err := order.Spellings(textIn(field), func(from string) (string, bool, error) {
				stored, err := next(with(textField(from))[:i+1])
				return textIn(stored), stored != nil, err
			})
			if err != nil {
				return nil, err
			}
			found = append(found, with(plain))
			for _, spelling := range spellings {
				if other := textField(spelling); index.Order[i].Compare(other, plain) != 0 {
					found = append(found, with(other))
				}
			}
		}
		starts = found
	}
	return starts, nil
}

// CompareStart orders a key and the leading fields of another, by as many fields as that has.
func CompareStart(index *layout.Index, key tuple.Tuple, fields [][]byte) (order int) {
	for i := 0; i < len(fields) && order == 0; i++ {
		order = index.Order[i].Compare(key.Field(i), fields[i])
	}
	return order
}

func followingIn(ctx context.Context, t tree.Tree, index *layout.Index) following {
	return func(fields [][]byte) ([]byte, error) {
		last := len(fields) - 1
		cursor, err := t.Seek(ctx, func(key []byte) (bool, error) { return CompareStart(index, key, fields) >= 0, nil })
		if err != nil || !cursor.Valid() || CompareStart(index, cursor.Key(), fields[:last]) != 0 {
			return nil, err
		}
		return tuple.Tuple(cursor.Key()).Field(last), ctx.Err()
	}
}

func (w *Writer) followingNow(ctx context.Context) following {
	return func(fields [][]byte) ([]byte, error) {
		if tuple.Size(fields) > tuple.MaxSize {
			return nil, nil
		}
		last := len(fields) - 1
		found, err := w.Following(ctx, tuple.Append(nil, fields...), last)
		if len(found) == 0 || err != nil {
			return nil, err
		}
		return slices.MinFunc(found, w.index.Order[last].Compare), ctx.Err()
	}
}
