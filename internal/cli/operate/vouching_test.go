package operate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func voterAmong(name string, position reflog.Position, voters ...string) described {
	d := voterAt(name, position, 2)
	d.plan.Confirmed, d.plan.Electorates = d.plan.Head, [][]string{voters}
	return d
}

func TestOnlyVotersOfTheLatestGroupVouchForJoinedReplicas(t *testing.T) {
	heir, fellow := voterAmong("b", 20, "a", "b", "d"), voterAmong("a", 12, "a", "b", "c")
	assert.NoError(t, heir.planWithoutWord(t, fellow.survivor()).Objection(), "a voter that lags")
	assert.ErrorContains(t, heir.planWithoutWord(t, voterAmong("c", 12, "a", "b", "c").survivor()).Objection(), "--all-named",
		"a voter that was replaced")

	promotedSince := followerAt(30)
	promotedSince.plan.Head.Epoch.Number = 25
	assert.True(t, heir.planWithoutWord(t, fellow.survivor(), promotedSince.survivor()).MayMissJoined, "a later epoch exists")

	fellow.plan.Log.Group.ID++
	assert.True(t, heir.planWithoutWord(t, fellow.survivor()).MayMissJoined, "a namesake from another group")
}

func TestWithoutHalfOfTheVotersEveryPromotionNeedsTheOperatorsWord(t *testing.T) {
	backup := followerAt(11)
	backup.plan.Restored = true
	for name, heir := range map[string]described{
		"a follower": followerAt(11), "a backup on trial": backup, "one voter of three": voterAmong("a", 11, "a", "b", "c"),
	} {
		assert.ErrorContains(t, heir.planWithoutWord(t).Objection(), "add --all-named", name)
	}
	assert.NoError(t, voterAmong("a", 11, "a").planWithoutWord(t).Objection(), "the only voter")
}

// Each history commits writes and single changes of the membership, each on a bare majority.
func TestVotersThatVouchHaveEveryCommittedEntry(t *testing.T) {
	vouched := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		voters, names := []string{"a", "b", "c"}, []string{"a", "b", "c"}
		logs := map[string]described{}
		for _, name := range voters {
			logs[name] = voterAmong(name, 1, voters...)
		}
		last := reflog.Position(2 + random.IntN(8))
		for position := reflog.Position(2); position <= last; position++ {
			next := slices.Clone(voters)
			if change, at := random.IntN(3), random.IntN(len(voters)); change == 0 {
				next, names = append(next, fmt.Sprint(position)), append(names, fmt.Sprint(position))
			} else if change == 1 && len(voters) > 1 {
				next = slices.Delete(next, at, at+1)
			}
			for _, i := range random.Perm(len(voters))[:len(voters)/2+1] {
				logs[voters[i]] = voterAmong(voters[i], position, next...)
			}
			voters = next
		}
		var answering []Survivor
		for _, name := range names {
			if d, hasLog := logs[name]; hasLog && random.IntN(2) == 0 {
				answering = append(answering, d.survivor())
			}
		}
		if coverEveryMajority(answering) {
			vouched++
			require.True(t, slices.ContainsFunc(answering, func(s Survivor) bool { return s.Position == last }), "seed %d", seed)
		}
	}
	assert.Greater(t, vouched, 500)
}
