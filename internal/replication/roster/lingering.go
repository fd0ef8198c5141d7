package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// A follower that leaves the roster may only be cut off. It then lingers: it goes on answering reads, with the rights
// that it last had, until its last proof is older than its limit on staleness. So the roster keeps each follower's
// limit until that time has passed, whoever leads by then.

// forgottenLingers is the longest that a forgotten node counts. A node whose limit is days, or that has none, would
// otherwise hold up every wait although the operator has given it up.
const forgottenLingers = time.Minute

// StalenessLimit is status.Node.StalenessLimit of one follower.
type StalenessLimit struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Limit time.Duration
}

// MayAnswer reports whether a node could still answer reads after it has been silent for so long. A node's last proof
// may be a little later than the last report that arrived.
func MayAnswer(limit, silent time.Duration) bool { return silent-protocol.Silence < limit }

func (r *Roster) findLimit(name string) (int, bool) {
	return slices.BinarySearchFunc(r.StalenessLimits, name, func(l StalenessLimit, name string) int {
		return cmp.Compare(l.Name, name)
	})
}

func (r *Roster) limitOf(name string) time.Duration {
	if i, found := r.findLimit(name); found {
		return r.StalenessLimits[i].Limit
	}
	return 0
}

// setLimit records a member's limit. Zero removes the limit of a name that is no member, so a removal that is applied
// late spares a process that has joined since.
func (r *Roster) setLimit(l StalenessLimit) {
	i, found := r.findLimit(l.Name)
	switch _, member := r.index(l.Name); {
	case member && l.Limit > 0 && found:
		r.StalenessLimits[i] = l
	case member && l.Limit > 0:
		r.StalenessLimits = slices.Insert(r.StalenessLimits, i, l)
	case !member && l.Limit == 0 && found:
		r.StalenessLimits = slices.Delete(r.StalenessLimits, i, i+1)
	}
}

// lingers reports whether the follower of a limit could still answer reads.
func (t *Tracker) lingers(r *Roster, l StalenessLimit, now time.Duration) bool {
	if r.Rules.Forgets(l.Name) {
		l.Limit = min(l.Limit, forgottenLingers)
	}
	return !t.saidGoodbye(l.Name) && MayAnswer(l.Limit, now-max(t.heardAt(l.Name), t.listening))
}

// changedLimits lists the limits that members have changed, and with a limit of zero those that are no longer needed.
func (t *Tracker) changedLimits(r *Roster, now time.Duration) (changed []StalenessLimit) {
	for _, m := range r.Members {
		last := t.latest[m.Name]
		if limit := last.Status.StalenessLimit; last.Start == m.Start && limit > 0 && limit != r.limitOf(m.Name) {
			changed = append(changed, StalenessLimit{Name: m.Name, Limit: limit})
		}
	}
	for _, l := range r.StalenessLimits {
		if _, member := r.index(l.Name); !member && !t.lingers(r, l, now) {
			changed = append(changed, StalenessLimit{Name: l.Name})
		}
	}
	for name := range t.dropped {
		if r.limitOf(name) == 0 {
			delete(t.dropped, name)
		}
	}
	return changed
}

// Lingering lists the followers that Describe leaves out, but that could still answer reads.
func (t *Tracker) Lingering(r *Roster, now time.Duration) (lingering []status.Lingerer) {
	for _, l := range r.StalenessLimits {
		if _, member := r.index(l.Name); (!member || t.gone(l.Name, now)) && t.lingers(r, l, now) {
			last, _ := t.lastReport(l.Name)
			lingering = append(lingering,
				status.Lingerer{Name: l.Name, Epoch: last.Status.Epoch, Position: last.Status.Position})
		}
	}
	return lingering
}
