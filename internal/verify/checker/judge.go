package checker

import (
	"iter"
	"sort"
)

// judge holds what is known of one record.
type judge struct {
	*Report
	header Header

	// known is the highest position that any client had seen, over time, and shown the same for each node.
	known staircase
	shown map[string]*staircase
	// waited is the highest position for which wait had succeeded.
	waited staircase

	writes []*Event
	// delivered has the first account of each entry.
	delivered map[Position]*Event
	// fed is the last entry that a change feed delivered, whether or not the table had it first.
	fed Position
	log reference
	// rows has the content of each commit.
	rows map[string]*rows
	// tokens has the write that sent each token.
	tokens map[Token]*Write
	// registers has the linearizable operations on each branch name.
	registers map[string][]registerOp
	// damaged has what each node's disk has suffered so far.
	damaged map[string]damage
	// outages has the times at which each node was struck.
	outages map[string][]outage
	// excuses has the times at which each node may refuse a kind of request.
	excuses map[request][]period
	// damage has the faults that damaged a disk, and the findings of damage.
	damage []*Event
	// cutShort says that the voters were lost before the record ended.
	cutShort bool
}

// Judge checks a record against every promise. It ranges over events twice: first to learn the log and the content of
// its commits, then to compare each answer with them.
func Judge(header Header, events iter.Seq[Event]) *Report {
	j := &judge{
		Report: newReport(header.Began), header: header,
		shown: map[string]*staircase{}, delivered: map[Position]*Event{}, rows: map[string]*rows{header.Root: {}},
		tokens: map[Token]*Write{}, registers: map[string][]registerOp{}, damaged: map[string]damage{},
		outages: map[string][]outage{}, excuses: map[request][]period{},
	}
	for e := range events {
		j.learn(&e)
	}
	j.excuseRestarts()
	j.buildReference()
	j.checkWrites()
	for e := range events {
		switch {
		case e.Read != nil:
			j.checkRead(&e)
			// A session that asks for less staleness than the node's own may be refused during a change of upstream.
			if bound := e.Read.MaxStaleness; bound == 0 || bound >= header.MaxStaleness {
				j.checkAvailable(&e, e.Read.Outcome == Refused, 1)
			}
		case e.Write != nil:
			j.checkWritable(&e, e.Write.Outcome == Unknown || e.Write.Outcome == Refused && !e.Write.Declined)
		case e.Attempt != nil:
			j.checkWritable(&e, e.Attempt.Failure != "")
		case e.Handover != nil:
			j.checkHandover(&e)
		case e.Queries > 0:
			j.Queries += e.Queries
			j.checkAvailable(&e, false, e.Queries)
		case e.Delivery != nil:
			j.checkDelivery(&e)
		case e.Step != nil:
			j.Steps[e.Step.Name]++
			j.check(e.Step.Promise, e.Step.Violation == "", &e, "after the step %q", e.Step.Name)
		case e.Fault != nil:
			j.noteFault(&e)
		case e.Final != nil:
			j.check(Recovers, e.Final.Error == "", &e, "the node did not recover")
		}
	}
	j.checkLinearizable()
	j.check(Conclusive, j.Writes[OK] > 0 && j.Reads[OK] > 0, nil, "no write or no read succeeded")
	return j.Report
}

func (j *judge) learn(e *Event) {
	j.Duration = max(j.Duration, e.Return)
	switch {
	case e.Write != nil:
		j.Writes[e.Write.Outcome]++
		j.writes = append(j.writes, e)
		if e.Write.Op == Commit {
			j.tokens[e.Write.Token] = e.Write
		}
		j.known.rise(e.Return, e.Write.Position)
	case e.Read != nil:
		j.Reads[e.Read.Outcome]++
		j.show(e, max(e.Read.Position, e.Read.AtMost))
	case e.Fault != nil:
		j.cutShort = j.cutShort || e.Fault.EndsHistory
		if e.Fault.DamagesDisk || e.Fault.FindsDamage {
			j.damage = append(j.damage, e)
		}
	case e.Outage != nil:
		j.learnOutage(e)
	case e.Waited != 0:
		j.waited.rise(e.Return, e.Waited)
	case e.Delivery != nil:
		d := e.Delivery
		j.show(e, d.Position)
		if !d.Resync && j.delivered[d.Position] == nil {
			j.delivered[d.Position] = e
		}
		if !d.Resync && !d.FromTable {
			j.fed = max(j.fed, d.Position)
		}
	}
}

func (j *judge) noteFault(e *Event) {
	j.Faults[e.Fault.Kind]++
	j.damaged[e.Node] = j.damaged[e.Node].after(e)
}

func (j *judge) show(e *Event, p Position) {
	if j.shown[e.Node] == nil {
		j.shown[e.Node] = &staircase{}
	}
	j.shown[e.Node].rise(e.Return, p)
	j.known.rise(e.Return, p)
}

// staircase is the highest position so far, over time.
type staircase []step

type step struct {
	at       Time
	position Position
}

// rise takes its times in order.
func (s *staircase) rise(at Time, p Position) {
	if p > s.top() {
		*s = append(*s, step{at, p})
	}
}

func (s *staircase) top() Position {
	if len(*s) == 0 {
		return 0
	}
	return (*s)[len(*s)-1].position
}

// before is the highest position from before t.
func (s *staircase) before(t Time) Position {
	earlier := (*s)[:sort.Search(len(*s), func(i int) bool { return (*s)[i].at >= t })]
	return earlier.top()
}

// reached is when the staircase first got to p, which must not be above its top.
func (s *staircase) reached(p Position) Time {
	return (*s)[sort.Search(len(*s), func(i int) bool { return (*s)[i].position >= p })].at
}
