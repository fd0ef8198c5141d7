package sim_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/verify/sim"
)

func TestRandomRealGroupsKeepEveryPromise(t *testing.T) {
	var mu sync.Mutex
	seen := map[string]int{}
	t.Run("seed", func(all *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/5); seed++ {
			all.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				if all.Failed() {
					return // one seed is enough to look into
				}
				result, err := sim.Run(t, sim.RandomReal(seed))
				assert.NoError(t, err)
				mu.Lock()
				defer mu.Unlock()
				for what, count := range result.Seen {
					seen[what] += count
				}
			})
		}
	})
	t.Log(seen)
	if *seeds < enoughSeeds || t.Failed() {
		return
	}
	for _, rare := range []string{
		"write confirmed", "write refused", "power lost at a confirmation", "voter's data lost", "voter's data restored",
		"voter copying", "voter's read", "voter's read refused", "floor rose", "latest read", "read through",
	} {
		assert.Positive(t, seen[rare], "no seed reached: %s", rare)
	}
}
