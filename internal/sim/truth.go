package sim

import (
	"time"

	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/ledger/ledgertest"
)

// truth is all that the primary ever confirmed, which no node has.
type truth struct {
	refs ledgertest.Refs
	// prefixes[p] is the state at position p.
	prefixes []prefix
	buried   map[incarnation]bool
}

type prefix struct {
	hash ledger.Hash
	at   time.Duration
	refs []ledger.LiveRef
}

type incarnation struct {
	ref    ledger.Ref
	number ledger.Position
}

func newTruth() truth {
	return truth{refs: ledgertest.Refs{}, prefixes: []prefix{{}}, buried: map[incarnation]bool{}}
}

func (t *truth) head() ledger.Position { return ledger.Position(len(t.prefixes) - 1) }

func (p *primary) record(e *ledger.Entry) {
	t := &p.truth
	for _, c := range e.Changes {
		id := incarnation{c.Ref, c.Incarnation}
		if t.buried[id] {
			p.w.fail("entry %d brings back incarnation %d of %s", e.Position, c.Incarnation, c.Ref)
		}
		if c.Kind == ledger.Delete {
			t.buried[id] = true
		}
	}
	t.refs.Apply(e.Changes)
	t.prefixes = append(t.prefixes, prefix{hash: e.Hash, at: p.w.now, refs: t.refs.Sorted()})
	p.w.see("entry")
}
