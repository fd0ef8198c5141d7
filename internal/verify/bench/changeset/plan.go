package changeset

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// Trunk is the branch that the others are merged into.
const Trunk = "map"

const (
	branchCount = 30
	// One in mergeOdds of the changesets on other branches is followed by a merge.
	mergeOdds = 10
	// Bots make a tenth of all changesets, in bursts.
	burstLength, burstGap = 10, 20 * time.Millisecond
)

// Branches has the busiest first, and the bots' last.
func Branches() []string {
	branches := []string{Trunk}
	for i := 1; i < branchCount-1; i++ {
		branches = append(branches, fmt.Sprint("mapper", i))
	}
	return append(branches, "bots")
}

// Session says what to plan.
type Session struct {
	World
	Dialect
	Changesets int
	Over       time.Duration
	// Run makes the rows differ from those of other runs in the same database. Their keys, sizes and times do not.
	Run uint64
	// NoMerges leaves the merges out, and OneBranch makes every changeset on the trunk. Neither alters an edit or its time.
	NoMerges, OneBranch bool
}

// Plan is the changesets of one run.
type Plan struct {
	Session
	Transactions []*workload.Transaction

	dice  *rand.Rand
	edits map[key]edit
	// added has the keys of each cell's new points, in their order.
	added  map[cell][]int64
	nextID map[table]int64
}

// edit is what becomes of one row.
type edit struct {
	by *workload.Transaction
	// line is empty if the row is deleted.
	line string
}

// NewPlan fails if the world has too few rows for so many changesets.
func NewPlan(s Session) (*Plan, error) {
	p := &Plan{
		Session: s, dice: rand.New(rand.NewPCG(s.Seed, 0)), edits: map[key]edit{}, added: map[cell][]int64{},
		nextID: map[table]int64{nodes: int64(s.cells()) * nodes.perCell(), ways: int64(s.cells()) * ways.perCell()},
	}
	sizes := p.sizes()
	for i, when := range p.schedule() {
		t, err := p.changeset(int64(s.Run+1)<<32+int64(i), when, sizes[i])
		if err != nil {
			return nil, err
		}
		p.Transactions = append(p.Transactions, t)
		// The dice are thrown for every dialect and variant, so that they get the same changesets.
		merged, pause := p.dice.IntN(mergeOdds) == 0, time.Duration(p.dice.Float64()*float64(time.Second))
		if merged && t.Branch != Trunk && s.Dialect == MySQL && !s.NoMerges {
			p.Transactions = append(p.Transactions, t.MergedInto(Trunk, t.At+pause))
		}
	}
	return p, nil
}

// sizes are even quantiles of a log-normal law, shuffled, so that every run has the same tail. In 227 changesets of
// OpenStreetMap the median had 10 rows and the p99 2,200, and it allows no more than 10,000.
func (p *Plan) sizes() []int {
	const median, p99, most = 10, 2200, 10_000
	deviate := func(quantile float64) float64 { return math.Erfinv(2*quantile - 1) }
	sizes := make([]int, p.Changesets)
	for rank, i := range p.dice.Perm(len(sizes)) {
		size := median * math.Pow(p99/median, deviate((float64(rank)+0.5)/float64(len(sizes)))/deviate(0.99))
		sizes[i] = int(min(max(1, math.Round(size)), most))
	}
	return sizes
}

// slot is when and where a changeset is made.
type slot struct {
	at     time.Duration
	branch string
}

func (p *Plan) schedule() []slot {
	branches, slots := Branches(), make([]slot, p.Changesets)
	popularity := rand.NewZipf(p.dice, 1.2, 1, branchCount-2)
	for i := range slots {
		slots[i] = slot{time.Duration(p.dice.Float64() * float64(p.Over)), branches[popularity.Uint64()]}
		if i < len(slots)/10 {
			slots[i].branch = branches[branchCount-1]
			if i%burstLength > 0 {
				slots[i].at = slots[i-1].at + burstGap
			}
		}
		if p.OneBranch {
			slots[i].branch = Trunk
		}
	}
	slices.SortFunc(slots, func(a, b slot) int { return cmp.Compare(a.at, b.at) })
	return slots
}
