package workload

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Kind is what a change does. Each makes exactly one log entry.
type Kind string

// The kinds of change.
const (
	Edit    Kind = "edit"    // commits a change to one row
	Create  Kind = "create"  // often under a name that was just deleted
	Rewrite Kind = "rewrite" // forces a branch to its parent or to another branch
	Delete  Kind = "delete"
	Rename  Kind = "rename"
)

// Change is one planned write.
type Change struct {
	// Index is the change's place in Plan.Changes.
	Index int
	// At is when the change is due, from the start of the run.
	At        time.Duration
	Kind      Kind
	Statement string
	// After lists the earlier changes that use the same branches, and so must be confirmed first.
	After []int
	// Probe is a read whose answer the change alters.
	Probe Query
}

// Churn is how many changes a plan has, and when.
type Churn struct {
	Count int
	// Over is the time that they are spread over; with zero, all are due at once.
	Over      time.Duration
	OnlyEdits bool
	// Run tells apart the runs on one database, so that none writes rows that an earlier one left in the store.
	Run uint64
}

// The shape of the churn.
const (
	burstSize = 10
	burstGap  = 10 * time.Millisecond
	// burstOdds makes about a fifth of all changes come in bursts.
	burstOdds = 40
	// hotOdds is one in how many changes go to a branch by its popularity with readers. The others go to any.
	hotOdds = 10
)

// step is a state that a branch takes, and the index of the change that brings it about.
type step struct {
	state
	change int
}

// Plan is all the changes of one run, in the order in which they are due. It never changes once made.
type Plan struct {
	Catalog
	Churn
	Changes []Change

	start   []state
	history map[Branch][]step
}

// NewPlan returns the same plan for the same arguments.
func NewPlan(catalog Catalog, churn Churn) *Plan {
	plan := &Plan{Catalog: catalog, Churn: churn, start: make([]state, catalog.Branches), history: map[Branch][]step{}}
	for b := range plan.start {
		plan.start[b] = catalog.initial(Branch(b))
	}
	r := rand.New(rand.NewPCG(catalog.Seed, ^churn.Run))
	p := planner{Plan: plan, rand: r, hot: newZipf(r, defaultSkew, int64(catalog.Branches)), names: catalog.Branches,
		lastUse: map[Branch]int{}}
	for i, at := range schedule(r, churn) {
		p.next = Change{Index: i, At: at}
		for !p.attempt() {
		}
		plan.Changes = append(plan.Changes, p.next)
	}
	return plan
}

// Touched lists the branches that the plan alters.
func (p *Plan) Touched() []Branch { return slices.Sorted(maps.Keys(p.history)) }

// Steps is the number of alterations to refs in the plan: a rename makes two.
func (p *Plan) Steps() (n int) {
	for _, steps := range p.history {
		n += len(steps)
	}
	return n
}

func (p *Plan) first(b Branch) state {
	if int(b) < len(p.start) {
		return p.start[b]
	}
	return state{}
}

func (p *Plan) last(b Branch) state {
	if steps := p.history[b]; len(steps) > 0 {
		return steps[len(steps)-1].state
	}
	return p.first(b)
}

// schedule scatters lone changes and bursts at random.
func schedule(r *rand.Rand, churn Churn) []time.Duration {
	times := make([]time.Duration, 0, churn.Count)
	for len(times) < churn.Count {
		at, size := time.Duration(r.Float64()*float64(churn.Over)), 1
		if r.IntN(burstOdds) == 0 {
			size = burstSize
		}
		for range min(size, churn.Count-len(times)) {
			times = append(times, min(at, churn.Over))
			at += time.Duration(r.ExpFloat64() * float64(burstGap))
		}
	}
	slices.Sort(times)
	return times
}

type planner struct {
	*Plan
	rand *rand.Rand
	hot  zipf
	next Change
	// names counts the names used so far; deleted lists those that are free again, the latest last.
	names   int
	deleted []Branch
	lastUse map[Branch]int
}

// attempt fills in the next change, unless the dice ask for one that cannot be made or seen.
func (p *planner) attempt() bool {
	b := p.liveBranch()
	switch roll := p.rand.IntN(100); {
	case p.OnlyEdits || roll < 45:
		revision := mapdata.Revision(p.Run+1)<<32 + mapdata.Revision(p.next.Index)
		head := &commit{parent: p.last(b).head, row: p.anyRow(p.rand), revision: revision}
		p.record(Edit, p.update(b.String(), head), b, state{true, head})
	case roll < 64:
		name := p.freeName()
		p.use(b)
		p.record(Create, branchCall(name.String(), b.String()), name, p.last(b))
	case roll < 77:
		return p.rewrite(b)
	case roll < 96:
		if p.names-len(p.deleted) <= (p.Branches+1)/2 {
			return false
		}
		p.record(Delete, branchCall("-D", b.String()), b, state{})
		p.deleted = append(p.deleted, b)
	default:
		name := p.freeName()
		p.record(Rename, branchCall("-m", b.String(), name.String()), name, p.last(b))
		p.set(b, state{})
		p.deleted = append(p.deleted, b)
	}
	return true
}

func (p *planner) rewrite(b Branch) bool {
	old, source := p.last(b).head, p.liveBranch()
	if old == nil {
		return false
	}
	head, target := old.parent, b.String()+"~1"
	toSource := p.rand.IntN(2) == 0
	if toSource {
		head, target = p.last(source).head, source.String()
	}
	if head.revisionOf(old.row) == old.revision {
		return false
	}
	if toSource {
		p.use(source)
	}
	p.record(Rewrite, branchCall("-f", b.String(), target), b, state{true, head})
	p.next.Probe.Row = old.row
	return true
}

func (p *planner) liveBranch() Branch {
	for {
		b := Branch(p.rand.IntN(p.names))
		if p.rand.IntN(hotOdds) == 0 {
			b = Branch(p.hot.rank())
		}
		if p.last(b).exists {
			return b
		}
	}
}

func (p *planner) freeName() Branch {
	if n := len(p.deleted); n > 0 && p.rand.IntN(10) > 0 {
		name := p.deleted[n-1]
		p.deleted = p.deleted[:n-1]
		return name
	}
	p.names++
	return Branch(p.names - 1)
}

func (p *planner) record(kind Kind, statement string, b Branch, after state) {
	p.next.Kind, p.next.Statement, p.next.Probe = kind, statement, after.probe(b)
	p.set(b, after)
}

func (p *planner) set(b Branch, after state) {
	p.use(b)
	p.history[b] = append(p.history[b], step{after, p.next.Index})
}

func (p *planner) use(b Branch) {
	if last, used := p.lastUse[b]; used && last != p.next.Index {
		p.next.After = append(p.next.After, last)
	}
	p.lastUse[b] = p.next.Index
}

// probe reads the row that was edited last.
func (s state) probe(b Branch) Query {
	q := Query{Shape: Point, Branch: b}
	if s.head != nil {
		q.Row = s.head.row
	}
	return q
}
