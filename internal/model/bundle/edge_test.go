package bundle_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// The histories take several rounds, and have merges, forks from old commits and more than one first commit.
func TestTheEdgeOfALongHistoryIsExact(t *testing.T) {
	const length = 4000
	for seed := range uint64(20) {
		random, tree := rand.New(rand.NewPCG(seed, 0)), chunktest.New(nil)
		all, parents := []chunk.Chunk{tree}, map[chunk.Addr][]chunk.Addr{}
		var commits []chunk.Addr
		for i := range length {
			var own []chunk.Addr
			for more := i > 0 && random.IntN(500) > 0; more; more = random.IntN(8) == 0 {
				back := random.IntN(min(i, 3))
				if random.IntN(100) == 0 {
					back = random.IntN(i)
				}
				own = append(own, commits[i-1-back])
			}
			commit := chunktest.New(fmt.Appendf(nil, "%64d", i), append([]chunk.Addr{tree.Addr}, own...)...)
			all, commits, parents[commit.Addr] = append(all, commit), append(commits, commit.Addr), own
		}
		some := func(count int, among []chunk.Addr) (chosen []chunk.Addr) {
			for range count {
				chosen = append(chosen, among[random.IntN(len(among))])
			}
			return chosen
		}
		reach := func(heads []chunk.Addr, stops map[chunk.Addr]bool) map[chunk.Addr]bool {
			reached := map[chunk.Addr]bool{}
			for todo := append([]chunk.Addr{}, heads...); len(todo) > 0; todo = todo[1:] {
				if !reached[todo[0]] && !stops[todo[0]] {
					reached[todo[0]], todo = true, append(todo, parents[todo[0]]...)
				}
			}
			return reached
		}
		tips, wants := some(6, commits[:1+random.IntN(length)]), some(1+random.IntN(900), commits)
		has := reach(tips, nil)

		stored := bundletest.Commit(nil, nil, all).Fresh
		history := bundle.History{Format: chunktest.Format{}, Wants: wants, Haves: tips[:seed%3], Stored: stored}
		edge, err := history.FindEdge(t.Context(), func(asked []chunk.Addr) (had []chunk.Addr, _ error) {
			for _, commit := range asked {
				if has[commit] {
					had = append(had, commit)
				}
			}
			return had, nil
		})
		require.NoError(t, err)
		stops := map[chunk.Addr]bool{}
		for _, commit := range edge {
			require.True(t, has[commit], "seed %d", seed)
			stops[commit] = true
		}
		require.Len(t, reach(wants, stops), len(reach(wants, has)), "seed %d", seed)
	}
}
