package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	database = "db"
	// Few names, so that each is deleted and created again many times.
	branchNames = 8
)

var shape = chunktest.Shape{Depth: 1, Fanout: 3, LeafSize: 24}

// churn draws the changes of branches.
type churn struct {
	w     *world
	truth *truth
	// submit reports false if the write is refused at once.
	submit func([]chunk.Chunk, ...reflog.Update) bool
	// targets are recent ones, most of them orphaned by now.
	targets []chunk.Addr
}

func branch(name string) reflog.Ref { return reflog.Ref{Database: database, Name: name} }

func (c *churn) randomBranch() string { return fmt.Sprint("b", c.w.IntN(branchNames)) }

// change makes one entry, or a burst.
func (p *primary) change() {
	w := p.w
	for p.tracker != nil {
		if origin := pick(w.dice, p.voters); origin.program != nil && w.chance(w.Shipping) {
			p.shipAtRandom(origin, p.randomBranch())
		} else {
			p.changeBranch(p.randomBranch())
		}
		if !w.chance(0.2) {
			return
		}
	}
}

// burst makes commits that are too long to race, and too short to be shipped.
func (p *primary) burst() {
	name := p.randomBranch()
	for i := 0; i < 20 && p.tracker != nil; i++ {
		p.set(name, p.w.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 32 << 10}))
	}
	p.w.see("burst")
}

func (c *churn) changeBranch(name string) {
	w, state := c.w, c.truth.refs[branch(name)]
	switch roll := w.IntN(10); {
	case roll < 2 && len(c.targets) > 0:
		// At an old commit, whose chunks are not sent again: those below may have pruned them.
		c.set(name, chunktest.Commit{Root: pick(w.dice, c.targets)})
	case !state.Exists() || roll == 2:
		c.set(name, w.graph.Tree(shape))
	case roll == 3:
		c.set(name, chunktest.Commit{})
	case roll == 4:
		c.set(name, chunktest.Commit{})
		c.set(name, chunktest.Commit{Root: state.Target})
	case roll == 5:
		c.submit(nil, c.move(name, chunk.Addr{}), reflog.Update{Name: c.randomBranch(), Target: state.Target})
	case roll == 6:
		c.set(name, w.graph.Amend(state.Target))
	default:
		c.set(name, w.graph.Edit(state.Target))
	}
}

func (p *primary) shipAtRandom(origin *voter, name string) {
	w, state := p.w, p.truth.refs[branch(name)]
	var commit chunktest.Commit
	if state.Exists() && w.chance(0.6) {
		commit = w.graph.Edit(state.Target)
	} else {
		commit = w.graph.Tree(pick(w.dice, []chunktest.Shape{shape, shape, long}))
	}
	s, breaks := p.beginShipping(origin, name, commit), w.chance(0.15)
	end := s.land
	if breaks || w.chance(0.15) {
		end = s.rollBack
	}
	w.after(w.upTo(w.upTo(2*time.Second)), func() {
		s.pack(breaks)
		w.after(w.upTo(w.upTo(3*time.Second)), end)
	})
}

func (c *churn) move(name string, target chunk.Addr) reflog.Update {
	return reflog.Update{Name: name, Expect: c.truth.refs[branch(name)], Target: target}
}

// set points a branch at a commit, or deletes it if that is zero.
func (c *churn) set(name string, commit chunktest.Commit) bool {
	return c.submit(commit.Chunks, c.move(name, commit.Root))
}

// propose makes an entry, and returns false if the primary refuses it. Its chunks go with it, unless they were shipped.
func (p *primary) propose(chunks []chunk.Chunk, shipped *bundle.Reference, updates ...reflog.Update) bool {
	w, view := p.w, p.store.View()
	defer view.Release()
	proposal := &reflog.Proposal{Database: database, Scope: reflog.AnyDatabase, Updates: updates}
	// The wall clock is for display only, so it may say anything.
	entry, err := reflog.Next(view.Head(), view, proposal, time.UnixMicro(w.Int64N(1<<52)))
	if err != nil {
		return false // a rename onto a live name, a move to where the branch is, or one from where it was
	}
	p.signer.Sign(entry)
	record := store.Record{Entry: entry}
	if shipped != nil {
		record.Bundle = bundle.Refer(nil, *shipped)
	} else if !w.chance(w.Bare) {
		record.Bundle, _, err = bundletest.Commit(view, proposal.Updates, chunks).Pack(ctx)
		w.must(err, "the primary", "pack a bundle")
	}
	err = p.store.Apply(ctx, store.Batch{Record: record, Chunks: chunks})
	if chunk.IsMissing(err) && len(chunks) == 0 {
		return false
	}
	w.must(err, "the primary", "apply an entry")
	w.record(entry)
	p.remember(entry)
	return true
}

func (c *churn) remember(e *reflog.Entry) {
	c.targets = append(slices.Clone(c.targets[max(0, len(c.targets)-60):]), e.Targets()...)
}
