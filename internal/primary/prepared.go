package primary

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

// preparedWrite is a write that this voter could apply: its bundle is unpacked, and all else that it needs is leased.
// The bundle's chunks enter the store only when the write is applied, so nothing can come to rest on an entry that
// Raft later takes back. A chained write is prepared before its bundle is unpacked.
type preparedWrite struct {
	*command.Write
	contents bundle.Contents
	leases   []*store.Lease
	users    int
	// ahead may have the contents of a chained write, once unpacking is done.
	unpacking sync.Once
	ahead     *bundle.Contents
	// rehearsal is set before the write is queued to be unpacked.
	rehearsal func() bundle.Rehearsal
}

func (p *preparedWrite) releaseLeases() {
	for _, lease := range p.leases {
		lease.Release()
	}
}

// preparedWrites shares one prepared write among the writer, the link and the core, so a bundle is unpacked once,
// outside the core's lock.
type preparedWrites struct {
	tasks    *tasks
	store    *store.Store
	format   chunk.Format
	toUnpack chan *preparedWrite
	// recent is used only by unpackAhead.
	recent recentChunks

	mu   sync.Mutex
	byID map[consensus.ID]*preparedWrite
}

// leaseBatch is the most roots that the store leases without going to disk.
const leaseBatch = 4096

// prepare decodes a write and leases what it needs. It fails with a *chunk.MissingError if any of that is absent.
// Only the voter that packed the write knows its contents.
func (ps *preparedWrites) prepare(
	ctx context.Context, data []byte, known *bundle.Contents,
) (p *preparedWrite, err error) {
	p = &preparedWrite{}
	if p.Write, err = command.DecodeWrite(data); err != nil {
		return nil, err
	}
	needs := p.External
	if p.Chained && known != nil {
		p.unpacking.Do(func() { p.ahead = known })
	} else if !p.Chained {
		if known != nil {
			p.contents = *known
		} else if p.contents, err = ps.unpack(ctx, p.Write); err != nil {
			return nil, err
		}
		if needs, err = p.needs(ps.format); err != nil {
			return nil, err
		}
	}
	stage := ps.store.NewStage()
	defer stage.Close()
	for batch := range slices.Chunk(needs, leaseBatch) {
		lease, err := stage.Admit(ctx, batch)
		if err != nil {
			p.releaseLeases()
			return nil, err
		}
		p.leases = append(p.leases, lease)
	}
	return p, nil
}

// needs lists the chunks that the write refers to and does not carry. Having a chunk means having all under it, so the
// base of a delta is listed in place of the children that the new chunk shares with it.
func (p *preparedWrite) needs(format chunk.Format) (needs []chunk.Addr, err error) {
	needs = p.Targets()
	carried := make(map[chunk.Addr]bool, len(p.contents.Chunks))
	for i, c := range p.contents.Chunks {
		carried[c.Addr] = true
		if edit := p.contents.Edits[i]; edit.Base.IsZero() {
			if needs, err = format.Children(needs, c.Data); err != nil {
				return nil, fmt.Errorf("chunk %s: %w", c.Addr, err)
			}
		} else if !edit.IsLeaf {
			needs = append(append(needs, edit.Base), edit.Unshared...)
		}
	}
	return append(slices.DeleteFunc(needs, func(addr chunk.Addr) bool { return carried[addr] }), p.OldTargets()...), nil
}

func (ps *preparedWrites) unpack(ctx context.Context, w *command.Write) (bundle.Contents, error) {
	view := ps.store.View()
	defer view.Release()
	return bundle.Unpack(ctx, ps.format, view, w.Bundle)
}

// secure implements consensus.Host.Secure.
func (ps *preparedWrites) secure(ctx context.Context, c consensus.Command) (release func(), ok bool) {
	if !command.IsWrite(c.Data) {
		_, err := command.DecodeOrder(c.Data)
		return nil, err == nil
	}
	if !command.IsIntact(c.Data) { // the write that is prepared may have come as another copy
		return nil, false
	}
	if release := ps.share(c.ID, nil); release != nil {
		return release, true
	}
	p, err := ps.prepare(ctx, c.Data, nil)
	if err != nil {
		return nil, false
	}
	return ps.share(c.ID, p), true
}

// share keeps a command's prepared write until release is called. If the command has none yet, fresh becomes it; if
// fresh is nil too, so is release.
func (ps *preparedWrites) share(id consensus.ID, fresh *preparedWrite) (release func()) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.byID[id]
	switch {
	case p == nil && fresh == nil:
		return nil
	case p == nil:
		p, ps.byID[id] = fresh, fresh
		if p.Chained && p.ahead == nil && !bundle.IsWorthOpening(p.Bundle) {
			ps.queueToUnpack(p)
		}
	case fresh != nil:
		fresh.releaseLeases()
	}
	p.users++
	return func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		if p.users--; p.users == 0 {
			delete(ps.byID, id)
			p.releaseLeases()
		}
	}
}

func (ps *preparedWrites) find(id consensus.ID) *preparedWrite {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.byID[id]
}

// count is that of the writes which the voter knows to be under way.
func (ps *preparedWrites) count() int {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return len(ps.byID)
}

func (ps *preparedWrites) isEmpty() bool { return ps.count() == 0 }
