package room

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/store"
)

// applyBacklog has a voter of three with a small disk apply writes of random sizes, up to twice that disk, for as long as it
// may. It returns what is then spare.
func applyBacklog(random *rand.Rand, current bool, others map[string]Report) int64 {
	const total = 200 << 20
	w, f := NewWatch("v2"), factsOf(3)
	f.Current = current
	used := random.Int64N(total / 2)
	for range 2000 {
		f.Disk = store.Room{Total: total, Used: used, Free: total - used, Spare: total*7/8 - used, Capacity: total * 7 / 8}
		f.Charged = w.Allowance.Charged()
		for name, report := range others {
			w.Note(name, report)
		}
		w.Observe(f)
		for left := random.IntN(500); left > 0 && used < 2*total && !w.Allowance.IsSpent(); left-- {
			bytes := random.Int64N(2 << 20)
			w.Allowance.Charge(bytes)
			used += bytes
		}
	}
	return f.Disk.Spare
}

func TestABacklogTakesOnlyTheRoomThatTheGroupNeeds(t *testing.T) {
	const margin = 25 << 20
	ample := Report{Ample: true, Used: 1 << 30}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		require.Greater(t, applyBacklog(random, false, map[string]Report{"v0": ample, "v1": ample}), int64(margin/3), "dispensable")
		require.Greater(t, applyBacklog(random, false, nil), int64(margin/3), "cut off")
		require.InDelta(t, margin/8, applyBacklog(random, false, map[string]Report{"v0": ample}), margin/8, "needed, and behind")
		require.Negative(t, applyBacklog(random, true, map[string]Report{"v0": ample}), "a delete may wait behind these")
		require.Negative(t, applyBacklog(random, false, map[string]Report{"v0": {}, "v1": {}}), "nobody has a snapshot to give")
	}
}
