package bundle

import (
	"cmp"
	"context"
	"encoding/binary"
	"runtime"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

const (
	// recordBytes bounds a bundle that holds a whole commit, and recordSize its uncompressed chunks.
	recordBytes = 256 << 10
	recordSize  = 4 << 20
	// A hop passes on a part only once it has all of it. A part ends at partBytes, or at partSize uncompressed.
	partBytes = 64 << 10
	partSize  = 1 << 20
	// The first tasks make parts of firstPartBytes, so that a short shipment is quick over many hops, and an upstream
	// that begins to send to all its followers can soon stop.
	firstPartBytes = partBytes / 4
	// A task has enough ordinary chunks for a few parts. The first tasks are smaller, so that an update of a few
	// hundred scattered rows keeps all the packers busy.
	itemsPerShipmentTask = 128
	itemsPerFirstTask    = 32
	firstTasks           = 2 * maxPackers
	maxPackers           = 8
)

// Pack returns the whole stream as one bundle, or false if it is too long for one.
func (c Commit) Pack(ctx context.Context) (bundle []byte, fits bool, err error) {
	stream, err := c.Begin(ctx)
	if err != nil {
		return nil, false, err
	}
	bundle, fits = stream.Join(recordBytes)
	return bundle, fits, nil
}

// PackParts cuts the stream into bundles, and calls emit with each from several goroutines. emit must not keep it.
func (c Commit) PackParts(ctx context.Context, emit func(part []byte) error) error {
	return c.PackOn(ctx, &Stream{}, emit)
}

// PackOn is PackParts for a stream that Begin has found to be long. It does not pack again what that has packed.
func (c Commit) PackOn(ctx context.Context, begun *Stream, emit func(part []byte) error) error {
	for _, part := range begun.Parts {
		if err := emit(part); err != nil {
			return err
		}
	}
	done := make(map[chunk.Addr]bool, len(begun.Contents.Chunks))
	for _, packed := range begun.Contents.Chunks {
		done[packed.Addr] = true
	}
	c.asRecords = true
	return c.pack(ctx, done, func(part *packer) error { return emit(part.bundle) })
}

// pack divides the chunks that are not done into tasks, numbered in order, and packs them in parallel. It does the last
// task itself, so a small commit needs no other goroutine.
func (c Commit) pack(ctx context.Context, done map[chunk.Addr]bool, emit func(*packer) error) error {
	packers, packing := errgroup.WithContext(ctx)
	packers.SetLimit(min(runtime.GOMAXPROCS(0), maxPackers))
	var next task
	for it, err := range c.walk(packing) {
		if err = cmp.Or(err, packing.Err()); err != nil {
			return cmp.Or(packers.Wait(), err)
		}
		if done[it.Addr] {
			continue
		}
		next.items, next.size = append(next.items, it), next.size+len(it.Data)+len(it.base.Data)
		if c.isFull(next) {
			full := next
			packers.Go(func() error { return c.packTask(packing, full, emit) })
			next = task{number: full.number + 1}
		}
	}
	err := c.packTask(packing, next, emit)
	return cmp.Or(packers.Wait(), err)
}

// task is a run of items that one goroutine packs.
type task struct {
	number int
	items  []item
	// size counts the bytes that the walk has read for them.
	size int
}

func (c Commit) isFirst(t task) bool { return !c.asRecords && t.number < firstTasks }

func (c Commit) isFull(t task) bool {
	return len(t.items) == itemsPerShipmentTask || c.isFirst(t) && len(t.items) == itemsPerFirstTask ||
		t.size >= partSize
}

func (c Commit) packTask(ctx context.Context, t task, emit func(*packer) error) error {
	limit := partBytes
	if c.isFirst(t) {
		limit = firstPartBytes
	}
	return c.packItems(ctx, t.items, limit, partSize, func(part *packer) error {
		part.task = t.number
		return emit(part)
	})
}

// packItems calls emit with each bundle, which ends at maxBytes, or at maxSize uncompressed. emit must not keep it.
func (c Commit) packItems(ctx context.Context, items []item, maxBytes, maxSize int, emit func(*packer) error) error {
	const usualItemBytes = 512
	p := packer{Commit: c, bundle: make([]byte, 0, min(len(items)*usualItemBytes, 2*partBytes))}
	for i, it := range items {
		if err := p.add(ctx, it); err != nil {
			return err
		}
		if len(p.bundle) >= maxBytes || p.size >= maxSize || i == len(items)-1 {
			if err := emit(&p); err != nil {
				return err
			}
			p = packer{Commit: c, bundle: p.bundle[:0]}
		}
	}
	return nil
}

// packer makes one bundle.
type packer struct {
	Commit
	bundle []byte
	// size is the uncompressed bytes of the bundle's chunks, and bases the bytes of the bases of its deltas.
	size, bases int
	// contents are the items so far. A whole chunk has its Data only if that was read.
	contents Contents
	task     int
}

func (p *packer) add(ctx context.Context, it item) error {
	if err := p.readBase(ctx, &it); err != nil {
		return err
	}
	edit, err := p.diff(ctx, &it)
	if err != nil {
		return err
	}
	// A delta that is under a quarter of the chunk is taken without comparing it with the compressed chunk.
	deltaSize := chunk.AddrSize + len(edit)
	if edit != nil && 4*deltaSize < len(it.Data) {
		return p.addDelta(it, edit)
	}
	packed, err := p.Fresh.GetPacked(it.Addr)
	if err != nil {
		return err
	}
	if edit != nil && deltaSize < len(packed) {
		return p.addDelta(it, edit)
	}
	p.keep(it.Chunk, packed, chunk.Edit{})
	size, err := s2.DecodedLen(packed)
	p.size += max(size, itemOverhead)
	if !p.asRecords {
		p.bundle = codec.AppendBytes(append(begun(p.bundle), whole), packed)
		return err
	}
	p.bundle = binary.AppendUvarint(append(begun(p.bundle), record), uint64(len(packed)+chunk.ChecksumSize))
	p.bundle = binary.LittleEndian.AppendUint32(append(p.bundle, packed...), packed.Checksum(it.Addr))
	return err
}

// diff returns the item as a delta. It returns nil if the item has no base, or the bundle has no room for another base.
func (p *packer) diff(ctx context.Context, it *item) (_ chunk.Delta, err error) {
	if it.base.Data == nil || p.bases+len(it.base.Data) > maxBases {
		return nil, nil
	}
	if it.Data == nil {
		if it.Data, err = p.Fresh.Get(ctx, it.Addr); err != nil {
			return nil, err
		}
	}
	return chunk.Diff(it.base.Data, it.Data), nil
}

func (p *packer) addDelta(it item, block chunk.Delta) error {
	p.bundle = codec.AppendBytes(append(append(begun(p.bundle), delta), it.base.Addr[:]...), block)
	p.size, p.bases = p.size+max(len(it.Data), itemOverhead), p.bases+len(it.base.Data)
	if p.asRecords {
		return nil
	}
	edit, err := chunk.NewEdit(p.Format, it.base, it.Data, block)
	p.keep(it.Chunk, nil, edit)
	return err
}

func (p *packer) keep(c chunk.Chunk, packed chunk.Packed, edit chunk.Edit) {
	if p.asRecords {
		return
	}
	p.contents.Chunks = append(p.contents.Chunks, c)
	p.contents.Packed = append(p.contents.Packed, packed)
	p.contents.Edits = append(p.contents.Edits, edit)
}
