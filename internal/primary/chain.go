package primary

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
)

// A voter acknowledges an ordinary write only when it has all that the write builds on, so a write that builds on
// another waits a whole round for it. A chained write does not. It makes an entry only if its ref is at the old target,
// and then every voter has all that the old target reaches. So it lists just the chunks that it takes from elsewhere,
// and a voter needs no more than those to acknowledge it.
//
// So a voter may be unable to unpack a chained write until it applies it, when it is too late to refuse. Instead the
// write's own voter proves the bundle as it packs it, and each other checks that it has the same bytes.

// maxExternal keeps the list short. A write that would need a longer one is not chained.
const maxExternal = 4096

// chainLink implements repo.Link.
type chainLink struct {
	proposal *reflog.Proposal
	stage    *stage
	// earlier is nil once this link has landed, and so have all before it.
	earlier atomic.Pointer[chainLink]
	landed  atomic.Bool
	// placed is closed when the command has gone to the core or never will, and ended when its writer has an outcome.
	packed, placed, ended chan struct{}
	// carried has the chunks of the bundle. It may be read once packed is closed.
	carried map[chunk.Addr]bool
}

// Chain implements repo.Sequencer.
func (g sequencer) Chain(p *reflog.Proposal, staged repo.Stage, earlier repo.Link) repo.Link {
	l := &chainLink{
		proposal: p, stage: staged.(*stage), packed: make(chan struct{}), placed: make(chan struct{}), ended: make(chan struct{}),
	}
	if earlier != nil {
		l.earlier.Store(earlier.(*chainLink))
	}
	return l
}

// Get implements repo.Link. A stage that was closed is passed over, since its chunks have landed or never will.
func (l *chainLink) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	for ; l != nil && !l.landed.Load(); l = l.earlier.Load() {
		if held, _ := l.stage.Holds(addr); held {
			if data, err := l.stage.Get(ctx, addr); err == nil {
				return data, nil
			}
		}
	}
	return nil, chunk.Missing(addr)
}

// carries reports whether the chunk is in the bundle of a link up to this one. It waits until they are packed.
func (l *chainLink) carries(addr chunk.Addr) bool {
	for ; l != nil && !l.landed.Load(); l = l.earlier.Load() {
		if <-l.packed; l.carried[addr] {
			return true
		}
	}
	return false
}

// Submit implements repo.Link.
func (l *chainLink) Submit(ctx context.Context) (position reflog.Position, err error) {
	place := sync.OnceFunc(func() { close(l.placed) })
	earlier := l.earlier.Load()
	inTurn := order{placed: place}
	if earlier != nil {
		inTurn.after = earlier.placed
	}
	defer func() {
		if position != 0 {
			l.landed.Store(true)
			l.earlier.Store(nil)
		}
		inTurn.await()
		place()
		close(l.ended)
	}()
	wr := l.stage.writer
	w, fits, err := l.pack(ctx, earlier)
	if fits {
		position, err = wr.submitWrite(ctx, w, inTurn)
	}
	if !chunk.IsMissing(err) && (fits || err != nil) {
		return position, err
	}
	if isGuest(l.proposal) {
		return 0, fmt.Errorf("%w: the write cannot be made for another voter", repo.ErrUnavailable)
	}
	if earlier != nil {
		<-earlier.ended
	}
	return wr.propose(ctx, l.proposal, l.stage)
}

// pack makes the chained write, if the commit is small enough.
func (l *chainLink) pack(ctx context.Context, earlier *chainLink) (_ *command.Write, fits bool, err error) {
	defer close(l.packed)
	if err := l.proposal.Validate(); err != nil || len(l.stage.shipped) > 0 {
		return nil, false, err
	}
	marker := l.stage.NewMarker()
	defer marker.Release()
	const usualChunk = 4 << 10
	walk := &externalWalk{Fresh: marker, carried: make(map[chunk.Addr]bool, l.stage.Size()/usualChunk)}
	// The store is read only after the chain, so that a chunk which lands meanwhile is not missed.
	old := chunk.Either(earlier, l.stage)
	commit := l.stage.describe(l.proposal, walk, old)
	w := &command.Write{Proposal: l.proposal, Chained: true}
	if err = l.stage.packRecord(ctx, commit, w); w.Unpacked == nil {
		return nil, false, err
	}
	w.External = slices.DeleteFunc(walk.others, func(addr chunk.Addr) bool {
		return addr == l.proposal.Updates[0].Expect.Target || earlier.carries(addr)
	})
	l.carried = walk.carried
	return w, len(w.External) <= maxExternal, nil
}

// externalWalk notes what a bundle's walk meets. The walk passes over only those children that a chunk shares with its
// sources, which the old target reaches, or a merged commit that is among the others.
type externalWalk struct {
	bundle.Fresh
	carried map[chunk.Addr]bool
	others  []chunk.Addr
}

func (b *externalWalk) Mark(ctx context.Context, addr chunk.Addr) (fresh, leaf bool, err error) {
	if fresh, leaf, err = b.Fresh.Mark(ctx, addr); fresh {
		b.carried[addr] = true
	} else if !b.carried[addr] {
		b.others = append(b.others, addr)
	}
	return fresh, leaf, err
}
