package sim

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
)

// truth is all that the primary ever confirmed, which no node has.
type truth struct {
	refs reflogtest.Refs
	// prefixes[p] is the state at position p.
	prefixes []prefix
	buried   map[incarnation]bool
}

type prefix struct {
	hash reflog.Hash
	at   time.Duration
	refs []reflog.LiveRef
}

type incarnation struct {
	ref    reflog.Ref
	number reflog.Position
}

func newTruth() truth {
	return truth{refs: reflogtest.Refs{}, prefixes: []prefix{{}}, buried: map[incarnation]bool{}}
}

func (t *truth) head() reflog.Position { return reflog.Position(len(t.prefixes) - 1) }

func (p *primary) record(e *reflog.Entry) {
	t := &p.truth
	for _, c := range e.Changes {
		id := incarnation{c.Ref, c.Incarnation}
		if t.buried[id] {
			p.w.fail("entry %d brings back incarnation %d of %s", e.Position, c.Incarnation, c.Ref)
		}
		if c.Kind == reflog.Delete {
			t.buried[id] = true
		}
	}
	t.refs.Apply(e.Changes)
	t.prefixes = append(t.prefixes, prefix{hash: e.Hash, at: p.w.now, refs: t.refs.Sorted()})
	p.w.see("entry")
}
