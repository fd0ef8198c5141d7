package room

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

var roomy = store.Room{Spare: 8 << 30, Free: 9 << 30, Capacity: 8 << 30, Total: 10 << 30}

func factsOf(voters int) (f Facts) {
	f.Group, f.Leader, f.Current, f.Whole, f.Disk = consensus.Group{ID: 1}, "v0", true, true, roomy
	for i := range voters {
		f.Members = append(f.Members, consensus.Member{Name: fmt.Sprint("v", i)})
	}
	return f
}

// Voters are damaged at random, take entries at random, and hear each other late.
func TestADamagedVoterGivesUpOnlyWhatAMajorityHasAndAtLastDoes(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := 1 + random.IntN(5)
		type voter struct {
			*Watch
			facts         Facts
			last          Verdict
			silent, empty bool
		}
		var voters []*voter
		for i := range size {
			voters = append(voters, &voter{Watch: NewWatch(fmt.Sprint("v", i)), facts: factsOf(size), silent: i > 0 && random.IntN(6) == 0})
		}
		count := func(holds func(*voter) bool) (n int) {
			for _, v := range voters {
				if !v.silent && holds(v) {
					n++
				}
			}
			return n
		}
		end := consensus.Point{Term: 1, Index: 1}
		for step := range 1500 {
			v, calm := voters[random.IntN(size)], step > 500
			if v.silent || v.empty {
				continue
			}
			v.facts.Damaged = v.facts.Damaged || !calm && v.Self != "v0" && random.IntN(150) == 0
			if v.last.Nudge || !calm && random.IntN(10) == 0 {
				end.Index++
			}
			if !v.last.SitOut && random.IntN(2) == 0 {
				v.facts.Applied, v.facts.Last = v.facts.Last, end
			}
			v.last = v.Observe(v.facts)
			voters[random.IntN(size)].Note(v.Self, v.last.Own)
			if v.empty = v.last.Recopy; v.empty {
				hasIt := func(other *voter) bool { return other != v && !other.facts.Applied.Before(v.facts.Last) }
				require.True(t, v.facts.Damaged, seed)
				require.Greater(t, count(hasIt), size/2, seed)
				require.Positive(t, count(func(other *voter) bool { return hasIt(other) && !other.empty }), seed)
			}
		}
		if count(func(v *voter) bool { return !v.facts.Damaged }) > size/2 {
			require.Zero(t, count(func(v *voter) bool { return v.facts.Damaged && !v.empty }), seed)
		}
	}
}
