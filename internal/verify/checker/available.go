package checker

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A node may refuse a read or a write, or leave it unanswered, while it is struck, or while so many voters are that the
// rest are no majority. No other node's outage is an excuse, since a follower can borrow any voter as its upstream, and
// the voters can elect another leader.
const (
	// grace is the time that a node has to come back once its outage has ended.
	grace = 5 * time.Second
	// restartLimit is the time that a node has to serve again, from the moment when it finds its data damaged.
	restartLimit = 10 * time.Second
)

// Outage is the time, from an event's Call to its Return, during which its node was struck.
type Outage struct {
	Cause string `json:"cause"`
	Reach Reach  `json:"reach,omitempty"`
	// ForGood marks a node that has left. Its outage does not end.
	ForGood bool `json:"for_good,omitempty"`
}

// Reach is what an outage can cause, and so excuses.
type Reach string

// The reaches.
const (
	// WholeNode excuses all that the node is asked. A voter does not count toward a majority.
	WholeNode Reach = ""
	// SomeLinks is for a voter that does not count toward a majority, but has no excuse while the others are one.
	SomeLinks Reach = "some links"
	// NoRoom is WholeNode, except that voters which are only full still prove to the others that they are current.
	NoRoom Reach = "no room"
)

// Clients is the node of an outage in which the clients themselves give up their calls.
const Clients = "the clients"

type period struct{ from, until Time }

type outage struct {
	period
	reach Reach
}

// request is what a node can be asked for.
type request struct {
	node string
	kind requestKind
}

type requestKind int

const (
	reading requestKind = iota
	writing
)

func (j *judge) learnOutage(e *Event) {
	o := outage{period{e.Call, e.Return}, e.Outage.Reach}
	if e.Outage.ForGood {
		o.until = math.MaxInt64 - grace
	}
	j.outages[e.Node] = append(j.outages[e.Node], o)
}

// checkAvailable counts only the reads that no outage excuses.
func (j *judge) checkAvailable(e *Event, refused bool, reads int) {
	if j.header.HasOutages && !j.outageExcuses(e, reading) {
		j.check(Available, !refused, e, "neither the node nor a majority was struck")
		j.Verdicts[Available].Checks += reads - 1
	}
}

// checkWritable counts only the writes that no outage excuses. One that its client gave up waiting for has failed.
func (j *judge) checkWritable(e *Event, failed bool) {
	if j.header.HasOutages && !j.outageExcuses(e, writing) {
		j.check(Writable, !failed, e, "neither the voter nor a majority was struck")
	}
}

// checkHandover excuses what a write is excused, and an heir that is not sound yet. The record does not say who had the
// lead to give, so the outage of any voter excuses too, but only while it lasts.
func (j *judge) checkHandover(e *Event) {
	var struck []period
	for _, voter := range j.header.Voters {
		for _, o := range j.outages[voter] {
			if voter == e.Handover.Heir || voter == e.Node {
				o.until += grace
			}
			struck = append(struck, o.period)
		}
	}
	if !(period{e.Call, e.Return}).meets(struck) {
		j.Steps["handover"]++
		j.checkWritable(e, e.Handover.Failure != "")
	}
}

func (j *judge) outageExcuses(e *Event, kind requestKind) bool {
	asked := request{e.Node, kind}
	if _, known := j.excuses[asked]; !known {
		excuses := slices.Concat(j.ownOutages(e.Node), j.ownOutages(Clients), j.withoutMajority(kind))
		for i := range excuses {
			excuses[i].until += grace
		}
		j.excuses[asked] = excuses
	}
	return period{e.Call, e.Return}.meets(j.excuses[asked])
}

// ownOutages returns the periods in which a node is excused whatever the state of the others.
func (j *judge) ownOutages(node string) (periods []period) {
	for _, o := range j.outages[node] {
		if o.reach != SomeLinks {
			periods = append(periods, o.period)
		}
	}
	return periods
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
		outages, restart := j.ownOutages(e.Node), period{e.Call, e.Call + restartLimit}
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
			j.outages[node] = append(j.outages[node], outage{period{p.from, p.until - grace}, WholeNode})
		}
	}
}

// withoutMajority returns the periods in which at least half of the voters were struck. For reads, it leaves out those in
// which no voter lacked anything but room.
func (j *judge) withoutMajority(kind requestKind) (periods []period) {
	type edge struct {
		at    Time
		voter string
		reach Reach
		step  int
	}
	var edges []edge
	for _, voter := range j.header.Voters {
		for _, o := range j.outages[voter] {
			edges = append(edges, edge{o.from, voter, o.reach, 1}, edge{o.until, voter, o.reach, -1})
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	struck, worseThanFull := map[string]int{}, 0
	for i, e := range edges {
		struck[e.voter] += e.step
		if struck[e.voter] == 0 {
			delete(struck, e.voter)
		}
		if e.reach != NoRoom {
			worseThanFull += e.step
		}
		if len(struck) > 0 && 2*len(struck) >= len(j.header.Voters) && (kind == writing || worseThanFull > 0) {
			periods = append(periods, period{e.at, edges[i+1].at})
		}
	}
	return periods
}
