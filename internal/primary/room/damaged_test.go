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
				v.facts.Applied, v.facts.Saved, v.facts.Last = v.facts.Last, v.facts.Last, end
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

func TestOfTwoDamagedVotersOfThreeOneCopiesAfreshIfTheThirdIsSound(t *testing.T) {
	for _, thirdIsDamaged := range []bool{false, true} {
		watches, recopies := []*Watch{NewWatch("v0"), NewWatch("v1"), NewWatch("v2")}, map[string]bool{}
		facts, sitsOut := []Facts{factsOf(3), factsOf(3), factsOf(3)}, make([]bool, 3)
		for index := range uint64(20) {
			for i, w := range watches {
				f := &facts[i]
				f.Damaged = i > 0 || thirdIsDamaged
				if f.Whole = !f.Damaged; !sitsOut[i] {
					f.Applied, f.Saved, f.Last = f.Last, f.Last, consensus.Point{Term: 1, Index: index}
				}
				verdict := w.Observe(*f)
				sitsOut[i], recopies[w.Self] = verdict.SitOut, recopies[w.Self] || verdict.Recopy
				for _, other := range watches {
					other.Note(w.Self, verdict.Own)
				}
			}
		}
		require.Equal(t, map[string]bool{"v0": false, "v1": !thirdIsDamaged, "v2": false}, recopies)
		require.Equal(t, []bool{false, !thirdIsDamaged, false}, sitsOut)
	}
}

// Joins and tickets make no entry in the store's log, so its positions cannot show that those are unsaved.
func TestAVoterDoesNotCallSavedWhatItHasOnlyApplied(t *testing.T) {
	w, f := NewWatch("v0"), factsOf(3)
	f.Saved, f.Applied = consensus.Point{Term: 1, Index: 5}, consensus.Point{Term: 1, Index: 9}
	f.Last = f.Applied
	for range 2 {
		w.Observe(f)
		require.Equal(t, f.Saved, w.Observe(f).Own.Saved.Last)
		f.Saved = f.Applied
	}
}
