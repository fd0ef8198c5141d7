package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/store"
)

func TestARestEndsWhenThereIsRoomForAnotherTry(t *testing.T) {
	const mb = 1 << 20
	b := &downloads{until: time.Now().Add(time.Hour), capacity: 580 * mb}
	disk := func(used, spare int64) store.Room {
		return store.Room{Used: used * mb, Spare: spare * mb, Total: 4000 * mb}
	}
	never, always := func(string) bool { return false }, func(string) bool { return true }

	require.True(t, b.rests(disk(500, 80), always))
	require.True(t, b.rests(disk(100, 480), always), "the failed try's own bytes have gone")
	require.False(t, b.rests(disk(500, 3400), never), "another program has given its space back")
	b.hopeless = "primary-2"
	require.True(t, b.rests(disk(500, 80), never))
	require.False(t, b.rests(disk(500, 80), always), "the source has shrunk")
}

func TestAVoterCanEndTheLeadersTerm(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	r.agree(leader.create("main", small))
	asker, term := others[0].Sequencer(), others[0].standing().Term
	r.await("the term is over", func() bool {
		asker.EndTerm(term)
		return asker.TermOver(term)
	})
}
