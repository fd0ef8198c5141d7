package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// reportQueue bounds the batches of reports that wait for the leader's attention.
const reportQueue = 4096

// term is what this voter has heard since it became the leader.
type term struct {
	number  uint64
	began   time.Time
	tracker *roster.Tracker
	voters  map[string]voterStatus
	// duplicates have been logged.
	duplicates []string
}

type voterStatus struct {
	status.Node
	at time.Time
}

// bulletin is what the leader last told the other voters to add to their routes.
type bulletin struct {
	protocol.Claims
	Feeders []protocol.Feeder
	// Absences are for the next leader.
	Absences []roster.Absence `cbor:",omitempty"`
	at       time.Time
}

// maxFeeders keeps routes small.
const maxFeeders = 256

// feeders lists the voters and relays that followers may borrow. The caller holds mu, and leads.
func (g *Group) feeders(t *term, now time.Duration) []protocol.Feeder {
	feeders, known := t.tracker.Relays(now)
	for _, earlier := range g.bulletin.Feeders {
		sameName := func(f protocol.Feeder) bool { return f.Name == earlier.Name }
		if !known && earlier.Role == status.Relay && !slices.ContainsFunc(feeders, sameName) {
			feeders = append(feeders, earlier)
		}
	}
	for _, member := range g.core.Status().Members {
		feeders = append(feeders, protocol.Feeder{Name: member.Name, Address: member.Address, Role: status.Primary})
	}
	slices.SortFunc(feeders, func(a, b protocol.Feeder) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return feeders[:min(len(feeders), maxFeeders)]
}

var errNotLeader = errors.New("this voter does not lead the group")

// leading runs f with the lock, if this voter leads.
func (g *Group) leading(f func(t *term, r *roster.Roster, now time.Duration)) error {
	err := errNotLeader
	g.tell(func() {
		if g.refresh(); g.term != nil {
			f(g.term, g.machine.state.Load().roster, time.Since(g.opened))
			err = nil
		}
	})
	return err
}

// leaderCall is a question that any voter may be asked and only the leader can answer.
type leaderCall[Request, Reply any] struct {
	name   string
	answer func(*Group, context.Context, Request) (Reply, error)
}

var (
	joinCall    = leaderCall[protocol.Join, uint64]{"relaychain.leader.join.1", (*Group).admit}
	clusterCall = leaderCall[struct{}, status.Cluster]{"relaychain.leader.cluster.1", (*Group).describe}
	stagedCall  = leaderCall[uint64, stagedCount]{"relaychain.leader.staged.1", (*Group).countStaged}
)

func (c leaderCall[Request, Reply]) method() peer.Method[Request, Reply] {
	return peer.Method[Request, Reply]{
		Name: c.name, Servers: peer.Voters, Callers: peer.Voters,
		Refusals: append([]error{errNotLeader}, protocol.JoinRefusals...),
	}
}

func (c leaderCall[Request, Reply]) handle(g *Group, server *peer.Server) {
	c.method().Handle(server, func(ctx context.Context, _ peer.Identity, request Request) (Reply, error) {
		return c.answer(g, ctx, request)
	})
}

// ask waits out an election.
func (c leaderCall[Request, Reply]) ask(ctx context.Context, g *Group, request Request) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for {
		leader := g.consensusStatus().Leader
		switch leader {
		case "":
			err = fmt.Errorf("%s knows of no leader", g.name)
		case g.name:
			if reply, err = c.answer(g, ctx, request); !errors.Is(err, errNotLeader) {
				return reply, err
			}
		default:
			reply, err = c.method().Call(ctx, g.opts.Credentials, g.address(leader), request)
			if _, answered := errors.AsType[*peer.RemoteError](err); err == nil || answered && !errors.Is(err, errNotLeader) {
				return reply, err
			}
		}
		if !sleep(ctx, redialInterval) || g.life.Err() != nil {
			return reply, err
		}
	}
}

// Join gives a follower its start number.
func (g *Group) Join(ctx context.Context, join protocol.Join) (uint64, error) {
	return joinCall.ask(ctx, g, join)
}

func (g *Group) admit(ctx context.Context, join protocol.Join) (uint64, error) {
	if err := g.barrier(ctx); err != nil {
		return 0, err
	}
	if _, member := g.consensusStatus().Find(join.Name); member {
		return 0, fmt.Errorf("%s is in the primary group, and cannot also follow it", join.Name)
	}
	if err := g.checkShown(ctx, join.Name, join.Shown, join.Seal); err != nil {
		return 0, err
	}
	var refusal error
	if err := g.leading(func(t *term, r *roster.Roster, now time.Duration) { refusal = t.tracker.Admit(r, join, now) }); err != nil {
		return 0, err
	}
	if refusal != nil {
		return 0, refusal
	}
	o := g.order(ctx, order{Join: &joinOrder{Join: join, AtLeast: uint64(max(0, time.Now().UnixMilli()))}})
	return o.start, o.err
}

// checkShown stops the group if a follower's head contradicts it, and is of the group's own making.
func (g *Group) checkShown(ctx context.Context, name string, shown reflog.Mark, seal reflog.Seal) error {
	if g.machine.state.Load().roster.Rules.Forgets(name) || roster.Contradiction(g.store, name, shown) == "" {
		return nil
	}
	// A group whose log ends in an entry from before there were seals may have lost only such entries.
	if head := g.store.Head(); seal != reflog.NewSealer(g.opts.Credentials.GroupSecret).Of(shown) && (head.Seal != 0 || head.Position == 0) {
		err := fmt.Errorf("%s names an entry at position %d of epoch %d that does not bear the group's seal", name, shown.Position, shown.Epoch.Number)
		g.complain("ignoring a follower's false word, or that of a relay above it", err)
		return err
	}
	// The follower may only have been quicker than this voter's own store.
	if err := g.barrier(ctx); err != nil {
		return err
	}
	reason := roster.Contradiction(g.store, name, shown)
	if reason == "" {
		return nil
	}
	reason += ", so the primary was restored from a backup or has been replaced. It has stopped. " +
		"Promote the most advanced node, unless that was done already"
	g.halt(reason)
	return errors.New(reason)
}

// halt stops this voter's answers at once, and has the group record why.
func (g *Group) halt(reason string) {
	data, err := (&order{Halt: reason}).encode()
	g.tell(func() {
		if g.halted == "" && err == nil {
			g.opts.Logger.Error("stopped", "reason", reason)
			g.halted = reason
			g.core.Submit(data)
			g.refresh()
		}
	})
}

// Report passes followers' reports to the leader.
func (g *Group) Report(reports []protocol.Report) {
	switch leader := g.consensusStatus().Leader; leader {
	case "":
	case g.name:
		g.queueReports(slices.Clone(reports))
	default:
		postValue(g, leader, kindReports, reports)
	}
}

func (g *Group) queueReports(reports []protocol.Report) {
	select {
	case g.reports <- reports:
	default:
	}
}

func (g *Group) takeReports(ctx context.Context) {
	for {
		select {
		case reports := <-g.reports:
			reports = slices.DeleteFunc(reports, func(r protocol.Report) bool { return g.checkShown(ctx, r.Name, r.Shown, r.Seal) != nil })
			for i, report := range reports {
				// What an earlier epoch's follower has beyond the fork is no progress in this history.
				if head := g.store.Head(); report.Shown.Epoch != head.Epoch && protocol.Diverged(g.store, report.Shown) {
					reports[i].Durable = 0
				}
			}
			_ = g.leading(func(t *term, r *roster.Roster, now time.Duration) {
				members := g.core.Status().Membership
				for _, report := range reports {
					if _, voter := members.Find(report.Name); !voter {
						t.tracker.Observe(r, report, now)
					}
				}
			})
		case <-ctx.Done():
			return
		}
	}
}

// keepFloor commits the followers' progress and the passing of time.
func (g *Group) keepFloor(ctx context.Context) {
	var last time.Duration
	for sleep(ctx, tidyInterval) {
		var progress roster.Progress
		var due bool
		_ = g.leading(func(t *term, r *roster.Roster, now time.Duration) {
			if limits := g.settings.limits(); now-last >= limits.Interval() && g.current() {
				for _, member := range g.core.Status().Members {
					t.tracker.Drop(member.Name)
				}
				progress, due = t.tracker.Progress(r, limits, g.store.Head().Position, now)
				last = now
			}
		})
		if due {
			g.order(ctx, order{Progress: &progress}) // if it is lost, the next one makes up for it
			_ = g.leading(func(t *term, _ *roster.Roster, now time.Duration) { t.tracker.Resume(now) })
		}
	}
}

type stagedCount struct{ Have, Live int }

func (g *Group) countStaged(_ context.Context, id uint64) (count stagedCount, err error) {
	err = g.leading(func(t *term, _ *roster.Roster, now time.Duration) { count.Have, count.Live = t.tracker.Staged(id, now) })
	return count, err
}
