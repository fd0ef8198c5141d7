package cargo

import (
	"context"
	"runtime"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/codec"
)

const (
	// Later entries wait behind a record while it crosses a link, and while it is unpacked. These keep that to
	// about 20 ms at 100 Mbit/s, and 10 ms.
	recordBytes = 256 << 10
	recordSize  = 4 << 20
	// A hop passes on a part only once it has all of it. A part ends at partBytes, or at partSize uncompressed.
	partBytes = 64 << 10
	partSize  = 1 << 20
	// The first tasks make parts of firstPartBytes, so that a short shipment is quick over many hops, and an upstream that
	// begins to send to all its followers can soon stop.
	firstPartBytes = partBytes / 4
	// itemsPerTask is enough for a few parts of ordinary chunks.
	itemsPerTask = 128
	maxPackers   = 8
)

// Pack returns the whole stream as the cargo of a record, or false if it is too long for one.
func (c Commit) Pack(ctx context.Context) (cargo []byte, fits bool, err error) {
	p := packer{Commit: c, cargo: make([]byte, 0, 2048)}
	for it, err := range c.walk(ctx) {
		if err == nil {
			err = p.add(ctx, it)
		}
		if err != nil || len(p.cargo) > recordBytes || p.size > recordSize {
			return nil, false, err
		}
	}
	return p.cargo, true, nil
}

// PackParts cuts the stream into cargoes, and calls emit with each from several goroutines. emit must not keep it.
func (c Commit) PackParts(ctx context.Context, emit func(part []byte) error) error {
	packers, ctx := errgroup.WithContext(ctx)
	packers.SetLimit(min(runtime.GOMAXPROCS(0), maxPackers))
	var task []item
	var size, tasks int
	start := func() {
		items, limit := task, partBytes
		if tasks++; tasks <= maxPackers {
			limit = firstPartBytes
		}
		packers.Go(func() error { return c.packItems(ctx, items, limit, emit) })
		task, size = nil, 0
	}
	for it, err := range c.walk(ctx) {
		if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			packers.Go(func() error { return err })
			return packers.Wait()
		}
		task, size = append(task, it), size+len(it.Data)+len(it.base.Data)
		if len(task) == itemsPerTask || size >= partSize {
			start()
		}
	}
	start()
	return packers.Wait()
}

func (c Commit) packItems(ctx context.Context, items []item, limit int, emit func([]byte) error) error {
	p := packer{Commit: c, cargo: make([]byte, 0, partBytes+partBytes/2)}
	for i, it := range items {
		if err := p.add(ctx, it); err != nil {
			return err
		}
		if len(p.cargo) >= limit || p.size >= partSize || i == len(items)-1 {
			if err := emit(p.cargo); err != nil {
				return err
			}
			p = packer{Commit: c, cargo: p.cargo[:0]}
		}
	}
	return nil
}

// packer makes one cargo.
type packer struct {
	Commit
	cargo []byte
	// size and bases are the uncompressed bytes of its chunks, and of what they lean on.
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
	// A delta that saves most of the chunk needs no comparing.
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
	p.cargo, p.size = codec.AppendBytes(append(begun(p.cargo), whole), packed), p.size+max(size, itemOverhead)
	return err
}

// diff returns nil if the item has no base that this cargo could lean on.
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
	p.cargo = codec.AppendBytes(append(append(begun(p.cargo), delta), it.base.Addr[:]...), edit)
	p.size, p.bases = p.size+max(len(it.Data), itemOverhead), p.bases+len(it.base.Data)
}
