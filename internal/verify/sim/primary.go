package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

const groupSecret = "known to the voters"

// primary stands in for the group, as its followers see it.
type primary struct {
	churn
	disk   *vfs.MemFS
	store  *store.Store
	signer *reflog.Signer
	voters []*voter
	roster roster.Roster
	// tracker is the leader's, and nil while there is none.
	tracker *roster.Tracker
	// offset makes the leader's clock jump.
	offset time.Duration
	// announced lists the shipments that wait for their entries.
	announced    []bundle.Notice
	distributors []protocol.Distributor

	holds holdWatch
}

func newPrimary(w *world) *primary {
	p := &primary{disk: vfs.NewCrashableMem(), holds: holdWatch{}}
	p.churn = churn{w: w, truth: &w.truth, submit: func(chunks []chunk.Chunk, updates ...reflog.Update) bool {
		return p.propose(chunks, nil, updates...)
	}}
	p.signer = reflog.NewSigner([]byte(groupSecret))
	p.store = w.openStore("the primary", p.disk, true)
	for _, name := range w.voterNames() {
		v := &voter{primary: p, name: name}
		p.voters = append(p.voters, v)
		v.start()
	}
	p.elect()
	for moments, i := newDice(w.Seed, promotionStream), 0; i < w.Promotions; i++ {
		w.after(moments.upTo(w.Duration), p.promote)
	}
	p.every(w.Limits.Interval(), p.progress)
	p.every(w.CollectGap, func() { p.collect(w.chance(0.3)) })
	return p
}

// observe has nothing to do, since propose records each entry.
func (*primary) observe() {}

func (p *primary) head() reflog.Head { return p.store.Head() }

func (p *primary) floor() reflog.Position { return p.roster.Rules.Floor }

func (*primary) watchFor(reflog.Position) func() bool { return func() bool { return false } }

func (p *primary) stragglers() []string {
	if p.floor() == p.head().Position {
		return nil
	}
	return []string{"the floor is held by " + p.roster.HeldBy}
}

func (p *primary) stores() map[string]*store.Store {
	return map[string]*store.Store{"the primary": p.store}
}

func (p *primary) close() { p.w.must(p.store.Close(), "the primary", "close its store") }

func (p *primary) faults(*node) (voter string, _ []fault) {
	v := pick(p.w.plan, p.voters)
	return v.name, []fault{
		{"leader's clock jump", func() { p.offset += p.w.upTo(1000 * time.Hour) }, nothing},
		{"voter down", v.stop, v.start},
		{"no leader", p.depose, p.elect},
	}
}

func (p *primary) heal() {
	p.elect()
	for _, v := range p.voters {
		v.start()
	}
}

func (p *primary) clock() time.Duration { return p.w.now + p.offset }

func (p *primary) every(interval time.Duration, do func()) {
	p.w.after(interval, func() {
		do()
		p.every(interval, do)
	})
}

func (p *primary) collect(full bool) {
	_, err := p.store.Collect(ctx, store.CollectOptions{Floor: p.roster.Rules.Floor, Full: full})
	p.w.must(err, "the primary", "collect")
	p.w.checkStore("the primary", p.store, status.Primary)
}

func (p *primary) publishRoutes() {
	for _, v := range p.voters {
		v.publishRoute()
	}
}

// listDistributors keeps the last leader's list until every relay has had time to report.
func (p *primary) listDistributors() {
	relays, known := p.tracker.Relays(p.clock())
	if !known {
		return
	}
	slices.SortFunc(relays, func(a, b protocol.Distributor) int { return strings.Compare(a.Name, b.Name) })
	p.distributors = nil
	for _, v := range p.voters {
		p.distributors = append(p.distributors, protocol.Distributor{
			Name: v.name, Address: v.name, Role: status.Primary,
		})
	}
	p.distributors = append(p.distributors, relays...)
}

// depose loses all that the leader had heard and not committed.
func (p *primary) depose() {
	p.tracker = nil
	p.holds.deposed()
	p.publishRoutes()
}

func (p *primary) elect() {
	if p.tracker == nil {
		p.offset = p.w.upTo(1000 * time.Hour)
		p.tracker = roster.NewTracker(p.clock())
		p.publishRoutes()
	}
}

func (p *primary) progress() {
	if p.tracker == nil {
		return
	}
	defer p.publishRoutes()
	p.listDistributors()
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
	}
}
