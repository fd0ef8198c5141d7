package sim_test

import (
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/verify/sim"
)

// enoughSeeds reach every rare path.
const enoughSeeds = 100

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", enoughSeeds, "how many seeds to run")
	long      = flag.Bool("long", false, "simulate four days, and 1,000 replicas for ten minutes")
)

func TestRandomClustersKeepEveryPromise(t *testing.T) {
	var mu sync.Mutex
	var steps uint64
	seen := map[string]int{}
	t.Run("seed", func(all *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			all.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				if all.Failed() {
					return // one seed is enough to look into
				}
				result, err := sim.Run(t, sim.Random(seed))
				assert.NoError(t, err)
				mu.Lock()
				defer mu.Unlock()
				steps += result.Steps
				for what, count := range result.Seen {
					seen[what] += count
				}
			})
		}
	})
	t.Logf("%d seeds, %d steps: %v", *seeds, steps, seen)
	if *seeds < enoughSeeds || t.Failed() {
		return
	}
	for _, rare := range []string{
		"resync", "first copy", "log filled in", "hold ran out", "chunks fetched by hash", "chunks collected",
		"log pruned", "entry dropped", "cycle named", "restored", "join refused", "latest read", "read refused",
		"gap filled", "read through", "shipment landed", "shipment rolled back", "frame garbled",
		"chunks pruned past a hold", "cached file spoilt", "killed while filling in", "upstream borrowed",
		"commit lost with the voters",
	} {
		assert.Positive(t, seen[rare], "no seed reached: %s", rare)
	}
}

func TestRandomClustersKeepEveryPromiseThroughPromotions(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		scenario := sim.Random(seed)
		if scenario.Promotions = int(seed % 4); scenario.Promotions == 0 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(seeded *testing.T) {
			seeded.Parallel()
			if !t.Failed() {
				_, err := sim.Run(seeded, scenario)
				assert.NoError(seeded, err)
			}
		})
	}
}

func TestRandomClustersKeepEveryPromiseBehindCappedLinks(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/5); seed++ {
		scenario := sim.Random(seed)
		scenario.Relays, scenario.Replicas, scenario.Discover = 2, 6, true
		scenario.RegionRate, scenario.BurstGap, scenario.Duration = 4*scenario.Rate, 30*time.Second, 2*time.Minute
		t.Run(fmt.Sprint(seed), func(seeded *testing.T) {
			seeded.Parallel()
			if !t.Failed() {
				result, err := sim.Run(seeded, scenario)
				assert.NoError(seeded, err)
				seeded.Logf("%d bursts, %d couriers", result.Seen["burst"], result.Seen["courier used"])
			}
		})
	}
}

func TestASeedFixesTheFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		scenario := sim.Random(seed)
		scenario.Duration, scenario.LongestFault = time.Minute, 10*time.Second
		scenario.Promotions = int(seed)
		first, err := sim.Run(t, scenario)
		require.NoError(t, err)
		second, err := sim.Run(t, scenario)
		require.NoError(t, err)
		require.NotEmpty(t, first.Faults)
		require.Equal(t, first.Faults, second.Faults)
	}
}

func TestManyReplicas(t *testing.T) {
	t.Parallel()
	scenario := sim.Scenario{
		Seed: *firstSeed, Voters: 3, Relays: 8, Replicas: 100, Duration: 20 * time.Second,
		Limits: roster.Limits{Hold: 8 * time.Second, MinHistory: 2 * time.Second}, MaxStaleness: 30 * time.Second,
		ChangeGap: time.Second, FaultGap: 200 * time.Millisecond, CollectGap: 30 * time.Second,
		LongestFault: 15 * time.Second,
		Loss:         0.01, Duplication: 0.01, Reordering: 0.01,
		Rate: 10 << 20, Discover: true, Shipping: 0.1, Bare: 0.05,
	}
	if *long {
		scenario.Relays, scenario.Replicas = 40, 1000
		scenario.Duration, scenario.Limits.Hold, scenario.LongestFault = 10*time.Minute, time.Minute, 3*time.Minute
	}
	result, err := sim.Run(t, scenario)
	require.NoError(t, err)
	t.Logf("%d steps: %v", result.Steps, result.Seen)
}

func TestDaysPass(t *testing.T) {
	t.Parallel()
	day := 30 * time.Minute
	if *long {
		day = 24 * time.Hour
	}
	result, err := sim.Run(t, sim.Scenario{
		Seed: *firstSeed, Voters: 3, Relays: 3, Replicas: 4, Duration: 4 * day,
		Limits: roster.Limits{Hold: day / 2, MinHistory: day / 24}, MaxStaleness: 30 * time.Second,
		ChangeGap: day / 1000, FaultGap: day / 12, CollectGap: day / 100, LongestFault: 2 * day,
		Loss: 0.001, Duplication: 0.001, Reordering: 0.001,
		Rate: 1 << 20, Shipping: 0.02, Bare: 0.05,
	})
	require.NoError(t, err)
	t.Logf("%d steps: %v", result.Steps, result.Seen)
	require.Positive(t, result.Seen["floor rose"])
}
