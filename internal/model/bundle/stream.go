package bundle

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A stream is short if it has at most ShortBytes, and shortSize when unpacked. A node handles a short one in memory.
const (
	ShortBytes = 2 << 20
	shortSize  = 32 << 20
)

var errLong = errors.New("the stream is not short")

// Stream is all of a short stream, or the beginning of a long one.
type Stream struct {
	IsShort bool
	// Parts are bundles, with the top of the commit in the first.
	Parts [][]byte
	// Contents are what unpacking Parts would give.
	Contents Contents
	// Bytes is the length of Parts, and Size that of their chunks when unpacked.
	Bytes, Size int
	bases       int
}

// Begin packs the stream for as long as it is short. To go on with a long one, call PackOn.
func (c Commit) Begin(ctx context.Context) (*Stream, error) {
	var mu sync.Mutex
	var packed []packer
	s := &Stream{}
	err := c.pack(ctx, nil, func(part *packer) (err error) {
		for i, unread := range part.contents.Chunks {
			if unread.Data == nil {
				if part.contents.Chunks[i].Data, err = c.Fresh.Get(ctx, unread.Addr); err != nil {
					return err
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		packed = append(packed, *part)
		packed[len(packed)-1].bundle = slices.Clone(part.bundle)
		s.Bytes, s.Size, s.bases = s.Bytes+len(part.bundle), s.Size+part.size, s.bases+part.bases
		if s.Bytes > ShortBytes || s.Size > shortSize {
			return errLong
		}
		return nil
	})
	if err != nil && !errors.Is(err, errLong) {
		return nil, err
	}
	s.IsShort = err == nil
	slices.SortStableFunc(packed, func(a, b packer) int { return a.task - b.task })
	for _, part := range packed {
		s.Parts = append(s.Parts, part.bundle)
		s.Contents.join(part.contents)
	}
	return s, nil
}

// Join returns the stream as one bundle, or false if that would be longer than limit, or slow to unpack.
func (s *Stream) Join(limit int) (bundle []byte, fits bool) {
	if !s.IsShort || s.Bytes > limit || s.Size > recordSize || s.bases > maxBases {
		return nil, false
	}
	for _, part := range s.Parts {
		bundle = append(begun(bundle), part[1:]...) // without the version
	}
	return bundle, true
}

// UnpackParts is Unpack for the bundles of a short stream, on several cores. It returns nothing with an error.
func UnpackParts(ctx context.Context, format chunk.Format, old chunk.Getter, parts [][]byte) (all Contents, _ error) {
	each := make([]Contents, len(parts))
	err := parallel.EachInBulk(len(parts), func(i int) (err error) {
		each[i], err = Unpack(ctx, format, old, parts[i])
		return err
	})
	if err != nil {
		return Contents{}, err
	}
	for _, contents := range each {
		all.join(contents)
	}
	return all, nil
}

// join leaves out RecordAt, which has a meaning only within one bundle.
func (c *Contents) join(more Contents) {
	c.Chunks = append(c.Chunks, more.Chunks...)
	c.Packed = append(c.Packed, more.Packed...)
	c.Edits = append(c.Edits, more.Edits...)
	c.Shipments = append(c.Shipments, more.Shipments...)
}
