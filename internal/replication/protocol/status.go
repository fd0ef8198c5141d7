package protocol

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	// unreachableAfter is how long an upstream may be down before that is a problem. It covers a restart, and nodes
	// that start in any order.
	unreachableAfter = 5 * time.Second
	// resyncShownFor is how long a resync stays among the problems.
	resyncShownFor = 10 * time.Minute
)

// Status is the node's account of itself.
func (f *Follower) Status(now time.Duration) status.Node {
	head := f.host.Head()
	node := status.Node{
		Self: f.config.Self, State: f.State(now), Epoch: head.Epoch.Number, Position: head.Position,
		Durable: f.host.Durable().Position, Oldest: f.host.Oldest(), Floor: f.rules.Floor,
		Staleness: -1, Problems: f.Problems(now), Feeds: f.Feeds(), Start: f.start, OwnDelay: f.ownDelay.present,
	}
	if f.freshness.Settled != 0 {
		node.Staleness = now - f.freshness.CurrentAt
	}
	for _, u := range f.upstreams {
		if !u.listed() && u != f.parent.upstream {
			continue // a short cut shows among the feeds
		}
		node.Upstreams = append(node.Upstreams, status.Upstream{
			Address: u.address, Name: u.name, Connected: u.heard() && now-u.heardAt < silentAfter,
			Following: u == f.parent.upstream, Borrowed: !u.listed(), Position: u.offer.Head.Position, RoundTrip: u.measured,
		})
	}
	f.host.Describe(&node)
	return node
}

// State says in one word whether the node may answer reads, and if not, why.
func (f *Follower) State(now time.Duration) status.State {
	switch {
	case f.Freshness().Within(now, f.config.Settings.MaxStaleness):
		return status.Ready
	case f.outlived != nil || f.refusal != nil:
		return status.Stopped
	case f.config.Settings.ServeUnproven:
		return status.Unproven
	case f.start == 0:
		return status.Joining
	case f.jobs[Snapshot].running:
		return status.Copying
	}
	return status.Stale
}

// Problems lists what an operator should know. A problem keeps the same text while it lasts.
func (f *Follower) Problems(now time.Duration) []status.Problem {
	var problems []status.Problem
	for _, problem := range []*status.Problem{f.outlived, f.refusal, f.keepersProblem()} {
		if problem != nil {
			problems = append(problems, *problem)
		}
	}
	for _, u := range f.upstreams {
		if problem, found := f.problemWith(now, u); found {
			problems = append(problems, problem)
		}
	}
	if f.resync != nil && now-f.resyncAt < resyncShownFor {
		problems = append(problems, *f.resync)
	}
	return problems
}

func (f *Follower) problemWith(now time.Duration, u *upstream) (problem status.Problem, found bool) {
	self := f.config.Self.Name
	switch {
	case !u.listed():
		detail := fmt.Sprintf("%s follows %s, which it does not list, until one of its own upstreams has recovered",
			self, u.name)
		return status.Problem{Kind: status.Borrowed, Detail: detail}, u == f.parent.upstream
	case !u.heard():
		mayPass := u.failure.Kind == status.Unreachable && now-u.downAt < unreachableAfter
		return u.failure, u.failure.Kind != "" && !mayPass
	case now-u.heardAt >= unreachableAfter:
		return status.Problem{Kind: status.Unreachable, Upstream: u.address, Detail: fmt.Sprintf(
			"%s cannot follow %s: it has sent nothing lately", self, u.address)}, true
	case u.fork != "":
		return status.Problem{Kind: status.Fork, Detail: u.fork}, true
	case u.offer.Route.Forked != "" && f.wayUp() == nil:
		return status.Problem{Kind: status.Fork, About: u.offer.Route.Forked, Detail: fmt.Sprintf(
			"%s is below %s, which has another history than the primary and has stopped; mend that first",
			self, u.offer.Route.Forked)}, true
	case u.listedCycle:
		return status.Problem{Kind: status.Cycle, Detail: fmt.Sprintf(
			"%s -> %s is a cycle", strings.Join(u.cycle, " -> "), self)}, true
	case slices.Contains(u.offer.Route.Chain, self):
		ring := u.offer.Route.Chain[slices.Index(u.offer.Route.Chain, self):]
		return status.Problem{Kind: status.Cycle, Detail: fmt.Sprintf(
			"%s -> %s is a cycle, in which no relay lists a way to the primaries", strings.Join(ring, " -> "), self)}, true
	case u == f.parent.upstream && len(u.offer.Route.Path) > MaxHops:
		return status.Problem{Kind: TooDeep, Detail: fmt.Sprintf(
			"%s is %d hops below a primary, and the limit is %d; give it an upstream that is nearer to the primaries",
			self, len(u.offer.Route.Path), MaxHops)}, true
	case f.rules.Forgets(u.name):
		return status.Problem{Kind: status.Forgotten, Upstream: u.address, Detail: fmt.Sprintf(
			"%s lists %s, which was forgotten, as an upstream", self, u.name)}, true
	}
	return problem, false
}
