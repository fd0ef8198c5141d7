package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/protocol"
	"github.com/relaychain/relaychain/internal/protocol/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// primary is the group as its followers see it.
type primary struct {
	w      *world
	store  *store.Store
	voters []*voter
	roster roster.Roster
	// tracker is the leader's, and nil while there is none.
	tracker *roster.Tracker
	// offset makes the leader's clock jump.
	offset time.Duration

	truth truth
	holds holdWatch
	churn churn
}

func newPrimary(w *world) *primary {
	p := &primary{w: w, store: w.openStore("the primary", vfs.NewMem(), true), truth: newTruth(), holds: holdWatch{}}
	for i := range w.Voters {
		v := &voter{primary: p, name: fmt.Sprint("voter", i)}
		p.voters, w.feeders[v.name] = append(p.voters, v), v
	}
	p.elect()
	p.every(w.Limits.Interval(), p.progress)
	p.every(w.CollectGap, func() {
		_, err := p.store.Collect(ctx, store.CollectOptions{Floor: p.roster.Rules.Floor, Full: w.chance(0.3)})
		w.must(err, "the primary", "collect")
	})
	return p
}

func (p *primary) clock() time.Duration { return p.w.now + p.offset }

func (p *primary) every(interval time.Duration, do func()) {
	p.w.after(interval, func() {
		do()
		p.every(interval, do)
	})
}

func (p *primary) eachConnection(do func(*connection)) {
	for _, v := range p.voters {
		v.below.each(do)
	}
}

// depose loses all that the leader had heard and not committed.
func (p *primary) depose() {
	p.tracker = nil
	p.holds.deposed()
	p.eachConnection((*connection).offer)
}

func (p *primary) elect() {
	if p.tracker == nil {
		p.offset = p.w.upTo(1000 * time.Hour)
		p.tracker = roster.NewTracker(p.clock())
		p.eachConnection((*connection).offer)
	}
}

func (p *primary) progress() {
	if p.tracker == nil {
		return
	}
	if names := p.tracker.Duplicates(p.clock()); len(names) > 0 {
		p.w.fail("the leader takes %v for duplicates", names)
	}
	head, before := p.store.Head().Position, p.roster.Rules.Floor
	progress, due := p.tracker.Progress(&p.roster, p.w.Limits, head, p.clock())
	if !due {
		return
	}
	p.roster.Advance(progress, roster.Log{Head: head})
	p.holds.committed(head, p.w.now)
	if p.roster.Rules.Floor != before {
		p.checkFloor(before)
		p.eachConnection((*connection).offer)
	}
}

// voter is one way in to the primary.
type voter struct {
	*primary
	name  string
	down  bool
	below connections
}

func (v *voter) serving() *store.Store {
	if v.down {
		return nil
	}
	return v.store
}

func (v *voter) when(do func()) {
	if !v.down {
		do()
	}
}

func (v *voter) downstream() *connections { return &v.below }

func (v *voter) route() protocol.Route {
	route := protocol.Route{Rules: v.roster.Rules}
	if v.tracker != nil {
		route.Path, route.Claims = []string{v.name}, v.tracker.Claims(v.clock())
	}
	return route
}

func (v *voter) prove(answer func(ledger.Mark)) {
	if v.tracker != nil {
		answer(v.store.Head().Mark)
	}
}

func (v *voter) report(reports []protocol.Report) {
	for _, report := range reports {
		if why := roster.Contradiction(v.store, report.Name, report.Shown); why != "" {
			v.w.fail("a sound primary was contradicted: %s", why)
		}
		if v.tracker != nil {
			v.tracker.Observe(&v.roster, report, v.clock())
			v.holds.heard(report)
		}
	}
}

func (v *voter) join(join protocol.Join, _ int, answer func(uint64, error)) {
	if v.tracker == nil {
		answer(0, errUnreachable)
		return
	}
	if err := v.tracker.Admit(&v.roster, join, v.clock()); err != nil {
		if errors.Is(err, protocol.ErrTaken) {
			v.w.see("join refused")
		}
		answer(0, err)
		return
	}
	start, err := v.roster.Join(join, 0)
	v.joined(protocol.Process{Name: join.Name, Start: start})
	answer(start, err)
}
