package roster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// Dismissal is a member's process at the time when it was forgotten. If it is cut off it does not hear of that, and
// answers reads until its last proof runs out. So it counts again if its name is readmitted sooner.
type Dismissal struct {
	protocol.Process
	Place string
	// Version is that of the rules. It tells two dismissals of one process apart.
	Version uint64
	// StalenessLimit is from its Traits.
	StalenessLimit time.Duration
}

// dismiss lets the name's earlier processes go, so that an operator who knows them to be dead need not outwait them.
func (r *Roster) dismiss(m Member) {
	r.Dismissed = slices.DeleteFunc(r.Dismissed, func(d Dismissal) bool { return d.Name == m.Name })
	traits := r.Traits[m.Name]
	if m.Start != 0 && traits.Stopped == m.Start {
		return
	}
	r.Dismissed = append(r.Dismissed, Dismissal{
		Process: protocol.Process{Name: m.Name, Start: m.Start}, Place: m.Place, Version: r.Rules.Version,
		StalenessLimit: traits.StalenessLimit,
	})
}

// isAccountedFor reports whether the process is a member again, or has left its directory to one.
func (d Dismissal) isAccountedFor(r *Roster) bool {
	m, member := r.Member(d.Name)
	return member && (m.Start == d.Start || m.Place != "" && d.Place != "" && !protocol.MayCoexist(d.Place, m.Place))
}

func (t *Tracker) mayAnswer(d Dismissal, now time.Duration) bool {
	at, seen := t.dismissedAt[d]
	return !seen || now-max(at, t.listening) < cmp.Or(d.StalenessLimit, t.UsualLimit)+protocol.Silence
}

// outlived lists the dismissals that no longer matter, and starts the time of new ones.
func (t *Tracker) outlived(r *Roster, now time.Duration) (outlived []Dismissal) {
	earlier := maps.Clone(t.dismissedAt)
	clear(t.dismissedAt)
	for _, d := range r.Dismissed {
		at, seen := earlier[d]
		if !seen {
			at = now
		}
		t.dismissedAt[d] = at
	}
	return slices.DeleteFunc(slices.Clone(r.Dismissed), func(d Dismissal) bool {
		return t.mayAnswer(d, now) && !d.isAccountedFor(r)
	})
}
