package vcs

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table/overlap"
)

func rowNumbered(name string, number reflog.Position) overlap.Touched {
	return overlap.Touched{{Table: name, Keys: [][]byte{binary.BigEndian.AppendUint64(nil, uint64(number))}}}
}

// summarizeRows is for a branch whose move at each position changes the row of t with that number.
func (ss *summaries) summarizeRows(whole stretch, fails func() bool) {
	for w := windowAfter(reflog.Ref{}, 0, whole.after); w.end() <= whole.until; w.start = w.end() {
		var parts []summary
		for at := w.end(); at > max(w.start, whole.after); at-- {
			parts = append(parts, summary{touch: touch{keys: rowNumbered("t", at)}, after: at - 1})
		}
		if !fails() {
			ss.add(w, joinSummaries(parts))
		}
	}
}

// cost counts the summaries that a check looks at, and lists the stretches that it is left with.
func (ss *summaries) cost(whole stretch, own overlap.Touched) (looks int, doubted []stretch) {
	doubted = slices.Collect(ss.inDoubt(reflog.Ref{}, whole, func(s summary) bool {
		looks++
		return !s.keys.MayMeet(own)
	}))
	return looks, doubted
}

func TestSummariesRuleOutManyMovesInFewSteps(t *testing.T) {
	for _, c := range []struct {
		table     string
		moves     reflog.Position
		mostLooks int
	}{{"t", 1_000, 16}, {"t", 10_000, 24}, {"t", 100_000, 100}, {"other", 100_000, 32}, {"other", 1_000_000, 40}} {
		ss, whole := new(summaries), stretch{777, 777 + c.moves}
		ss.summarizeRows(whole, func() bool { return false })
		looks, doubted := ss.cost(whole, rowNumbered(c.table, 0))
		assert.LessOrEqual(t, looks, c.mostLooks, "%+v", c)
		assert.Equal(t, []stretch{{whole.until &^ (1<<windowBits - 1), whole.until}}, doubted, "%+v", c)
		for level := range ss {
			size := 0
			for _, generation := range []map[window]summary{ss[level].older, ss[level].newer} {
				for _, s := range generation {
					size += s.bytes()
				}
			}
			assert.LessOrEqual(t, size, 2*summariesBytes)
		}
	}
}

func TestSummariesLeaveEveryRelatedMoveInDoubt(t *testing.T) {
	const end = 70_000
	random, ss := rand.New(rand.NewPCG(1, 1)), new(summaries)
	for _, summarized := range []stretch{{100, 9_000}, {9_010, 20_000}, {21_000, end}} {
		ss.summarizeRows(summarized, func() bool { return random.IntN(100) == 0 })
	}
	for i := range 3000 {
		changed := 1 + reflog.Position(random.IntN(end))
		if i < 200 {
			changed = 8_900 + reflog.Position(i)
		}
		whole := stretch{changed - 1 - min(changed-1, reflog.Position(random.IntN(9000))), changed + reflog.Position(random.IntN(9000))}
		_, doubted := ss.cost(whole, rowNumbered("t", changed))
		require.True(t, slices.ContainsFunc(doubted, func(s stretch) bool { return s.after < changed && changed <= s.until }))
		require.True(t, doubted[0].after >= whole.after && doubted[len(doubted)-1].until <= whole.until)
	}
}

func TestTheHoleOfAPromotionIsOneStepOfACheck(t *testing.T) {
	const next = 1_000_000_000_000_050
	var head reflog.Head
	head.Position, head.Epoch = next+1000, reflog.Epoch{Number: next, After: 200, Start: next}
	require.Equal(t, reflog.Holes{{After: 200, Next: next}}, head.Holes())
	for _, after := range []reflog.Position{0, 192, 200, next, next + 500} {
		done := after
		for doubted := range new(summaries).inDoubtUpTo(head, reflog.Ref{}, after, nil) {
			require.Equal(t, done, doubted.after)
			require.NoError(t, head.CheckKept(doubted.after))
			done = doubted.until
		}
		require.Equal(t, head.Position, done)
	}
}
