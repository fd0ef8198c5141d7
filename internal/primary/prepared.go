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

// preparedWrite is a write that this voter could apply: its bundle unpacks, and all else that it needs is leased.
// The bundle's chunks enter the store only when the write is applied, so nothing can come to rest on an entry that
// Raft later takes back. A chained write is prepared before its bundle is unpacked.
type preparedWrite struct {
	*command.Write
	shipments []bundle.Reference
	leases    []*store.Lease
	// unpacking is done once nobody will unpack the write ahead any more.
	unpacking sync.Once

	// preparedWrites.mu guards these, once the write is shared. contents is a cache, and may be nil.
	users    int
	contents *bundle.Contents
}

func (p *preparedWrite) releaseLeases() {
	for _, lease := range p.leases {
		lease.Release()
	}
}

// preparedWrites shares one prepared write among the writer, the link and the core, so a bundle is unpacked once,
// outside the core's lock.
type preparedWrites struct {
	store    *store.Store
	format   chunk.Format
	toUnpack chan *preparedWrite
	// recent is used only by unpackAhead.
	recent recentChunks

	mu   sync.Mutex
	byID map[consensus.ID]*preparedWrite
	// unpackedBytes is the size of all contents in byID.
	unpackedBytes int
}

// leaseBatch is the most roots that the store leases without going to disk.
const leaseBatch = 4096

// prepare decodes a write and leases what it needs. It fails with a *chunk.MissingError if any of that is absent.
// Only the voter that packed the write knows its contents.
func (ps *preparedWrites) prepare(
	ctx context.Context, data []byte, known *bundle.Contents,
) (p *preparedWrite, err error) {
	p = &preparedWrite{contents: known}
	if p.Write, err = command.DecodeWrite(data); err != nil {
		return nil, err
	}
	needs := p.External
	if !p.Chained {
		if known == nil {
			p.contents = new(bundle.Contents)
			if *p.contents, err = ps.unpack(ctx, p.Write); err != nil {
				return nil, err
			}
		}
		p.shipments = p.contents.Shipments
		if needs, err = needsOf(p.Write, p.contents, ps.format); err != nil {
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

// needsOf lists the chunks that the write refers to and does not carry. Having a chunk means having all under it, so the
// base of a delta is listed in place of the children that the new chunk shares with it.
func needsOf(w *command.Write, contents *bundle.Contents, format chunk.Format) (needs []chunk.Addr, err error) {
	needs = w.Targets()
	carried := make(map[chunk.Addr]bool, len(contents.Chunks))
	for i, c := range contents.Chunks {
		carried[c.Addr] = true
		if edit := contents.Edits[i]; edit.Base.IsZero() {
			if needs, err = format.Children(needs, c.Data); err != nil {
				return nil, fmt.Errorf("chunk %s: %w", c.Addr, err)
			}
		} else if !edit.IsLeaf {
			needs = append(append(needs, edit.Base), edit.Unshared...)
		}
	}
	return append(slices.DeleteFunc(needs, func(addr chunk.Addr) bool { return carried[addr] }), w.OldTargets()...), nil
}

func (ps *preparedWrites) unpack(ctx context.Context, w *command.Write) (bundle.Contents, error) {
	view := ps.store.View()
	defer view.Release()
	return bundle.Unpack(ctx, ps.format, view, w.Bundle)
}

// lookUp reports whether a command is ready to be acknowledged, with no I/O. For a write it adds a user, who must drop it.
func (ps *preparedWrites) lookUp(c consensus.Command) (_ *preparedWrite, ok bool) {
	if !command.IsWrite(c.Data) {
		_, err := command.DecodeOrder(c.Data)
		return nil, err == nil
	}
	if !command.IsIntact(c.Data) { // the write that is prepared may have come as another copy
		return nil, false
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.byID[c.ID]
	if p != nil {
		p.users++
	}
	return p, p != nil
}

// secure prepares a command if this voter has all that it needs, and keeps it so until release is called.
func (ps *preparedWrites) secure(ctx context.Context, c consensus.Command) (release func(), ok bool) {
	if p, ok := ps.lookUp(c); p != nil {
		return ps.releaseOf(c.ID, p), true
	} else if ok || !command.IsWrite(c.Data) {
		return func() {}, ok
	}
	p, err := ps.prepare(ctx, c.Data, nil)
	if err != nil {
		return func() {}, false
	}
	return ps.share(c.ID, p), true
}

// share keeps a command's prepared write until release is called. If the command has none yet, fresh becomes it.
func (ps *preparedWrites) share(id consensus.ID, fresh *preparedWrite) (release func()) {
	p := ps.add(id, fresh)
	if p != fresh {
		fresh.releaseLeases()
	}
	return ps.releaseOf(id, p)
}

func (ps *preparedWrites) add(id consensus.ID, fresh *preparedWrite) *preparedWrite {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.byID[id]; p != nil {
		p.users++
		return p
	}
	ps.byID[id], fresh.users = fresh, 1
	if fresh.contents != nil {
		ps.cache(fresh, fresh.contents)
	} else if !bundle.IsWorthOpening(fresh.Bundle) { // which shows before it is unpacked
		select {
		case ps.toUnpack <- fresh:
		default:
		}
	}
	return fresh
}

func (ps *preparedWrites) releaseOf(id consensus.ID, p *preparedWrite) func() {
	return func() {
		if ps.drop(id) {
			p.releaseLeases()
		}
	}
}

// drop takes a user from a write. The last one must release its leases.
func (ps *preparedWrites) drop(id consensus.ID) (wasLast bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.byID[id]
	if p.users--; p.users == 0 {
		delete(ps.byID, id)
		ps.unpackedBytes -= sizeOf(p.contents)
		p.contents = nil
	}
	return p.users == 0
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
