package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store"
)

// promotionStream gives promotions dice of their own, so that a seed has the same faults with and without them.
const promotionStream = 1 << 32

// promote begins a new epoch at the head of the primary's store.
func (p *primary) promote() {
	head := p.store.Head()
	number := reflog.NextEpoch(uint64(head.Position), time.Now())
	entry := reflog.BeginEpoch(head, number, reflog.Loss{}, time.Now())
	p.signer.Sign(entry)
	p.w.must(p.store.Apply(ctx, store.Batch{Record: store.Record{Entry: entry}}), "the primary", "begin an epoch")
	p.w.record(entry)
	p.roster.BeginEpoch(number, min(p.roster.Rules.Floor, head.Position))
	if p.tracker != nil {
		p.depose()
		p.elect()
	}
	p.w.see("promotion")
}

// backUp returns a function that takes the primary back to its present state, and promotes it.
func (p *primary) backUp() (restore func()) {
	p.w.must(p.store.Sync(ctx), "the primary", "sync")
	disk, head := p.disk.CrashClone(vfs.CrashCloneCfg{}), p.truth.head()
	return func() {
		for _, v := range p.voters {
			v.stop()
		}
		p.w.must(p.store.Close(), "the primary", "close its store")
		p.disk, p.store = disk, p.w.openStore("the restored primary", disk, true)
		p.truth.abandonAfter(head)
		p.promote()
		for _, v := range p.voters {
			v.start()
		}
	}
}

// abandonAfter gives up the entries after a position.
func (t *truth) abandonAfter(position reflog.Position) {
	kept := t.indexAfter(position)
	t.abandoned = append(t.abandoned, t.prefixes[kept:]...)
	t.prefixes, t.refs = t.prefixes[:kept], reflogtest.Refs{}
	for _, live := range t.at(position).refs {
		t.refs[live.Ref] = live.State
		delete(t.buried, incarnation{live.Ref, live.Incarnation})
	}
}

func (t *truth) isAbandoned(position reflog.Position) bool {
	return slices.ContainsFunc(t.abandoned, func(p prefix) bool { return p.position == position })
}

// checkAbandoned checks a process that began with entries which a promotion has given up: it keeps them, and shows
// them to nobody.
func (p *process) checkAbandoned() {
	if head := p.store.Head().Position; head != p.last.head {
		p.w.fail("%s had the lost position %d, and went on to %d", p.Name, p.last.head, head)
	}
	if view, err := p.follower.Read(ctx, repo.Need{}); err == nil {
		view.Release()
		p.w.fail("%s answers at the lost position %d", p.Name, p.last.head)
	}
}
