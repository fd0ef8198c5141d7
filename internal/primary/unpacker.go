package primary

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/machine"
)

const (
	// unpackQueue bounds the chained writes that wait to be unpacked ahead. The state machine unpacks any others.
	unpackQueue = 256
	// recentBytes is the size of each of the two generations of a recentChunks.
	recentBytes = 2 << 20
)

// unpackAhead unpacks a chained write while it waits for the disk. That is half the work of applying it. One task calls
// this for all writes, in the order in which they came.
func (ps *preparedWrites) unpackAhead(ctx context.Context, p *preparedWrite) {
	p.unpacking.Do(func() {
		view := ps.store.View()
		defer view.Release()
		old := chunk.Either(&ps.recent, view)
		contents, ok := p.rehearsal().Finish(ctx, old)
		if !ok {
			var err error
			if contents, err = bundle.Unpack(ctx, ps.format, old, p.Bundle); err != nil {
				return
			}
		}
		p.ahead = &contents
		ps.recent.add(contents.Chunks)
	})
}

// queueToUnpack also has another core rehearse a write that must wait for others.
func (ps *preparedWrites) queueToUnpack(p *preparedWrite) {
	waits := len(ps.toUnpack) > 0 && len(ps.toUnpack) < cap(ps.toUnpack)
	p.rehearsal = sync.OnceValue(func() bundle.Rehearsal {
		if !waits {
			return bundle.Rehearsal{}
		}
		view, move := ps.store.View(), p.Updates[0]
		defer view.Release()
		ref := reflog.Ref{Database: p.Database, Name: move.Name}
		return bundle.Rehearse(ps.tasks.life, ps.format, view, p.Bundle, ref, move.Expect.Target)
	})
	select {
	case ps.toUnpack <- p:
	default:
	}
	if waits {
		ps.tasks.spawn(func(context.Context) { p.rehearsal() })
	}
}

// forMachine waits for an unpacking that has begun. p may be nil.
func (p *preparedWrite) forMachine() machine.Prepared {
	switch {
	case p == nil:
		return machine.Prepared{}
	case !p.Chained:
		return machine.Prepared{Write: p.Write, Contents: &p.contents}
	}
	p.unpacking.Do(func() {})
	return machine.Prepared{Write: p.Write, Contents: p.ahead}
}

// recentChunks has the bases that the next writes of a chain need, and that the store does not have yet.
type recentChunks struct {
	newer, older map[chunk.Addr][]byte
	newerBytes   int
}

func (r *recentChunks) add(chunks []chunk.Chunk) {
	if r.newer == nil || r.newerBytes > recentBytes {
		r.older, r.newer, r.newerBytes = r.newer, make(map[chunk.Addr][]byte, len(r.newer)), 0
	}
	for _, c := range chunks {
		r.newer[c.Addr] = c.Data
		r.newerBytes += len(c.Data)
	}
}

func (r *recentChunks) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	if data, ok := r.newer[addr]; ok {
		return data, nil
	}
	if data, ok := r.older[addr]; ok {
		return data, nil
	}
	return nil, chunk.Missing(addr)
}
