package roster

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// MissingWitnesses is nil once the reports of this term speak against a rollback of the voters' disks. Until then it names
// members whose reports would help.
//
// The witnesses are the relays, or without any the listed replicas, and most of them must report. But one that was away when
// the disks were last written would lack later writes too. So a member that was in step then must report as well, if any was.
// A cluster that has only joined replicas waits for none, since those may all be gone without notice.
func (t *Tracker) MissingWitnesses(r *Roster) []string {
	hasRelays := slices.ContainsFunc(r.Members, func(m Member) bool { return m.Role == status.Relay })
	reported, missing := t.rollCall(r, func(m Member) bool {
		return (m.Role == status.Relay || !hasRelays) && !status.Transient(m.Name)
	})
	if reported <= len(missing) {
		return missing
	}
	if reported, missing = t.rollCall(r, func(m Member) bool { return r.Traits[m.Name].InStep }); reported == 0 {
		return missing
	}
	return nil
}

// rollCall counts those of some members that have reported in this term, and names the others.
func (t *Tracker) rollCall(r *Roster, isCalled func(Member) bool) (reported int, missing []string) {
	for _, m := range r.Members {
		switch _, isHeard := t.latest[m.Name]; {
		case !isCalled(m):
		case isHeard:
			reported++
		default:
			missing = append(missing, m.Name)
		}
	}
	return reported, missing
}

// ChangesOfStep has the new Traits.InStep of each member for which the roster's is out of date. A joined replica counts
// only once it has outlasted all listed followers, since one that stops with those may never return.
func (t *Tracker) ChangesOfStep(r *Roster, now time.Duration) map[string]bool {
	var listedAt time.Duration
	for _, m := range r.Members {
		if !status.Transient(m.Name) {
			listedAt = max(listedAt, t.heardAt(m.Name))
		}
	}
	changes := map[string]bool{}
	for _, m := range r.Members {
		last, isHeard := t.latest[m.Name]
		isSilent := now-max(last.at, t.listening) >= protocol.Silence
		isCurrent := last.Status.State == status.Ready || last.Status.State == status.Stale && last.Status.Position >= r.Head
		isInStep := !isSilent && isCurrent && !t.hasLostItsWayUp(last) && (!status.Transient(m.Name) || last.at-listedAt >= protocol.Silence)
		if (isHeard || isSilent) && isInStep != r.Traits[m.Name].InStep {
			changes[m.Name] = isInStep
		}
	}
	return changes
}

// hasLostItsWayUp reports whether a member has said goodbye, or a relay above it has. Nobody would hear it stop then.
func (t *Tracker) hasLostItsWayUp(last heard) bool {
	const maxHops = 64 // relays may follow each other in a ring
	for range maxHops {
		parent := slices.IndexFunc(last.Status.Upstreams, func(u status.Upstream) bool { return u.Following })
		if last.Leaving || parent < 0 {
			break
		}
		last = t.latest[last.Status.Upstreams[parent].Name]
	}
	return last.Leaving
}
