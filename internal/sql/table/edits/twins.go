package edits

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Twins are keys that their columns' collations find equal, such as 'a' and 'a ', or 'ß' and 'ss', while a tree tells
// them apart, as Dolt's does. A unique index may take only one.

// TextOrder returns SQL's order of a field, if that differs from the stored one.
func TextOrder(field layout.KeyField) (_ textorder.Order, differs bool) {
	if !scalar.OrdersUnlikeKeys(field.Compared) {
		return textorder.Order{}, false
	}
	return textorder.Of(field.Compared.(sql.StringType).Collation()), true
}

// MayHaveTwins reports whether SQL orders the declared columns of an index otherwise than its entries are stored.
func MayHaveTwins(index *layout.Index) bool {
	return index.ScattersEquals || slices.ContainsFunc(index.Fields[:len(index.Declared)], func(field layout.KeyField) bool {
		return scalar.OrdersUnlikeKeys(field.Compared)
	})
}

// textIn is for a field that is inline.
func textIn(part layout.KeyField, field []byte) string {
	if part.Codec.Encoding.IsAdaptive() {
		return string(field[min(len(field), 1):])
	}
	return string(field[:max(len(field)-1, 0)])
}

func textField(part layout.KeyField, text string) []byte {
	if part.Codec.Encoding.IsAdaptive() {
		return append([]byte{tuple.InlineMarker}, text...)
	}
	return append([]byte(text), 0)
}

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
		if !differs || field.Codec.Encoding.IsAddr() || key.Field(i) == nil {
			continue
		}
		text := textIn(field, key.Field(i))
		if plain := order.Plain(text); plain != text {
			if fields == nil {
				fields = leadingFields(key, count)
			}
			fields[i] = textField(field, plain)
		}
	}
	if fields == nil || tuple.Size(fields) > tuple.MaxSize {
		return key
	}
	return tuple.Append(nil, fields...)
}

// IsPlain holds for a key of a unique index that needs no change. Of two twins, at least one does.
func IsPlain(index *layout.Index, key tuple.Tuple) bool {
	return !index.ScattersEquals && bytes.Equal(Plain(index, identifying(index), key), key)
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
	if w.index.ScattersEquals || errors.Is(err, errLongTwin) {
		return w.scanForTwin(ctx, key, leaving)
	} else if err != nil {
		return layout.Row{}, err
	}
	identity := w.index.Order[:identifying(w.index)]
	for _, candidate := range candidates {
		if identity.Compare(candidate, key) == 0 || len(leaving) > 0 && identity.Compare(candidate, leaving) == 0 {
			continue
		}
		twin, err := w.Find(ctx, candidate)
		if err != nil {
			return layout.Row{}, err
		} else if !twin.Exists() {
			continue
		}
		if equal, err := w.AreEqual(ctx, twin.Key, key); equal || err != nil {
			return twin, err
		}
	}
	return layout.Row{}, nil
}

func (w *Writer) seeksTwins() bool { return w.refusesTwins && !w.index.ScattersEquals }

// errLongTwin ends a search that has met a text from a blob, and cannot make a key of it.
var errLongTwin = hook.Unsupported("a unique key has a text that may equal this one, and is too long to be compared")

// WithTwins lists keys, among which are the given one and all its twins that the index has and its order leads to.
func (w *Writer) WithTwins(ctx context.Context, key tuple.Tuple) ([]tuple.Tuple, error) {
	if !w.seeksTwins() {
		return []tuple.Tuple{key}, nil
	}
	if err := w.readyToSearch(ctx); err != nil {
		return nil, err
	}
	fields := leadingFields(key, identifying(w.index))
	var twins [][][]byte
	var err error
	// A pending twin that has the plain key is always listed. Where texts are cut, twins of the first fields count too.
	if w.index.HasLargeField || w.unplain != nil && (w.index.HasPrefix || w.unplain.mayHave(w.plainSortKey(key))) {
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
		} else if w.index.HasLargeField {
			return nil, errLongTwin
		}
	}
	return append(keys, key), err
}

// Twins takes the leading fields of a key, and lists others of as many fields, no two of them equal in the stored order.
// Among them are the plain ones, and the starts of all twins in the tree, which has no large field.
func Twins(ctx context.Context, t tree.Tree, index *layout.Index, fields [][]byte) ([][][]byte, error) {
	return twinsBy(followingIn(ctx, t, index), index, fields)
}

// following looks among the entries that begin with all but the last of some fields. It returns the lowest field at
// the place of the last that is not below it, or nil.
type following func(fields [][]byte) ([]byte, error)

func twinsBy(next following, index *layout.Index, fields [][]byte) ([][][]byte, error) {
	starts := [][][]byte{fields}
	for i, field := range fields {
		part := index.Fields[i]
		order, differs := TextOrder(part)
		if !differs || field == nil {
			continue
		}
		plain := textField(part, order.Plain(textIn(part, field)))
		var found [][][]byte
		for _, start := range starts {
			with := func(field []byte) [][]byte { return slices.Concat(start[:i], [][]byte{field}, start[i+1:]) }
			spellings, err := order.Spellings(textIn(part, field), func(from string) (string, bool, error) {
				stored, err := next(with(textField(part, from))[:i+1])
				return textIn(part, stored), stored != nil, err
			})
			if err != nil {
				return nil, err
			}
			found = append(found, with(plain))
			for _, spelling := range spellings {
				if other := textField(part, spelling); index.Order[i].Compare(other, plain) != 0 {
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
			if w.index.HasLargeField {
				return nil, errLongTwin
			}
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
