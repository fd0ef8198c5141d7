package roster

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// Tracker is what one leader has heard during one term. Times are readings of that leader's clock.
type Tracker struct {
	// UsualLimit stands in for the StalenessLimit of a member that has told no leader its own.
	UsualLimit time.Duration

	since time.Duration
	// counted is the time up to which Progress commands account.
	counted time.Duration
	// interval is that of the limits at the last Progress. The next call may be that late, even if they are lower by then.
	interval time.Duration
	// listening is the time since which this leader has run without a pause, and so could have heard reports.
	listening time.Duration
	// lost counts the transient members that went without a goodbye. missed has those of them that are still known.
	lost   int
	missed map[string]bool
	// departedServing is the latest servesUntil of a member that has left the roster.
	departedServing time.Duration
	// inherited is what the previous leader had last heard of the members that were silent then.
	inherited  map[string]heard
	latest     map[string]heard
	admissions map[string]admission
	// dismissedAt is when this leader first saw each of Roster.Dismissed.
	dismissedAt map[Dismissal]time.Duration
	// recordedBy has, for each waiver that is yet to be granted, a position that includes its record.
	recordedBy map[string]reflog.Position
	// superseded has the processes that still report although they have lost their name. rivals has the processes whose
	// Join was refused. twins has the names that two live processes are known to use.
	superseded recent[protocol.Process]
	rivals     recent[protocol.Rival]
	twins      recent[string]
}

// recent has the time at which each key was last seen.
type recent[K comparable] map[K]time.Duration

// maxRecent keeps routes small.
const maxRecent = 1024

func (r recent[K]) see(key K, now time.Duration) {
	if _, ok := r[key]; ok || len(r) < maxRecent {
		r[key] = now
	}
}

// since forgets the keys that were not seen after a time, and lists the rest in order.
func (r recent[K]) since(then time.Duration, compare func(a, b K) int) []K {
	maps.DeleteFunc(r, func(_ K, at time.Duration) bool { return at <= then })
	return slices.SortedFunc(maps.Keys(r), compare)
}

type heard struct {
	protocol.Report
	// storedAt is when Stored last changed.
	at, storedAt time.Duration
}

// traits has no Home until the member has reached that upstream.
func (h heard) traits() Traits {
	traits := Traits{StalenessLimit: h.Status.StalenessLimit, Unbounded: h.Status.Unbounded}
	if listed := h.Status.Upstreams; len(listed) > 0 && CheckName(listed[0].Name) == nil {
		traits.Home = listed[0].Name
	}
	if h.Status.Role == status.Relay && CheckName(h.Status.Peer) == nil {
		traits.Peer = h.Status.Peer
	}
	// A report of another history has Durable set to zero.
	if own := min(h.Status.Durable, h.Status.Whole); h.Durable > 0 && own > h.Durable {
		traits.Own = own
	}
	if h.Leaving {
		traits.Stopped = h.Start
	}
	if CheckName(h.Status.HTTP) == nil {
		traits.HTTP = h.Status.HTTP
	}
	return traits
}

// admission is an admitted Join, which may not be in the roster yet.
type admission struct {
	instance uint64
	place    string
	began    time.Duration
	at       time.Duration
	// isAlone says that all earlier processes of the name are known to have stopped.
	isAlone bool
	// silentSince is when the last of those was last heard.
	silentSince time.Duration
}

// NewTracker starts a term.
func NewTracker(now time.Duration) *Tracker {
	return &Tracker{
		since: now, counted: now, listening: now, missed: map[string]bool{},
		inherited: map[string]heard{}, latest: map[string]heard{}, admissions: map[string]admission{},
		superseded: recent[protocol.Process]{}, rivals: recent[protocol.Rival]{}, twins: recent[string]{},
		dismissedAt: map[Dismissal]time.Duration{},
	}
}

// Observe takes a follower's report. The caller has checked its provenance and Contradiction, and has set Durable to
// zero if the report is of another history.
func (t *Tracker) Observe(r *Roster, report protocol.Report, now time.Duration) {
	member, _ := r.Member(report.Name)
	last, known := t.latest[report.Name]
	switch {
	case report.Start == 0 || r.Rules.Forgets(report.Name) || !known && len(t.latest) >= MaxMembers:
	case report.Start > max(member.Start, math.MaxInt64): // no primary gave it, and no Join could outnumber it
	case report.Start < max(member.Start, last.Start):
		if report.Leaving {
			delete(t.superseded, report.Process)
		} else {
			t.superseded.see(report.Process, now)
		}
	case report.Start > last.Start || report.Counter > last.Counter:
		if report.Stored != last.Stored {
			last.storedAt = now
		}
		t.latest[report.Name] = heard{Report: report, at: now, storedAt: last.storedAt}
	}
}

// Admit decides whether a Join may be proposed. Its error wraps one of protocol.JoinRefusals.
func (t *Tracker) Admit(r *Roster, join protocol.Join, now time.Duration) error {
	if r.Rules.Forgets(join.Name) {
		return fmt.Errorf("%s: %w", join.Name, protocol.ErrForgotten)
	}
	member, joined := r.Member(join.Name)
	holder, admitted := t.admissions[join.Name]
	if !admitted {
		holder = admission{instance: member.Instance, place: member.Place, began: member.Began}
	}
	last, reported := t.latest[join.Name]
	// A report from before the latest admission is from a process that has lost the name.
	reported = reported && last.Start >= member.Start && (!admitted || last.at > holder.at)
	switch {
	case holder.instance == join.Instance ||
		holder.place == join.Place && join.Place != "" && holder.began <= join.Began:
	case reported && !last.Leaving && now-last.at < protocol.Silence,
		!reported && admitted && now-holder.at < protocol.Silence:
		t.rivals.see(protocol.Rival{Name: join.Name, Instance: join.Instance}, now)
		// A recent report does not prove that the holder is alive, since reports can be delayed for any time. Only a
		// report that names this rival does.
		if !reported || !slices.Contains(last.Rivals, join.Instance) {
			return fmt.Errorf("%s: %w", join.Name, protocol.ErrTaken)
		}
		if join.Refused {
			t.twins.see(join.Name, now)
		}
		return fmt.Errorf("%s: %w", join.Name, protocol.ErrDuplicate)
	case joined && !reported && now-t.since < protocol.Silence:
		return fmt.Errorf("%s: %w, for all that this leader knows yet", join.Name, protocol.ErrTaken)
	}
	if holder.instance != join.Instance {
		delete(t.twins, join.Name)
	}
	isAlone := t.saidGoodbye(join.Name) && !r.Traits[join.Name].Replaced ||
		holder.instance == join.Instance && holder.isAlone
	if admitted || len(t.admissions) < MaxMembers {
		t.admissions[join.Name] = admission{
			instance: join.Instance, place: join.Place, began: join.Began, at: now,
			isAlone: isAlone, silentSince: t.heardAt(join.Name),
		}
	}
	return nil
}

// Progress returns the command to propose, or false if it would change nothing. Call it every limits.Interval(). One
// command counts at most two intervals or two seconds, so no hold expires because the leader was paused or its clock
// jumped.
func (t *Tracker) Progress(r *Roster, limits Limits, head reflog.Position, now time.Duration) (Progress, bool) {
	most := 2 * max(limits.Interval(), time.Second)
	if now-t.counted > max(most, 2*t.interval) {
		t.listening = now
	}
	t.interval = limits.Interval()
	p := Progress{Limits: limits, Elapsed: min(max(now-t.counted, 0), most), Departures: t.departures(r, now)}
	t.counted, p.Outlived = now, t.outlived(r, now)
	for _, name := range slices.Sorted(maps.Keys(t.latest)) {
		last := t.latest[name]
		a := Advance{Name: name, Role: last.Status.Role, Start: last.Start, Durable: last.Durable, Copied: last.Copied}
		member, _ := r.Member(name)
		noted := member
		noted.note(a, head)
		if r.Rules.Forgets(name) {
			t.Drop(name)
			continue
		} else if t.gone(r, name, now) || a.Start < member.Start {
			continue
		}
		if a.Start > member.Start || noted != member {
			p.Advances = append(p.Advances, a)
		}
		traits := last.traits().over(r.Traits[name])
		traits.Replaced = t.predecessorLingers(r, name, now)
		if traits != r.Traits[name] {
			p.Traits = withTraits(p.Traits, name, traits)
		}
	}
	return p, len(p.Advances)+len(p.Departures)+len(p.Traits)+len(p.Outlived) > 0 || !r.settled(limits, head)
}

// Drop forgets what was heard from a follower, which Progress would otherwise enrol again.
func (t *Tracker) Drop(name string) {
	delete(t.latest, name)
	delete(t.admissions, name)
	delete(t.inherited, name)
	delete(t.missed, name)
}

// Resume restarts the count of time. Call it once a Progress command is applied: the command samples the log at that
// moment, so the time since it was made must not count towards the sample's age.
func (t *Tracker) Resume(now time.Duration) { t.counted = now }

// NameConflicts lists the recent conflicts, for the leader to put in its route.
func (t *Tracker) NameConflicts(now time.Duration) protocol.NameConflicts {
	return protocol.NameConflicts{
		Superseded: t.superseded.since(now-protocol.Silence, func(a, b protocol.Process) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Start, b.Start))
		}),
		Rivals: t.rivals.since(now-twinsShownFor, func(a, b protocol.Rival) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Instance, b.Instance))
		}),
	}
}

// twinsShownFor bridges the time between a rival's Joins, even over slow links.
const twinsShownFor = 2 * protocol.Silence

// Duplicates lists the names that two live processes have used lately, in order.
func (t *Tracker) Duplicates(now time.Duration) []string {
	return t.twins.since(now-twinsShownFor, cmp.Compare[string])
}

// Prefetched counts the followers that are live and serving, and those of them that have the shipment id or do not want
// it.
func (t *Tracker) Prefetched(id uint64, now time.Duration) (have, live int) {
	for _, last := range t.latest {
		if last.Leaving || now-last.at >= protocol.Silence || last.Status.State != status.Ready {
			continue
		}
		live++
		if slices.Contains(last.Prefetched, id) {
			have++
		}
	}
	return have, live
}

// Relays lists the relays that have reported in this term, in no order. known is false until all have had time to
// report.
func (t *Tracker) Relays(now time.Duration) (relays []protocol.Distributor, known bool) {
	for name, last := range t.latest {
		if last.Status.Role == status.Relay && last.Status.Peer != "" {
			relays = append(relays, protocol.Distributor{Name: name, Address: last.Status.Peer, Role: status.Relay})
		}
	}
	return relays, now-t.since >= protocol.Silence
}

// Describe returns the members as the leader sees them, in order of name, and the problems that it has with them.
func (t *Tracker) Describe(
	r *Roster, limits Limits, now time.Duration,
) (members []status.Member, problems []status.Problem) {
	for _, m := range r.Members {
		if t.gone(r, m.Name, now) {
			continue
		}
		member, silent := status.Member{Age: -1, Held: m.Held}, now-t.heardAt(m.Name)
		if last, ok := t.lastReport(m.Name); ok {
			member.Node, member.Age = last.Status, now-last.at
		} else {
			member.Node = status.Node{State: status.Unheard, Position: m.Durable, Staleness: -1}
			if home := r.Traits[m.Name].Home; home != "" {
				member.Upstreams = []status.Upstream{{Name: home}}
			}
		}
		if _, hasReported := t.latest[m.Name]; !hasReported {
			member.Peer, member.Durable = r.Traits[m.Name].Peer, m.Durable
		}
		member.Name, member.Role = m.Name, m.Role
		// A joined replica acts on these, so they must be committed, and no later report may have taken them back.
		member.Unbounded = r.Traits[m.Name].Unbounded && (member.Unbounded || member.Age < 0)
		member.StalenessLimit = min(member.StalenessLimit, r.Traits[m.Name].StalenessLimit)
		members = append(members, member)
		if limits.Expired(m) {
			problems = append(problems, status.Problem{Kind: status.HoldExpired, About: m.Name, Detail: fmt.Sprintf(
				"%s has been behind without progress for over %s, and is resynced if the floor passes it",
				m.Name, limits.Hold)})
		} else if silent >= protocol.Silence {
			problems = append(problems, status.Problem{Kind: status.Silent, About: m.Name, Detail: fmt.Sprintf(
				"%s has not reported for %s; %s", m.Name, silent.Round(time.Second), t.cureOfSilence(r, m.Name))})
		}
	}
	for _, name := range t.Duplicates(now) {
		problems = append(problems, status.Problem{Kind: status.Duplicate, About: name, Detail: fmt.Sprintf(
			"two processes run as %s, and one is refused: stop it, or give it a name of its own", name)})
	}
	return members, problems
}

// Contradiction says why a follower's head proves that the primary has lost entries, or returns "". A follower that is
// ahead proves it only if log was read after a read barrier that began once shown had arrived. A follower of an earlier
// epoch proves nothing, since its history is the abandoned one.
func Contradiction(log protocol.Log, name string, shown reflog.Mark) string {
	head := log.Head()
	switch {
	case shown.Epoch.Number < head.Epoch.Number:
	case shown.Epoch.Number > head.Epoch.Number:
		return fmt.Sprintf("%s is in epoch %d, and this primary in epoch %d",
			name, shown.Epoch.Number, head.Epoch.Number)
	case shown.Position > head.Position:
		return fmt.Sprintf("%s has entries up to %d, and this primary only up to %d",
			name, shown.Position, head.Position)
	case protocol.Diverged(log, shown):
		return fmt.Sprintf("%s has another entry at position %d than this primary", name, shown.Position)
	}
	return ""
}
