package checker

import (
	"cmp"
	"slices"
	"time"
)

// A node may refuse a read while it is struck, or while so many voters are that the rest are no majority. No other
// node's outage is an excuse, since a follower can borrow any voter as its upstream.
const (
	// grace is the time that a node has to come back once its outage has ended.
	grace = 5 * time.Second
	// restartLimit is the time that a node has to serve again, from the moment when it finds its data damaged.
	restartLimit = 10 * time.Second
)

// Outage is the time, from an event's Call to its Return, during which its node was struck.
type Outage struct {
	Cause string `json:"cause"`
}

// Clients is the node of an outage in which the clients themselves give up their calls.
const Clients = "the clients"

type period struct{ from, until Time }

// checkAvailable counts only the reads that no outage excuses.
func (j *judge) checkAvailable(e *Event, refused bool, reads int) {
	if j.header.HasOutages && !j.outageExcuses(e) {
		j.check(Available, !refused, e, "neither the node nor a majority was struck")
		j.Verdicts[Available].Checks += reads - 1
	}
}

func (j *judge) outageExcuses(e *Event) bool {
	if _, known := j.excuses[e.Node]; !known {
		excuses := slices.Concat(j.outages[e.Node], j.outages[Clients], j.withoutMajority(j.header.Voters))
		for i := range excuses {
			excuses[i].until += grace
		}
		j.excuses[e.Node] = excuses
	}
	return period{e.Call, e.Return}.meets(j.excuses[e.Node])
}

func (p period) meets(others []period) bool {
	return slices.ContainsFunc(others, func(o period) bool { return o.from <= p.until && p.from <= o.until })
}

// excuseRestarts gives a node one restart for each time that its disk was damaged, from the moment when it finds that.
// To start afresh with no such cause is a violation. A restart that meets an outage uses up no cause, because a node
// that is killed before it has discarded its data finds the same damage again.
func (j *judge) excuseRestarts() {
	causes, restarts := map[string]int{}, map[string][]period{}
	for _, e := range j.damage {
		outages, restart := j.outages[e.Node], period{e.Call, e.Call + restartLimit}
		continues := func(p period) bool { return e.Call <= p.until && !(period{p.from, e.Call}).meets(outages) }
		switch {
		case e.Fault.DamagesDisk:
			causes[e.Node]++
		case slices.ContainsFunc(restarts[e.Node], continues): // a node says it twice
		case causes[e.Node] == 0:
			j.check(Recovers, false, e, "the node discarded data that no fault had damaged")
		default:
			restarts[e.Node] = append(restarts[e.Node], restart)
			if !restart.meets(outages) {
				causes[e.Node]--
			}
		}
	}
	for node, periods := range restarts {
		for _, p := range periods { // the limit includes the grace that every outage gets
			j.outages[node] = append(j.outages[node], period{p.from, p.until - grace})
		}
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
