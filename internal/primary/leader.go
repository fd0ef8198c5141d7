package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/clocks"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// reportQueue bounds the batches of reports that wait for the leader's attention.
const reportQueue = 4096

// leadership is what a voter does for the followers while it leads: it admits them, hears their reports, and moves the
// floor. What it has heard lasts for one term. What must outlast that is committed to the roster.
type leadership struct {
	*surroundings
	seat    *seat
	links   *links
	routing *routing
	writer  *writer
	joins   joinQueue

	// opened is where the tracker's clock starts.
	opened  time.Time
	reports chan []protocol.Report
	// observed is raised after each batch of reports.
	observed parallel.Signal
	// goodbyes has a token once a follower has stopped. The roster takes that at once, since the voters may be stopped next.
	goodbyes chan struct{}
	// ownStatus is Group.Status.
	ownStatus func() status.Node
	lateness  ownLateness
	// savedDoubt is what the doubtFile has. Like lateness, it is for keepDecisions alone.
	savedDoubt clocks.Doubt

	// mu guards term. It is not the core's lock, so no write waits for the reports of a thousand followers.
	mu   sync.Mutex
	term *term
}

// term is what this voter has heard since it became the leader.
type term struct {
	began   time.Time
	tracker *roster.Tracker
	voters  map[string]voterStatus
	locks   repo.LockBoard
	// rollCalls are by ID.
	rollCalls map[string]*rollCall
	// duplicates have been logged.
	duplicates []string
	// hasNewRelay says that a relay has reported an address which the roster lacks. A repair may need that after any crash.
	hasNewRelay bool
	shortening  shortening
	// loosestLimit is the highest limit on staleness that this voter has had.
	loosestLimit time.Duration

	// These are refreshed by each call of leading.
	standing
	roster *roster.Roster
	now    time.Duration
}

type voterStatus struct {
	status.Node
	at time.Time
}

var errNotLeader = errors.New("this voter does not lead the group")

// leading runs f with the leadership's lock, if this voter leads.
func (l *leadership) leading(f func(t *term)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, now := l.seat.standing(), time.Since(l.opened)
	if s.Leader != l.name || l.life.Err() != nil {
		l.term = nil
		return errNotLeader
	}
	if l.term == nil || l.term.Term != s.Term {
		l.opts.Logger.Info("leading the primary group", "term", s.Term)
		l.term = &term{
			began: time.Now(), tracker: roster.NewTracker(now), voters: map[string]voterStatus{}, rollCalls: map[string]*rollCall{},
		}
		earlier, _ := l.routing.news()
		l.term.tracker.Inherit(earlier.Absences, earlier.Departed, earlier.at.Sub(l.opened))
	}
	l.term.standing, l.term.roster, l.term.now = s, l.seat.roster(), now
	f(l.term)
	return nil
}

// sendBulletin tells all voters what to add to their routes.
func (l *leadership) sendBulletin() {
	limit := l.ownStatus().StalenessLimit
	_ = l.leading(func(t *term) {
		t.tracker.UsualLimit = limit // replicas take it over when they join
		earlier, _ := l.routing.news()
		news := bulletin{
			NameConflicts: t.tracker.NameConflicts(t.now), Distributors: t.distributors(earlier.Distributors),
			Absences: t.tracker.Absences(t.roster, t.now), Taken: t.tracker.Taken(t.now), Hearing: !l.seat.hasHeard(),
			Departed: t.tracker.Departed(t.now), RollCalls: t.listRollCalls(), Lag: l.lags.latest.Load(),
		}
		if news.Hearing {
			news.Missing = l.missingWitnesses(t)
		}
		l.routing.takeBulletin(news)
		postValue(l.links, kindBulletin, news, t.others()...)
		duplicates := t.tracker.Duplicates(t.now)
		for _, name := range duplicates {
			if !slices.Contains(t.duplicates, name) {
				l.opts.Logger.Warn("refused a second process with the same identity", "name", name)
			}
		}
		t.duplicates = duplicates
	})
}

// maxDistributors keeps routes small.
const maxDistributors = 256

// distributors lists the voters and relays that followers may borrow. A new leader keeps the earlier relays until it
// knows better.
func (t *term) distributors(earlier []protocol.Distributor) []protocol.Distributor {
	distributors, known := t.tracker.Relays(t.now)
	for _, old := range earlier {
		sameName := func(f protocol.Distributor) bool { return f.Name == old.Name }
		if !known && old.Role == status.Relay && !slices.ContainsFunc(distributors, sameName) {
			distributors = append(distributors, old)
		}
	}
	for _, member := range t.Members {
		voter := protocol.Distributor{Name: member.Name, Address: member.Address, Role: status.Primary}
		distributors = append(distributors, voter)
	}
	slices.SortFunc(distributors, func(a, b protocol.Distributor) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return distributors[:min(len(distributors), maxDistributors)]
}

// Join gives a follower its start number.
func (g *Group) Join(ctx context.Context, join protocol.Join) (uint64, error) {
	return g.calls.join.ask(ctx, join)
}

func (l *leadership) admit(ctx context.Context, join protocol.Join) (uint64, error) {
	if err := l.seat.checkCurrent(ctx); err != nil {
		return 0, err
	}
	if _, member := l.seat.standing().Find(join.Name); member {
		return 0, fmt.Errorf("%s is in the primary group, and cannot also follow it", join.Name)
	}
	if err := l.checkShown(ctx, join.Name, join.Shown, join.MAC, 0); err != nil {
		return 0, err
	}
	if err := l.checkProvenance(join.Name, join.Role, join.Provenance, join.Claim); err != nil {
		return 0, err
	}
	if err := roster.CheckJoin(join); err != nil { // it would share a command with others
		return 0, err
	}
	join.Provenance = protocol.Provenance{} // the Raft log has no use for it
	var refusal error
	err := l.leading(func(t *term) { refusal = t.tracker.Admit(t.roster, join, t.now) })
	if err != nil || refusal != nil {
		return 0, cmp.Or(err, refusal)
	}
	earlier, _ := l.seat.roster().Member(join.Name)
	start, err := l.joins.commit(ctx, join)
	if isFirstTry := err == nil && start != earlier.Start; isFirstTry && join.Unbounded && status.Transient(join.Name) {
		awaitWaiver(ctx, l.store, protocol.Process{Name: join.Name, Start: start})
	}
	return start, err
}

// checkProvenance refuses what a relay says in the name of a follower that has not signed it.
func (l *leadership) checkProvenance(name string, role status.Role, from protocol.Provenance, claim func() []byte) error {
	if !from.Relayed {
		return nil
	}
	err := l.opts.Credentials.CheckVouched(name, role, claim(), from.Signature)
	if err != nil {
		l.seat.complain("ignoring what a relay says in another follower's name", err)
	}
	return err
}

// checkShown stops the group if a follower has an entry that the group once made and no longer has. The entry's MAC
// proves that the group made it. unixMicro is the follower's clock, or zero.
func (l *leadership) checkShown(ctx context.Context, name string, shown reflog.Mark, mac reflog.MAC, unixMicro int64) error {
	if l.seat.roster().Rules.Forgets(name) || l.contradiction(name, shown, unixMicro) == "" {
		return nil
	}
	if mac != reflog.NewSigner(l.opts.Credentials.GroupSecret).Of(shown) {
		err := fmt.Errorf("%s names an entry at position %d of epoch %d that does not bear the group's MAC",
			name, shown.Position, shown.Epoch.Number)
		l.seat.complain("ignoring a follower's false word, or that of a relay above it", err)
		return err
	}
	// The follower may only have been quicker than this voter's own store.
	if err := l.seat.checkCurrent(ctx); err != nil {
		return err
	}
	reason := l.contradiction(name, shown, unixMicro)
	if reason == "" {
		return nil
	}
	reason += ", so the primary was restored from a backup or has been replaced. It has stopped. " +
		"Promote the most advanced node, unless that was done already"
	l.seat.halt(reason)
	return errors.New(reason)
}

// contradiction goes by the follower's clock too, since the one that numbered the group's epoch may still be fast.
func (l *leadership) contradiction(name string, shown reflog.Mark, unixMicro int64) string {
	rivalryAt := func(now time.Time) string { return l.seat.roster().Rivalry(l.store.Head(), name, shown.Epoch, now) }
	reason := cmp.Or(roster.Contradiction(l.store, name, shown), rivalryAt(time.Now()))
	if reason == "" && unixMicro != 0 {
		return rivalryAt(time.UnixMicro(unixMicro))
	}
	return reason
}

// Report passes followers' reports to the leader. They also take any detour that this voter's barriers take, or the
// followers would go on getting proofs while the leader takes them for gone.
func (g *Group) Report(reports []protocol.Report) {
	s := g.seat.standing()
	g.reportDirectly(s.Leader, reports)
	if s.WayToLeader != s.Leader {
		postValue(g.links, kindReportsForLeader, reports, s.WayToLeader)
	}
}

func (g *Group) reportDirectly(leader string, reports []protocol.Report) {
	switch leader {
	case "":
	case g.name:
		g.leadership.queue(slices.Clone(reports))
	default:
		postValue(g.links, kindReports, reports, leader)
	}
}

func (l *leadership) queue(reports []protocol.Report) {
	select {
	case l.reports <- reports:
	default:
	}
}

func (l *leadership) observe(ctx context.Context, reports []protocol.Report) {
	isFalse := func(r protocol.Report) bool {
		// An entry's MAC proves by itself that the group has lost the entry, whoever shows it.
		return l.checkShown(ctx, r.Name, r.Shown, r.MAC, r.UnixMicro) != nil ||
			l.checkProvenance(r.Name, r.Status.Role, r.Provenance, r.Claim) != nil
	}
	reports = slices.DeleteFunc(reports, isFalse)
	l.noteClocks(reports)
	_ = l.leading(func(t *term) {
		for _, report := range reports {
			// What an earlier epoch's follower has beyond the fork is no progress in this history.
			if report.Shown.Epoch != l.store.Head().Epoch && protocol.Diverged(l.store, report.Shown) {
				report.Durable = 0
			}
			if _, voter := t.Find(report.Name); !voter {
				t.tracker.Observe(t.roster, report, t.now)
				if report.Status.Role == status.Relay && report.Status.Peer != "" && report.Status.Peer != t.roster.Traits[report.Name].Peer {
					t.hasNewRelay = true
				}
			}
		}
	})
	l.observed.Raise()
	if slices.ContainsFunc(reports, func(r protocol.Report) bool { return r.Leaving }) {
		parallel.Wake(l.goodbyes)
	}
}

// keepFloor commits the followers' progress and the passing of time.
func (l *leadership) keepFloor(ctx context.Context) {
	var last time.Duration
	for parallel.AwaitFor(ctx, l.goodbyes, tidyInterval) || ctx.Err() == nil {
		var progress roster.Progress
		var due bool
		_ = l.leading(func(t *term) {
			voters := l.census(t)
			var steps map[string]bool
			if l.seat.hasHeard() { // the hearing goes by who was in step before it
				steps = t.tracker.ChangesOfStep(t.roster, t.now)
			}
			if limits := l.limits(voters); (t.now-last >= limits.Interval() || t.hasNewRelay || len(steps) > 0) && t.current {
				for _, member := range t.Members {
					t.tracker.Drop(member.Name)
				}
				progress, due = t.tracker.Progress(t.roster, limits, l.store.Head().Position, t.now)
				progress.Limits, progress.Steps, due = voters.untilComplete(limits), steps, due || len(steps) > 0
				if !l.seat.hasHeard() { // a joined replica that is silent may be the one that has more
					progress.Departures = nil
				}
				progress.Term, last, t.hasNewRelay = t.Term, t.now, false
			}
		})
		if len(progress.Departures) > 0 { // the next leader must know of them once they are out of the roster
			l.sendBulletin()
		}
		if due {
			progress.MinHistory = max(progress.MinHistory, l.roomyHistory())
			l.seat.order(ctx, command.Order{Progress: &progress}) // if it is lost, the next one makes up for it
			_ = l.leading(func(t *term) { t.tracker.Resume(t.now) })
		}
	}
}
