package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func (t *Tracker) cureOfSilence(r *Roster, name string) string {
	if t.leavesBySilence(r, name) {
		return fmt.Sprintf("it joined with a token, so it leaves the cluster after %s", protocol.TransientSilence)
	}
	return "if it is gone for good, forget it"
}

func (t *Tracker) lastReport(name string) (heard, bool) {
	if last, ok := t.latest[name]; ok {
		return last, true
	}
	last, ok := t.inherited[name]
	return last, ok
}

// HeardAll reports whether every member has reported in this term.
func (t *Tracker) HeardAll(r *Roster) bool { return t.Unheard(r) == nil }

// Unheard names the members that have not reported in this term.
func (t *Tracker) Unheard(r *Roster) []string {
	_, names := t.rollCall(r, func(Member) bool { return true })
	return names
}

// heardAt is the time of a member's last report or Join, or else the start of the term.
func (t *Tracker) heardAt(name string) time.Duration {
	at := t.since
	if last, ok := t.lastReport(name); ok {
		at = last.at
	}
	if join, ok := t.admissions[name]; ok {
		at = max(at, join.at)
	}
	return at
}

// saidGoodbye reports whether the last thing heard from a member is that it is stopping.
func (t *Tracker) saidGoodbye(name string) bool {
	last := t.latest[name]
	return last.Leaving && last.at >= t.heardAt(name)
}

// leavesBySilence is false for a joined replica that serves without proof, since that never grows too stale to answer.
// So it is for one that awaits its turn in an upgrade, since nobody knows when that does.
func (t *Tracker) leavesBySilence(r *Roster, name string) bool {
	member, _ := r.Member(name)
	_, isHeard := t.latest[name]
	awaitsUpgrade := member.Start != 0 && !isHeard && !r.Traits[name].KeepsToLimit
	return status.Transient(name) && !awaitsUpgrade && !r.Traits[name].Unbounded && !t.latest[name].Status.Unbounded
}

// gone reports whether a name is transient, and its process has stopped or has been silent for too long.
func (t *Tracker) gone(r *Roster, name string, now time.Duration) bool {
	return status.Transient(name) && t.saidGoodbye(name) ||
		t.leavesBySilence(r, name) && now-max(t.heardAt(name), t.listening) >= protocol.TransientSilence
}

// lingers reports whether a member that is gone may only be cut off, with a proof that still lets it answer reads. It
// stays in the roster meanwhile, so that the next leader knows of it. Its last proof may be later than its last report.
func (t *Tracker) lingers(r *Roster, name string, now time.Duration) bool {
	return !t.saidGoodbye(name) && now-max(t.heardAt(name), t.listening) < t.proofLife(r, name)
}

// proofLife is how long after it was last heard a process may answer reads.
func (t *Tracker) proofLife(r *Roster, name string) time.Duration {
	last, _ := t.lastReport(name)
	return cmp.Or(max(last.Status.StalenessLimit, r.Traits[name].StalenessLimit), t.UsualLimit) + protocol.Silence
}

// predecessorLingers is lingers for a process that has lost its name to another.
func (t *Tracker) predecessorLingers(r *Roster, name string, now time.Duration) bool {
	successor := t.admissions[name]
	silence := now - max(successor.silentSince, t.since, t.listening)
	return r.Traits[name].Replaced && !successor.isAlone && silence < t.proofLife(r, name)
}

// Lingering names the followers that Describe leaves out, but that could still answer reads: members that are gone,
// processes that have lost their names, those that have reported and wait for the next Progress to enrol them, and those
// that were forgotten and readmitted.
func (t *Tracker) Lingering(r *Roster, now time.Duration) (names []string) {
	for _, m := range r.Members {
		if t.gone(r, m.Name, now) && t.lingers(r, m.Name, now) {
			names = append(names, m.Name)
		} else if t.predecessorLingers(r, m.Name, now) {
			names = append(names, "the earlier process of "+m.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(t.latest)) {
		if _, member := r.index(name); !member && !r.Rules.Forgets(name) && t.lingers(r, name, now) {
			names = append(names, name)
		}
	}
	for _, d := range r.Dismissed {
		if !r.Rules.Forgets(d.Name) && !d.isAccountedFor(r) && t.mayAnswer(d, now) {
			names = append(names, "the process of "+d.Name+" that was forgotten")
		}
	}
	return names
}

// servesUntil is when a follower answers its last read, unless it is heard again.
func (t *Tracker) servesUntil(r *Roster, name string) time.Duration {
	member, _ := r.Member(name)
	_, isHeard := t.latest[name]
	if stopped := r.Traits[name].Stopped; t.saidGoodbye(name) || !isHeard && stopped != 0 && stopped == member.Start {
		return t.heardAt(name)
	}
	return t.heardAt(name) + t.proofLife(r, name)
}

// ServingSince names the followers that may have answered a read after some time, within their bounds on staleness.
func (t *Tracker) ServingSince(r *Roster, since, now time.Duration) []string {
	names := t.Lingering(r, now)
	for _, m := range r.Members {
		if t.servesUntil(r, m.Name) > since && t.latest[m.Name].Status.State != status.Stopped {
			names = append(names, m.Name)
		}
	}
	if t.departedServing != 0 && t.departedServing > since {
		names = append(names, "a replica that has left")
	}
	return names
}

// Departed says how long ago a member that has left the roster may last have answered a read, or is zero if none has.
func (t *Tracker) Departed(now time.Duration) time.Duration {
	if t.departedServing == 0 {
		return 0
	}
	return max(now-t.departedServing, 1)
}

// departures lists the transient members that are gone. It also forgets what was heard from those that the roster has
// already dropped.
func (t *Tracker) departures(r *Roster, now time.Duration) (departed []protocol.Process) {
	for _, m := range r.Members {
		if !t.gone(r, m.Name, now) {
			delete(t.missed, m.Name)
			continue
		}
		// One that has only joined may never have run. One that this leader has not heard at all was lost with the last.
		_, reported := t.lastReport(m.Name)
		if _, admitted := t.admissions[m.Name]; (reported || !admitted) && !t.saidGoodbye(m.Name) && !t.missed[m.Name] {
			t.missed[m.Name] = true
			t.lost++
		}
		if !t.lingers(r, m.Name, now) && !t.predecessorLingers(r, m.Name, now) {
			departed = append(departed, protocol.Process{Name: m.Name, Start: m.Start})
			t.departedServing = max(t.departedServing, t.servesUntil(r, m.Name))
		}
	}
	maps.DeleteFunc(t.missed, func(name string, _ bool) bool {
		_, member := r.index(name)
		return !member
	})
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(t.latest)), maps.Keys(t.admissions)) {
		if _, member := r.Member(name); member || !t.gone(r, name, now) {
			continue
		}
		t.Drop(name)
	}
	return departed
}

// Lost counts the transient members that have left the roster in this term because they fell silent.
func (t *Tracker) Lost() int { return t.lost }

// Absence is a summary of a silent member's last report. The leader sends these to the other voters, so that the next
// leader knows how long the member has been silent.
type Absence struct {
	_               struct{} `cbor:",toarray"`
	Name            string
	Age             time.Duration
	Epoch           uint64
	Position, Whole reflog.Position
	Partial         bool
	// Upstream is the first that the member lists.
	Upstream string
}

// Absences lists the silent members, up to maxRecent of them.
func (t *Tracker) Absences(r *Roster, now time.Duration) (absences []Absence) {
	for _, m := range r.Members {
		last, ok := t.lastReport(m.Name)
		if !ok || now-last.at < protocol.Silence || len(absences) == maxRecent {
			continue
		}
		n := last.Status
		absences = append(absences, Absence{
			Name: m.Name, Age: now - last.at, Epoch: n.Epoch, Position: n.Position, Whole: n.Whole, Partial: n.Partial,
			Upstream: last.traits().Home,
		})
	}
	return absences
}

// Inherit takes the Absences that an earlier leader listed at madeAt. They serve the status, and decide nothing about
// names or holds. departed is its Departed.
func (t *Tracker) Inherit(absences []Absence, departed, madeAt time.Duration) {
	if departed != 0 {
		t.departedServing = madeAt - departed
	}
	for _, a := range absences {
		t.inherited[a.Name] = heard{at: madeAt - a.Age, Report: protocol.Report{Status: status.Node{
			State: status.Unheard, Staleness: -1,
			Epoch: a.Epoch, Position: a.Position, Whole: a.Whole, Partial: a.Partial,
			Upstreams: []status.Upstream{{Name: a.Upstream}},
		}}}
	}
}
