package sim

import (
	"sort"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
)

// truth is all that the primary ever confirmed, which no node has.
type truth struct {
	refs reflogtest.Refs
	// prefixes has the state at each position, in order, and abandoned those that a promotion gave up.
	prefixes, abandoned []prefix
	buried              map[incarnation]bool
}

type prefix struct {
	position reflog.Position
	hash     reflog.Hash
	at       time.Duration
	refs     []reflog.LiveRef
}

type incarnation struct {
	ref    reflog.Ref
	number reflog.Position
}

func newTruth() truth {
	return truth{refs: reflogtest.Refs{}, prefixes: []prefix{{}}, buried: map[incarnation]bool{}}
}

func (t *truth) head() reflog.Position { return t.prefixes[len(t.prefixes)-1].position }

func (t *truth) indexAfter(position reflog.Position) int {
	return sort.Search(len(t.prefixes), func(i int) bool { return t.prefixes[i].position > position })
}

// at returns the last state up to a position.
func (t *truth) at(position reflog.Position) prefix { return t.prefixes[t.indexAfter(position)-1] }

// after returns the state that follows a position below the head.
func (t *truth) after(position reflog.Position) prefix { return t.prefixes[t.indexAfter(position)] }

func (w *world) record(e *reflog.Entry) {
	t := &w.truth
	for _, c := range e.Changes {
		id := incarnation{c.Ref, c.Incarnation}
		if t.buried[id] {
			w.fail("entry %d brings back incarnation %d of %s", e.Position, c.Incarnation, c.Ref)
		}
		if c.Kind == reflog.Delete {
			t.buried[id] = true
		}
	}
	t.refs.Apply(e.Changes)
	t.prefixes = append(t.prefixes, prefix{position: e.Position, hash: e.Hash, at: w.now, refs: t.refs.Sorted()})
	w.see("entry")
}
