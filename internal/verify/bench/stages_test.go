package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

func TestStagesTellTheTypicalFromTheSlowest(t *testing.T) {
	const ms = time.Millisecond
	passage := func(rows int64, writing, straggler time.Duration) *drive.Passage {
		p := &drive.Passage{Transaction: &workload.Transaction{Rows: rows}, Late: ms, Writing: writing, Confirmed: 4 * ms}
		for replica := range 9 {
			p.ReadAt = append(p.ReadAt, time.Duration(48-replica)*ms)
		}
		p.ReadAt, p.Readable = append(p.ReadAt, straggler), straggler
		return p
	}
	passages := []*drive.Passage{passage(2000, 20*ms, 300*ms)}
	for range 99 {
		passages = append(passages, passage(10, 2*ms, 50*ms))
	}
	stages := stagesOf(passages)
	figures := func(s Stages) []float64 {
		return []float64{s.Rows, s.Late, s.Statements, s.Commit, s.Half, s.NineTenths, s.Last}
	}
	require.InDeltaSlice(t, []float64{10, 1, 2, 3, 40, 4, 2}, figures(stages[0]), 1e-9)
	require.InDeltaSlice(t, []float64{2000, 1, 20, 3, 40, 4, 252}, figures(stages[1]), 1e-9)
	require.Len(t, stagesOf(passages[:1]), 2)
}
