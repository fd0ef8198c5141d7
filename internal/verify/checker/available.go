package checker

import (
	"cmp"
	"slices"
	"time"
)

// Availability says when a node may refuse a read: while it is struck, or so many voters are that the rest are no
// majority. No other node's outage is an excuse, since a follower can borrow any voter as its upstream.
type Availability struct {
	Voters []string `json:"voters"`
	// Grace is the time that a node has to come back once its excuse has ended.
	Grace time.Duration `json:"grace"`
}

// Outage is the time, from an event's Call to its Return, during which its node was struck.
type Outage struct {
	Cause string `json:"cause"`
}

// Clients is the node of an outage in which the clients themselves give up their calls.
const Clients = "the clients"

type period struct{ from, until Time }

// checkAvailable counts only the reads that no outage excuses.
func (j *judge) checkAvailable(e *Event) {
	rules, r := j.header.Availability, e.Read
	// A session that asks for less staleness than the node's own may be refused while the node changes its upstream.
	if rules == nil || r.MaxStaleness != 0 && r.MaxStaleness < j.header.MaxStaleness {
		return
	}
	if _, known := j.excuses[e.Node]; !known {
		j.excuses[e.Node] = slices.Concat(j.outages[e.Node], j.outages[Clients], j.withoutMajority(rules.Voters))
	}
	excuses := func(p period) bool { return p.from <= e.Return && e.Call <= p.until+rules.Grace }
	if !slices.ContainsFunc(j.excuses[e.Node], excuses) {
		j.check(Available, r.Outcome != Refused, e, "neither the node nor a majority was struck")
	}
}

// withoutMajority returns the periods in which at least half of the voters were struck.
func (j *judge) withoutMajority(voters []string) (periods []period) {
	type edge struct {
		at    Time
		voter string
		step  int
	}
	var edges []edge
	for _, voter := range voters {
		for _, p := range j.outages[voter] {
			edges = append(edges, edge{p.from, voter, 1}, edge{p.until, voter, -1})
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	struck := map[string]int{}
	for i, e := range edges {
		struck[e.voter] += e.step
		if struck[e.voter] == 0 {
			delete(struck, e.voter)
		}
		if 2*len(struck) >= len(voters) {
			periods = append(periods, period{e.at, edges[i+1].at})
		}
	}
	return periods
}
