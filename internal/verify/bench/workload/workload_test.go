package workload

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

func smallPlan(seed uint64, branches int) *Plan {
	catalog := Catalog{Atlas: mapdata.Atlas{Seed: seed, Bytes: 100_000}, Branches: branches, Edited: branches}
	return NewPlan(catalog, Churn{Count: 2000, Over: time.Hour})
}

// stateAt replays the plan the plain way.
func stateAt(p *Plan, b Branch, m Moment) state {
	s := p.initial(b)
	for _, step := range p.history[b] {
		if m.Shown(step.change) {
			s = step.state
		}
	}
	return s
}

type between struct{ from, to Moment }

func (w between) Shown(change int) bool { return w.from.Shown(change) }
func (w between) Sent(change int) bool  { return w.to.Sent(change) }

func TestAProbeTellsItsChangeFromTheStateBefore(t *testing.T) {
	for _, branches := range []int{1, 3, 50} {
		plan := smallPlan(uint64(branches), branches)
		checker := Checker{Plan: plan}
		for i, change := range plan.Changes {
			q, earlier, later := change.Probe, Moment(i), Moment(i+1)
			before := bytes.Clone(checker.answer(q, stateAt(plan, q.Branch, earlier)))
			after := bytes.Clone(checker.answer(q, stateAt(plan, q.Branch, later)))

			require.Error(t, checker.Check(q, before, later), "the past passed after %s", change.Statement)
			require.Error(t, checker.Check(q, after, earlier), "the future passed before %s", change.Statement)
			require.NoError(t, checker.Check(q, before, between{earlier, later}))
			require.NoError(t, checker.Check(q, after, between{earlier, later}))
		}
	}
}

func TestChangesToOneBranchWaitForEachOther(t *testing.T) {
	plan := smallPlan(1, 50)
	var waitsFor func(change, earlier int) bool
	waitsFor = func(change, earlier int) bool {
		for _, other := range plan.Changes[change].After {
			if other == earlier || other > earlier && waitsFor(other, earlier) {
				return true
			}
		}
		return false
	}
	for _, steps := range plan.history {
		for i := 1; i < len(steps); i++ {
			require.True(t, waitsFor(steps[i].change, steps[i-1].change))
		}
	}
}

func TestAPlanFollowsFromItsSeedAndHasEveryKindAndBursts(t *testing.T) {
	plan := smallPlan(1, 500)
	require.Equal(t, plan.Changes, smallPlan(1, 500).Changes)
	require.NotEqual(t, plan.Changes, smallPlan(2, 500).Changes)

	kinds, bunched := map[Kind]int{}, 0
	for i, change := range plan.Changes[1:] {
		kinds[change.Kind]++
		if change.At-plan.Changes[i].At < 3*burstGap {
			bunched++
		}
	}
	require.Len(t, kinds, 5)
	require.InDelta(t, 0.2, float64(bunched)/float64(len(plan.Changes)), 0.1)
}

func TestAnyDamageToAnAnswerIsCaught(t *testing.T) {
	plan, r := smallPlan(1, 50), rand.New(rand.NewPCG(1, 2))
	checker, queries := Checker{Plan: plan}, plan.Queries(Mix{Ranges: 0.3, Indexes: 0.3, Windows: 0.1, RangeLength: 5}, r)
	for range 1000 {
		q := queries.Next()
		answer := bytes.Clone(checker.answer(q, plan.first(q.Branch)))
		require.NoError(t, checker.Check(q, answer, Moment(0)))
		require.Error(t, checker.Check(q, nil, Moment(0)))
		require.Error(t, checker.Check(q, []byte(NoBranch), Moment(0)))
		answer[r.IntN(len(answer))] ^= 1
		require.Error(t, checker.Check(q, answer, Moment(0)))
	}
}
