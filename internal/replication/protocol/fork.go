package protocol

import (
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// SetDataAside is the cure for a node that has another history, and perhaps the only copy of it.
const SetDataAside = "stop it, move its data directory aside, since it may hold the only copy, and start it again"

// Diverged reports whether mark is known to belong to a different history from that of log. earlier has the epochs
// before the mark's, if the caller knows them.
func Diverged(log Log, mark reflog.Mark, earlier ...reflog.Epoch) bool {
	head := log.Head()
	if mark.Position <= head.Position {
		if hash, known := log.HashAt(mark.Position); known {
			return hash != mark.Hash
		}
	}
	if mark.Epoch.Number > head.Epoch.Number {
		return reflog.Head{Mark: mark, Earlier: earlier}.Excludes(head.Mark)
	}
	return head.Excludes(mark)
}

func (f *Follower) checkHistory(u *upstream, mark reflog.Mark, earlier ...reflog.Epoch) {
	if u.fork == "" && Diverged(f.host, mark, earlier...) {
		f.forked(u, mark.Epoch, min(mark.Position, f.position()))
	}
}

// forked stops using u, whose history is of the given epoch and differs from this node's at or before a position. If
// that epoch is the later one, this node has the abandoned history, and stops.
func (f *Follower) forked(u *upstream, epoch reflog.Epoch, at reflog.Position) {
	head := f.host.Head()
	u.fork = fmt.Sprintf("%s (epoch %d) and %s (epoch %d) have different histories at position %d",
		u.name, epoch.Number, f.config.Self.Name, head.Epoch.Number, at)
	if epoch.Number > head.Epoch.Number && f.outlived == nil {
		f.outlived = &status.Problem{Kind: status.Fork, Detail: fmt.Sprintf(
			"%s has entries up to %d that epoch %d does not have: %s",
			f.config.Self.Name, head.Position, epoch.Number, SetDataAside)}
	}
}

// showRival stops the node's own primaries if it sees a promotion that knew nothing of theirs, and has a higher number. The
// node can take no entry of that epoch, so its own reports would leave both groups writing. Only upstreams that it lists
// count, since either side may otherwise be a backup on trial.
func (f *Follower) showRival() {
	if f.outlived == nil || f.now < f.reports.rivalDue {
		return
	}
	f.reports.rivalDue = f.now + ReportInterval
	for _, rival := range f.upstreams {
		for _, u := range f.upstreams {
			if rival.listed() && u.listed() && u.routed(f.now) && rival.offer.skips(u.offer.Route.Rules.Epoch) {
				f.sendReports(u, []Report{{
					Process: Process{Name: f.config.Self.Name}, Status: status.Node{Self: f.config.Self},
					Shown: rival.offer.Head, MAC: rival.offer.MAC,
				}})
			}
		}
	}
}

func (o *Offer) skips(epoch uint64) bool {
	return reflog.Head{Mark: o.Head, Earlier: o.Earlier}.Skipper(epoch) != 0
}

// isStranger reports whether an upstream that the node only discovered is led in an earlier epoch. It must not see the
// node's head, which would stop its primaries: this node may follow a backup on trial, which has their addresses.
func (f *Follower) isStranger(u *upstream) bool {
	return !u.listed() && u.routed(f.now) && u.offer.Route.Rules.Epoch < f.epoch()
}

// leaderlessAfter outlasts an election.
const leaderlessAfter = 5 * time.Second

// mayBeOnTrial reports whether to ignore what an upstream says of an epoch. One that the node only discovered, and that is
// in a later epoch, may follow a backup on trial. It is believed once nobody leads the node's own epoch any more, since
// after a real promotion the listed upstreams may be gone for good.
func (f *Follower) mayBeOnTrial(u *upstream, epoch uint64) bool {
	return !u.listed() && epoch > f.epoch() && f.now-f.discovery.ledAt < leaderlessAfter
}

// epoch is the latest that the node has heeded.
func (f *Follower) epoch() uint64 { return max(f.rules.Epoch, f.host.Head().Epoch.Number) }

func (f *Follower) forkedUpstream() *upstream {
	for _, u := range f.upstreams {
		if u.fork != "" && u.routed(f.now) && !f.isStranger(u) {
			return u
		}
	}
	return nil
}

// forkedRelay names the relay that has stopped at a fork: this one, or one that an upstream names.
func (f *Follower) forkedRelay() string {
	if f.outlived != nil {
		return f.config.Self.Name
	}
	for _, u := range f.upstreams {
		if u.offer.Route.Forked != "" {
			return u.offer.Route.Forked
		}
	}
	return ""
}
