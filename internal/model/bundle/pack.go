package bundle

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

const (
	// recordBytes bounds the bundle that travels with an entry, and recordSize its uncompressed chunks. Later entries
	// wait behind it: about 20 ms while it crosses a link of 100 Mbit/s, and 10 ms while it is unpacked.
	recordBytes = 256 << 10
	recordSize  = 4 << 20
	// A hop passes on a part only once it has all of it. A part ends at partBytes, or at partSize uncompressed.
	partBytes = 64 << 10
	partSize  = 1 << 20
	// The first tasks make parts of firstPartBytes, so that a short shipment is quick over many hops, and an upstream
	// that begins to send to all its followers can soon stop.
	firstPartBytes = partBytes / 4
	// A task for a shipment has enough ordinary chunks for a few parts. A task for a record is smaller, so that an
	// update of a few hundred scattered rows keeps all the packers busy.
	itemsPerShipmentTask = 128
	itemsPerRecordTask   = 32
	maxPackers           = 8
)

var errTooLong = errors.New("the stream is too long for a record")

// Pack returns the whole stream as the bundle of a record, or false if it is too long for one.
func (c Commit) Pack(ctx context.Context) (bundle []byte, fits bool, err error) {
	var mu sync.Mutex
	var length, size, bases int
	byTask := map[int][]byte{}
	err = c.pack(ctx, itemsPerRecordTask, func(task int, part *packer) error {
		mu.Lock()
		defer mu.Unlock()
		length, size, bases = length+len(part.bundle), size+part.size, bases+part.bases
		if length > recordBytes || size > recordSize || bases > maxBases {
			return errTooLong
		}
		byTask[task] = append(byTask[task], part.bundle[1:]...) // without the version
		return nil
	})
	if errors.Is(err, errTooLong) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	for task := range len(byTask) {
		bundle = append(begun(bundle), byTask[task]...)
	}
	return bundle, true, nil
}

// PackParts cuts the stream into bundles, and calls emit with each from several goroutines. emit must not keep it.
func (c Commit) PackParts(ctx context.Context, emit func(part []byte) error) error {
	c.asRecords = true
	return c.pack(ctx, itemsPerShipmentTask, func(_ int, part *packer) error { return emit(part.bundle) })
}

// pack divides the stream into tasks, numbered in order, and packs them in parallel. It does the last task itself, so a
// small commit needs no other goroutine.
func (c Commit) pack(ctx context.Context, itemsPerTask int, emit func(task int, part *packer) error) error {
	packers, packing := errgroup.WithContext(ctx)
	packers.SetLimit(min(runtime.GOMAXPROCS(0), maxPackers))
	var next task
	for it, err := range c.walk(packing) {
		if err = cmp.Or(err, packing.Err()); err != nil {
			return cmp.Or(packers.Wait(), err)
		}
		next.items, next.size = append(next.items, it), next.size+len(it.Data)+len(it.base.Data)
		if len(next.items) == itemsPerTask || next.size >= partSize {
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

func (c Commit) packTask(ctx context.Context, t task, emit func(task int, part *packer) error) error {
	limit := partBytes
	if t.number < maxPackers {
		limit = firstPartBytes
	}
	return c.packItems(ctx, t.items, limit, partSize, func(part *packer) error { return emit(t.number, part) })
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
		p.addDelta(it, edit)
		return nil
	}
	packed, err := p.Fresh.GetPacked(it.Addr)
	if err != nil {
		return err
	}
	if edit != nil && deltaSize < len(packed) {
		p.addDelta(it, edit)
		return nil
	}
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

func (p *packer) addDelta(it item, edit chunk.Delta) {
	p.bundle = codec.AppendBytes(append(append(begun(p.bundle), delta), it.base.Addr[:]...), edit)
	p.size, p.bases = p.size+max(len(it.Data), itemOverhead), p.bases+len(it.base.Data)
}
