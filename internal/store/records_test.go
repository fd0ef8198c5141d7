package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/index"
)

// Branches edit one tree, so a flush has chains that fork, that cross its rounds, and that begin in earlier flushes.
func TestAPackIsTheSameWhateverTheLanes(t *testing.T) {
	flushed := func(laneChunks int) []index.Entry {
		limits, disk, random := defaultLimits(), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
		limits.laneChunks = laneChunks
		f := newFixture(t, testOptions(disk), limits)
		roots := []chunk.Addr{f.push("main", f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 30, LeafSize: 600}))}
		for i := range 200 {
			from := roots[max(0, len(roots)-1-random.IntN(4))]
			roots = append(roots, f.push(fmt.Sprint(i%5), f.origin.Edit(from)))
			if i%50 == 49 {
				require.NoError(t, f.Sync(t.Context()))
			}
		}
		entries := f.state.Load().flushed.AppendValues(nil)
		f.afterPowerLoss(disk, f.opts.Dir).requireSound()
		return entries
	}
	inOneLane, deltas := flushed(1<<20), 0
	for _, entry := range inOneLane {
		if entry.IsDelta {
			deltas++
		}
	}
	require.Greater(t, deltas, 200)
	for _, laneChunks := range []int{1, 3, 64} {
		require.Equal(t, inOneLane, flushed(laneChunks))
	}
}
