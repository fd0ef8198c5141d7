package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/cargo/cargotest"
	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/store"
)

// Few names, so that each is deleted and created again many times.
const branchNames = 8

var shape = chunktest.Shape{Depth: 1, Fanout: 3, LeafSize: 24}

// churn remembers recent targets, most of them orphaned by now.
type churn struct {
	targets []chunk.Addr
}

// change makes one entry, or a burst.
func (p *primary) change() {
	w := p.w
	for p.tracker != nil {
		p.changeBranch(fmt.Sprint("b", w.random.IntN(branchNames)))
		if !w.chance(0.2) {
			return
		}
	}
}

func (p *primary) changeBranch(name string) {
	w := p.w
	state := p.truth.refs[ledger.Ref{Database: "db", Name: name}]
	set := func(commit chunktest.Commit) {
		p.commit(commit.Chunks, ledger.Update{Name: name, Expect: p.truth.refs[ledger.Ref{Database: "db", Name: name}], Target: commit.Root})
	}
	switch roll := w.random.IntN(10); {
	case roll < 2 && len(p.churn.targets) > 0:
		// At an old commit, whose chunks are not sent again: those below may have pruned them.
		set(chunktest.Commit{Root: pick(w, p.churn.targets)})
	case !state.Exists() || roll == 2:
		set(w.graph.Tree(shape))
	case roll == 3:
		set(chunktest.Commit{})
	case roll == 4:
		set(chunktest.Commit{})
		set(chunktest.Commit{Root: state.Target})
	case roll == 5:
		p.commit(nil, ledger.Update{Name: name, Expect: state}, ledger.Update{Name: fmt.Sprint("b", w.random.IntN(branchNames)), Target: state.Target})
	case roll == 6:
		set(w.graph.Amend(state.Target))
	default:
		set(w.graph.Edit(state.Target))
	}
}

func (p *primary) commit(chunks []chunk.Chunk, updates ...ledger.Update) {
	w, view := p.w, p.store.View()
	defer view.Release()
	proposal := &ledger.Proposal{Database: "db", Scope: ledger.AnyDatabase, Updates: updates}
	// The wall clock is for display only, so it may say anything.
	entry, err := ledger.Next(view.Head(), view, proposal, time.UnixMicro(w.random.Int64N(1<<52)))
	if err != nil {
		return // a rename onto a live name, or a move to where the branch is
	}
	record := store.Record{Entry: entry}
	if !w.chance(0.05) { // else like a big commit, which travels without cargo
		record.Cargo, _, err = cargotest.Commit(view, proposal.Updates, chunks).Pack(ctx)
		w.must(err, "the primary", "pack a cargo")
	}
	err = p.store.Apply(ctx, store.Batch{Record: record, Chunks: chunks})
	if chunk.IsMissing(err) && len(chunks) == 0 {
		return
	}
	w.must(err, "the primary", "apply an entry")
	p.record(entry)
	p.churn.targets = append(slices.Clone(p.churn.targets[max(0, len(p.churn.targets)-60):]), entry.Targets()...)
	p.eachConnection((*connection).pump)
}
