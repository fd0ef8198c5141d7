package edits

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Where no seek leads to the twins of a key, all entries are read. See journal/bugs/unique-text-takes-twins.md.

// reading is the declared fields of a key, with their blobs read.
type reading struct {
	// value is the same for keys that SQL calls equal, and place for those that the stored order does.
	value, place []byte
	// start is the beginning of value without its lengths, and so is alike for values that begin alike.
	start []byte
}

func (w *Writer) read(ctx context.Context, key tuple.Tuple) (reading, error) {
	return read(ctx, w.storage, w.index, key)
}

func read(ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple) (r reading, _ error) {
	if len(key) == 0 {
		return r, nil
	}
	for i, part := range index.Fields[:identifying(index)] {
		field, err := part.Inline(ctx, storage, key.Field(i))
		if err != nil {
			return r, err
		}
		r.place = index.Order[i].AppendSortKey(r.place, field)
		if field == nil || !scalar.IsLenient(part.Compared) && !scalar.IsLenient(part.Codec.Type) {
			known := len(r.value)
			r.value = index.Order[i].AppendSortKey(r.value, field)
			r.extendStart(r.value[known:])
			continue
		}
		text, err := part.Codec.Content(ctx, storage, field)
		if err != nil {
			return r, err
		}
		weights := textorder.Of(scalar.TextCollation(part.Compared)).AppendKey(nil, string(text))
		r.value = append(binary.AppendUvarint(r.value, uint64(len(weights))+1), weights...) // NULL has the 0
		r.extendStart(weights)
	}
	return r, ctx.Err()
}

// maxStartBytes leaves room for a Digest in the edge of a range.
const maxStartBytes = 112

func (r *reading) extendStart(more []byte) {
	r.start = append(r.start, more[:min(len(more), maxStartBytes-len(r.start))]...)
}

// Digest is the same for the keys of a unique index that SQL calls equal, and for no others.
type Digest [16]byte

// DigestOf reads the blobs of a key.
func DigestOf(ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple) (Digest, error) {
	r, err := read(ctx, storage, index, key)
	return r.digest(), err
}

// OrderedDigestOf puts the start of the value before its Digest. So the range between two of them has only values that lie
// between those, or begin like one of them.
func OrderedDigestOf(ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple) ([]byte, error) {
	r, err := read(ctx, storage, index, key)
	digest := r.digest()
	return append(r.start, digest[:]...), err
}

func (r *reading) digest() Digest { return xxh3.Hash128(r.value).Bytes() }

// Inlined gives the declared fields of a stored key as a writer has them. It is nil if they are too long for a key.
func Inlined(ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple) (_ tuple.Tuple, err error) {
	fields := leadingFields(key, identifying(index))
	for i := 0; i < len(fields) && err == nil; i++ {
		fields[i], err = index.Fields[i].Inline(ctx, storage, fields[i])
	}
	if err != nil || tuple.Size(fields) > tuple.MaxSize {
		return nil, err
	}
	return tuple.Append(nil, fields...), nil
}

// AreEqual reports whether SQL calls the declared fields of two keys equal.
func (w *Writer) AreEqual(ctx context.Context, a, b tuple.Tuple) (bool, error) {
	if count := identifying(w.index); !w.index.HasLargeField && !w.index.ScattersEquals && !w.index.ConflatesUnequals {
		return w.index.Order[:count].Compare(Plain(w.index, count, a), Plain(w.index, count, b)) == 0, nil
	}
	left, leftErr := w.read(ctx, a)
	right, rightErr := w.read(ctx, b)
	return bytes.Equal(left.value, right.value), cmp.Or(leftErr, rightErr)
}

// valuesSeen spares a Writer most scans after its first. It never forgets a value, and so can only rule twins out.
type valuesSeen struct {
	seed maphash.Seed
	// places has the hash of a place, or severalPlaces, for the hash of each value. It is nil if it would lack some.
	places map[uint64]uint64
}

const severalPlaces, maxValuesSeen = 0, 1 << 22

func (s *valuesSeen) hash(of []byte) uint64 { return maphash.Bytes(s.seed, of) | 1 }

func (s *valuesSeen) add(r reading) {
	if s.places == nil || len(s.places) == maxValuesSeen {
		s.places = nil
		return
	}
	value, place := s.hash(r.value), s.hash(r.place)
	if other, found := s.places[value]; found && other != place {
		place = severalPlaces
	}
	s.places[value] = place
}

func (s *valuesSeen) rulesOutTwins(key, leaving reading) bool {
	if s.places == nil {
		return false
	}
	place, found := s.places[s.hash(key.value)]
	return !found || place == s.hash(key.place) || place == s.hash(leaving.place)
}

// scanForTwin is FindTwin without the help of the stored order.
func (w *Writer) scanForTwin(ctx context.Context, key, leaving tuple.Tuple) (twin layout.Row, _ error) {
	isCutAnywhere := func(f layout.KeyField) bool { return f.Prefix > 0 && scalar.IsLenient(f.Compared) }
	if slices.ContainsFunc(w.index.Fields, isCutAnywhere) {
		return twin, hook.Unsupported("unique key %s cannot find duplicates by both a prefix and this TEXT or expression; "+
			"make it again without the prefix", w.index.Name)
	}
	wanted, wantedErr := w.read(ctx, key)
	passed, passedErr := w.read(ctx, leaving)
	if err := cmp.Or(wantedErr, passedErr); err != nil || w.seen.rulesOutTwins(wanted, passed) {
		return twin, err
	}
	seen := valuesSeen{maphash.MakeSeed(), map[uint64]uint64{}}
	err := w.readAll(ctx, func(entry layout.Row, r reading) {
		seen.add(r)
		if bytes.Equal(r.value, wanted.value) && !bytes.Equal(r.place, wanted.place) && !bytes.Equal(r.place, passed.place) {
			twin = layout.Row{Key: slices.Clone(entry.Key), Value: slices.Clone(entry.Value)}
		}
	})
	if err == nil {
		w.seen = seen
	}
	return twin, err
}

// readAll visits the entries as they are now, in no order. Each is valid only during its visit.
func (w *Writer) readAll(ctx context.Context, visit func(layout.Row, reading)) error {
	if err := w.sortAll(ctx); err != nil {
		return err
	}
	err := w.base.each(ctx, nil, nil, func(_ []byte, edit tree.Edit) error {
		r, err := w.read(ctx, edit.Key)
		if err == nil && !edit.Delete {
			visit(rowAfter(edit), r)
		}
		return err
	})
	if err != nil {
		return err
	}
	t, err := w.base.Tree(ctx, w.storage, w.index)
	if err != nil {
		return err
	}
	cursor, err := t.First(ctx)
	for ; err == nil && cursor.Valid(); err = cursor.Next(ctx) {
		r, err := w.read(ctx, cursor.Key())
		if err != nil {
			return err
		}
		if _, isEdited, err := w.base.find(r.place); err != nil {
			return err
		} else if !isEdited {
			visit(layout.Row{Key: cursor.Key(), Value: cursor.Value()}, r)
		}
	}
	return err
}
