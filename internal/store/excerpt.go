package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// Excerpt is one batch of an export: some records in the packs of a view. It is valid as long as that view.
type Excerpt struct {
	view    *View
	records []excerptRecord
	deltas  int
	// outline says where the bytes of the latest Read came from, in a few bytes for each run of neighbouring records:
	//
	//	outline  (length pack offset | length 0 bytes)...
	outline []byte
	size    int
}

// excerptRecord has no pack if the chunk is to be encoded afresh: as made says, or else whole.
type excerptRecord struct {
	index.Entry
	// made may have a base and no block yet.
	made pack.Record
}

// encode completes made.
func (r *excerptRecord) encode(ctx context.Context, v *View) (err error) {
	if r.made.Block == nil && r.made.IsDelta() {
		if data, err := v.Get(ctx, r.Addr); err == nil {
			r.made.Block = v.diff(r.made.Base, data)
		}
	}
	if r.made.Block == nil {
		r.made.Base = chunk.Addr{}
		r.made.Block, err = v.GetPacked(ctx, r.Addr)
	}
	return err
}

// IsHistory reports whether many of the records are deltas. Those repeat each other, so such a batch compresses well.
func (e *Excerpt) IsHistory() bool { return 8*e.deltas > len(e.records) }

// Read appends the batch to dst. A damaged chunk is repaired, and goes whole.
func (e *Excerpt) Read(ctx context.Context, dst []byte) ([]byte, error) {
	for {
		batch, damaged, err := e.read(ctx, dst)
		if err != nil || !damaged {
			return batch, err
		}
	}
}

// read is one try of Read. It takes the pack from each entry that it finds damaged.
func (e *Excerpt) read(ctx context.Context, dst []byte) (_ []byte, damaged bool, _ error) {
	slices.SortFunc(e.records, func(a, b excerptRecord) int {
		return cmp.Compare(uint64(a.Pack)<<32|uint64(a.Offset), uint64(b.Pack)<<32|uint64(b.Offset))
	})
	places := make([]pack.Location, len(e.records))
	var afresh []byte
	stored := e.records
	for i, entry := range e.records {
		places[i] = entry.Location
		if entry.Pack == 0 {
			if err := entry.encode(ctx, e.view); err != nil {
				return nil, false, err
			}
			before := len(afresh)
			afresh, stored = pack.Encode(afresh, entry.Addr, entry.made), stored[1:]
			places[i] = pack.Location{Length: uint32(len(afresh) - before), IsDelta: entry.made.IsDelta()}
		}
	}
	start := len(dst)
	dst = append(pack.AppendTable(dst, places), afresh...)
	e.outline = appendLiteral(e.outline[:0], dst[start:])
	for len(stored) > 0 {
		first, count, length := stored[0], 1, stored[0].Length
		for count < len(stored) && stored[count].Pack == first.Pack && stored[count].Offset == first.Offset+length {
			length += stored[count].Length
			count++
		}
		dst = slices.Grow(dst, int(length))[:len(dst)+int(length)]
		damaged = !e.readNeighbours(stored[:count], dst[len(dst)-int(length):]) || damaged
		for _, number := range [...]uint32{length, first.Pack, first.Offset} {
			e.outline = binary.AppendUvarint(e.outline, uint64(number))
		}
		stored = stored[count:]
	}
	e.size = len(dst) - start
	return dst, damaged, nil
}

// readNeighbours fills into with records that lie end to end, and reports whether all are sound.
func (e *Excerpt) readNeighbours(entries []excerptRecord, into []byte) (sound bool) {
	p := e.view.state.saved.pack(entries[0].Pack)
	isRead := p != nil && p.File.Fill(into, int64(entries[0].Offset)) == nil
	sound = true
	for i, entry := range entries {
		if !isRead || !pack.IsSound(entry.Addr, entry.Location, into[:entry.Length]) {
			entries[i].Location, sound = pack.Location{}, false
		}
		into = into[entry.Length:]
	}
	return sound
}

func appendLiteral(outline, bytes []byte) []byte {
	return append(append(binary.AppendUvarint(outline, uint64(len(bytes))), 0), bytes...)
}
