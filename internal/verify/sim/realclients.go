package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// shipped is a tree that is too big for the Raft log of near voters, so it goes ahead of its entry.
var shipped = chunktest.Shape{Depth: 1, Fanout: 40, LeafSize: 32 << 10}

// write is a client's record of one request to a real voter.
type write struct {
	// landedAt is zero until a voter shows its entry.
	landedAt reflog.Position
	// answered is set with err and took, unless its voter is killed first.
	answered bool
	err      error
	took     time.Duration
}

func (wr *write) isRefused() bool { return wr.err != nil && !errors.Is(wr.err, repo.ErrUnknownOutcome) }

// change begins one write, or a few that race.
func (g *realGroup) change() {
	for w := g.w; ; {
		if w.chance(w.Shipping) {
			g.set(g.randomBranch(), w.graph.Tree(shipped))
		} else {
			g.changeBranch(g.randomBranch())
		}
		if !w.chance(0.3) {
			return
		}
	}
}

func (g *realGroup) submitAnywhere(chunks []chunk.Chunk, updates ...reflog.Update) bool {
	p := pick(g.w.dice, g.voters).process
	if p != nil {
		p.write(chunks, updates...)
	}
	return p != nil
}

// create begins a write that races with no other.
func (p *voterProcess) create() *write {
	commit := p.w.graph.Tree(shape)
	return p.write(commit.Chunks, p.g.move(fmt.Sprint("new", len(p.g.writes)), commit.Root))
}

func (p *voterProcess) write(chunks []chunk.Chunk, updates ...reflog.Update) *write {
	w, wr, began := p.w, &write{}, p.w.now
	proposal := &reflog.Proposal{Database: database, Scope: reflog.AnyDatabase, Updates: updates}
	binary.BigEndian.PutUint64(proposal.Request[:], uint64(len(p.g.writes)+1))
	p.g.writes[proposal.Request] = wr
	p.unanswered++
	p.whenAwake(func() {
		p.tasks.Go(func() {
			position, err := p.submit(p.life, proposal, chunks)
			p.tell(func() {
				p.unanswered--
				wr.answered, wr.err, wr.took = true, err, w.now-began
				p.checkOutcome(wr, position)
			})
		})
	})
	return wr
}

func (p *voterProcess) submit(ctx context.Context, proposal *reflog.Proposal, chunks []chunk.Chunk) (reflog.Position, error) {
	stage, err := p.group.NewStage()
	if err != nil {
		return 0, err
	}
	defer stage.Close()
	for _, c := range chunks {
		if _, err := stage.Put(ctx, c.Data); err != nil {
			return 0, err
		}
	}
	return p.group.Submit(ctx, proposal, stage)
}

func (p *voterProcess) checkOutcome(wr *write, position reflog.Position) {
	w, g := p.w, p.g
	g.observe()
	switch {
	case wr.isRefused() && wr.landedAt != 0:
		w.fail("%s refused the write at position %d: %v", p.name, wr.landedAt, wr.err)
	case wr.isRefused():
		w.see("write refused")
	case wr.err != nil:
		w.see("outcome unknown")
	case position != wr.landedAt || p.store.Head().Position < position:
		w.fail("%s confirmed a write at position %d while it showed %d, and the log has it at %d",
			p.name, position, p.store.Head().Position, wr.landedAt)
	default:
		w.see("write confirmed")
		if do := g.atConfirmation; do != nil {
			g.atConfirmation = nil
			do()
		}
	}
}

// landed checks a new entry against what its client was told.
func (g *realGroup) landed(e *reflog.Entry) {
	switch wr := g.writes[e.Request]; {
	case wr == nil:
		g.w.see("group's own entry")
		return
	case wr.landedAt != 0:
		g.w.fail("one write has landed at %d and at %d", wr.landedAt, e.Position)
	case wr.isRefused():
		g.w.fail("a write has landed at %d after it was refused: %v", e.Position, wr.err)
	default:
		wr.landedAt = e.Position
	}
	g.remember(e)
}

// readAtRandom demands that a voter shows all that any had shown when the read began, or refuses.
func (p *voterProcess) readAtRandom() {
	w := p.w
	p.g.observe()
	shown, need := w.truth.head(), repo.Need{Latest: w.chance(0.5)}
	p.tasks.Go(func() {
		view, err := p.group.Read(p.life, need)
		var at reflog.Position
		if err == nil {
			at = view.Head().Position
			view.Release()
		}
		p.tell(func() {
			switch {
			case errors.Is(err, repo.ErrStale):
				w.see("voter's read refused")
			case err != nil:
				w.fail("%s cannot read: %v", p.name, err)
			case at < shown:
				w.fail("%s gave a read at position %d, after a voter had shown %d", p.name, at, shown)
			default:
				w.see("voter's read")
			}
		})
	})
}

// confirm waits for the answers, and demands that each write has landed.
func (g *realGroup) confirm(writes ...*write) {
	for _, wr := range writes {
		g.w.await("a write is answered", time.Minute, func() bool { return wr.answered })
		g.w.must(wr.err, "the group", "confirm a write")
	}
}

// checkService demands that a healed group takes a write at each voter.
func (g *realGroup) checkService() {
	g.w.await("every voter that was stopped runs again", settling, func() bool {
		return !slices.ContainsFunc(g.voters, func(v *realVoter) bool { return v.process == nil || v.process.isStopping })
	})
	g.awaitReady()
	for _, p := range g.running() {
		g.confirm(p.create())
	}
}
