package chunk

import (
	"errors"

	"github.com/klauspost/compress/s2"
)

// Delta is a chunk as an S2 block that has another chunk, its base, as the dictionary.
type Delta []byte

// Edit says how a chunk was made from another. The zero Edit says nothing.
type Edit struct {
	Base  Chunk
	Delta Delta
}

// Diff returns data as a delta, or nil if base is too short to be one.
func Diff(base, data []byte) Delta { return NewDiffer(base).Diff(data) }

// Differ makes deltas on one base, which it indexes only once.
type Differ struct{ dictionary *s2.Dict }

// NewDiffer may keep base.
func NewDiffer(base []byte) Differ { return Differ{s2.MakeDict(base, nil)} }

// Diff returns data as a delta, or nil if the base is too short to be one.
func (d Differ) Diff(data []byte) Delta {
	if d.dictionary == nil {
		return nil
	}
	return d.dictionary.Encode(nil, data)
}

// Unpack is Packed.Unpack for a delta. It copies base unless that has 16 bytes of room to spare.
func (d Delta) Unpack(buf, base []byte) ([]byte, error) {
	dictionary := s2.MakeDict(base, nil)
	if dictionary == nil {
		return nil, errors.New("unpack chunk: its base is too short to be one")
	}
	return decode(dictionary.Decode, buf, d)
}
