package reflog_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
)

// lineage is a head, and every mark that led to it.
type lineage struct {
	head  reflog.Head
	marks []reflog.Mark
}

func (h lineage) extended(t *testing.T, entry *reflog.Entry) lineage {
	decoded, err := reflog.Decode(entry.Bytes())
	require.NoError(t, err)
	require.Equal(t, entry.Mark, decoded.Mark)
	require.Equal(t, h.head.Position, decoded.Event().After)
	head, err := h.head.Extend(decoded, reflogtest.Refs{})
	require.NoError(t, err)
	return lineage{head, append(slices.Clip(h.marks), head.Mark)}
}

func (h lineage) written(t *testing.T) lineage {
	entry, err := reflog.Next(h.head, reflogtest.Refs{}, &reflog.Proposal{
		Database: "d", Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: "b", Target: chunk.Addr{1}}},
	}, time.Unix(0, 0))
	require.NoError(t, err)
	return h.extended(t, entry)
}

// Any earlier state of any history is promoted, as a backup may be. Each history must then tell its own marks from all
// others, with no log to look at.
func TestEveryHistoryKnowsWhichPositionsItHas(t *testing.T) {
	for seed := range uint64(20) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
		states := []lineage{{marks: []reflog.Mark{{}}}}
		for h := states[0]; len(states) < 40; states = append(states, h) {
			if random.IntN(4) > 0 {
				h = h.written(t)
				continue
			}
			h, now = states[random.IntN(len(states))], now.Add(time.Second)
			number := reflog.NextEpoch(uint64(h.head.Position), now)
			h = h.extended(t, reflog.BeginEpoch(h.head, number, reflog.Loss{}, now))
		}
		for i, h := range states {
			holes := h.head.Holes()
			for _, other := range states[:i] {
				mark := other.head.Mark
				has := slices.Contains(h.marks, mark)
				require.Less(t, mark.Position, h.head.Position, "no position is used twice")
				require.Equal(t, has, h.head.CheckKept(mark.Position) == nil)
				require.Equal(t, has, h.head.Includes(mark.Epoch.Number, mark.Position))
				require.Equal(t, !has, h.head.Excludes(mark))
				require.Contains(t, positionsOf(h.marks), holes.Back(mark.Position, 0))
			}
			for n, mark := range h.marks {
				since := uint64(len(h.marks) - 1 - n)
				require.Equal(t, since, holes.Count(mark.Position, h.head.Position))
				require.Equal(t, mark.Position, holes.Back(h.head.Position, since))
			}
			require.Zero(t, holes.Back(h.head.Position, 1000))
		}
	}
}

func positionsOf(marks []reflog.Mark) (positions []reflog.Position) {
	for _, mark := range marks {
		positions = append(positions, mark.Position)
	}
	return positions
}

func TestAClockInTheFarFutureGivesNoPositionThatJSONWouldRound(t *testing.T) {
	require.Less(t, reflog.NextEpoch(7, time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC)), uint64(reflog.MaxEpoch))
}
