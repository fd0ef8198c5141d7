package sim

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// checkInterval is how often a node is checked when nothing reaches it.
const checkInterval = 250 * time.Millisecond

// check runs after every step of a process: one history, never the past, and bounded staleness.
func (p *process) check() {
	w, head := p.w, p.store.Head()
	w.top.observe()
	p.forCPU.Note(p.clock(), 0)
	t := &w.truth
	if t.isAbandoned(p.last.head) {
		p.checkAbandoned()
		return
	}
	if head.Position > t.head() || t.at(head.Position).hash != head.Hash {
		w.fail("%s has an entry at %d that the primary never made", p.Name, head.Position)
	}
	p.noteProgress()
	if view, err := p.follower.Read(ctx, repo.Need{}); err == nil {
		position := view.Head().Position
		view.Release()
		p.checkAnswer(position)
	} else if node := p.follower.Status(); node.State == status.Stopped { // no two processes ever share a name here
		w.fail("%s has stopped: %v", p.Name, node.Problems)
	}
	if p.killIn > 0 && p.store.HasGap() {
		if p.killIn--; p.killIn == 0 {
			w.see("killed while filling in")
			p.crash(w.chance(0.5))
		}
	}
}

func (p *process) checkAnswer(position reflog.Position) {
	w, t := p.w, &p.w.truth
	if position < p.shown {
		w.fail("%s shows position %d after it showed %d", p.Name, position, p.shown)
	}
	p.shown, p.hasAnswered = position, true
	if position < t.head() {
		if age := w.now - t.after(position).at; age > w.MaxStaleness {
			w.fail("%s answers at position %d, which has been out of date for %s", p.Name, position, age)
		}
	}
}

// progress is how far a store has come.
type progress struct {
	oldest, head reflog.Position
	hasGap       bool
}

func (p *process) progress() progress {
	return progress{p.store.Oldest(), p.store.Head().Position, p.store.HasGap()}
}

// noteProgress tells from the store what the node has done since the last call, and checks that.
func (p *process) noteProgress() {
	w, last, now := p.w, p.last, p.progress()
	p.last = now
	switch {
	case now.head < last.head:
		w.fail("%s went back from position %d to %d", p.Name, last.head, now.head)
	case now.oldest > last.head:
		p.checkResync(last.head)
	case now.oldest < last.oldest:
		w.see("log filled in")
	case now.hasGap && !last.hasGap && now.head > last.head:
		w.see("chunks fetched by hash")
	case !now.hasGap && last.hasGap:
		w.see("gap filled")
		w.checkStore(p.Name, p.store, p.Role)
	}
}

func (p *process) countEntry(position reflog.Position) {
	if position != p.store.Head().Position+1 {
		p.w.see("entry dropped")
	}
}

// checkResync allows a snapshot to skip entries only for a node that is empty or below the floor.
func (p *process) checkResync(from reflog.Position) {
	p.w.checkStore(p.Name, p.store, p.Role)
	if from == 0 {
		p.w.see("first copy")
	} else if floor := p.w.top.floor(); from < floor {
		p.w.see("resync")
	} else {
		p.w.fail("%s was resynced from position %d, although the floor is %d", p.Name, from, floor)
	}
}

// checkRefs checks that deleted stays deleted, and returns the targets of the selected refs.
func (w *world) checkRefs(name string, view repo.View, selected reflog.Selection) []chunk.Addr {
	var refs []reflog.LiveRef
	for live, err := range view.Refs(database, "") {
		w.must(err, name, "list its refs")
		refs = append(refs, live)
	}
	position := view.Head().Position
	isForeign := func(live reflog.LiveRef) bool { return live.Database != database } // real voters have refs of their own
	if want := slices.DeleteFunc(slices.Clone(w.truth.at(position).refs), isForeign); !slices.Equal(refs, want) {
		w.fail("%s shows %v at position %d, and the primary had %v", name, refs, position, want)
	}
	return targetsOf(refs, selected)
}

func targetsOf(refs []reflog.LiveRef, selected reflog.Selection) (targets []chunk.Addr) {
	for _, live := range refs {
		if selected.Has(live.Ref) {
			targets = append(targets, live.Target)
		}
	}
	return targets
}

// checkStore checks that a store without a gap needs no other node for what it keeps. For a voter or a relay that
// includes the state at the floor, which those below may still read.
func (w *world) checkStore(name string, st *store.Store, role status.Role) {
	view := st.View()
	defer view.Release()
	w.top.observe()
	if w.truth.isAbandoned(view.Head().Position) {
		return
	}
	targets := w.checkRefs(name, view, st.Keeps())
	// An entry that is applied twice in a row leaves the head and the refs as they were, but not their count.
	if count, want := st.Stats().Refs, len(w.truth.at(view.Head().Position).refs); count != uint64(want) {
		w.fail("%s counts %d refs at position %d, and has %d", name, count, view.Head().Position, want)
	}
	if st.HasGap() {
		return
	}
	earliest := max(st.Oldest(), w.top.floor())
	if role != status.Replica && earliest < view.Head().Position {
		targets = append(targets, targetsOf(w.truth.at(earliest).refs, st.Keeps())...)
	}
	_, err := chunktest.Walk(ctx, view, targets...)
	w.must(err, name, "read all that it keeps")
}
