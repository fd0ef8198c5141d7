package roster

import (
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// Waivers returns the changes that are due to those in the log, as decision.Edit takes them. head is no earlier than
// recorded, and every voter has saved the log up to onVoters.
//
// A waiver outlasts the setting, and ends only with the process's membership. Otherwise its end could be on its way while
// the replica takes the setting up again.
func (t *Tracker) Waivers(
	r *Roster, recorded map[string]decision.Waiver, head, onVoters reflog.Position,
) map[string]*decision.Waiver {
	changes, recordedBy := map[string]*decision.Waiver{}, map[string]reflog.Position{}
	for name, waiver := range recorded {
		if m, member := r.Member(name); !member || m.Start != waiver.Start {
			changes[name] = nil
		}
	}
	heirs := t.laggardHeirs(r, onVoters)
	for _, m := range r.Members {
		switch waiver, isRecorded := recorded[m.Name]; {
		case !status.Transient(m.Name) || !t.outlastsUsualLimit(r.Traits[m.Name]):
		case !isRecorded || waiver.Start != m.Start:
			changes[m.Name] = &decision.Waiver{Start: m.Start}
		case !waiver.Granted:
			by, seen := t.recordedBy[m.Name]
			if !seen {
				by = head
			}
			if recordedBy[m.Name] = by; heirs.without(m.Name) >= by {
				changes[m.Name] = &decision.Waiver{Start: m.Start, Granted: true}
			}
		}
	}
	t.recordedBy = recordedBy
	return changes
}

// outlastsUsualLimit reports whether a member may still answer when a promoted node has stopped allowing for strangers.
func (t *Tracker) outlastsUsualLimit(traits Traits) bool {
	return traits.Unbounded || traits.StalenessLimit > t.UsualLimit
}

// laggards has the two lowest positions that any nodes have saved, and the name of the lowest.
type laggards struct {
	name         string
	lowest, next reflog.Position
}

// without returns what all nodes but one have saved.
func (l laggards) without(name string) reflog.Position {
	if name == l.name {
		return l.next
	}
	return l.lowest
}

// laggardHeirs looks among the voters and the members that could be promoted.
func (t *Tracker) laggardHeirs(r *Roster, onVoters reflog.Position) laggards {
	l := laggards{lowest: onVoters, next: onVoters}
	for _, m := range r.Members {
		last := t.latest[m.Name]
		if last.Start != m.Start { // the disk of a new process may be older
			last = heard{}
		}
		switch {
		case last.Status.Partial:
		case last.Durable < l.lowest:
			l = laggards{name: m.Name, lowest: last.Durable, next: l.lowest}
		default:
			l.next = min(l.next, last.Durable)
		}
	}
	return l
}
