package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

func TestAWriteThatComesLateIsDatedByTheLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	main := leader.create("main", small)
	r.agree(main)
	for _, n := range r.nodes {
		r.await("the voters to hear of each other's release", func() bool {
			for _, other := range r.nodes {
				if heard, _ := n.rooms.of(other.name); heard.Commands == 0 {
					return false
				}
			}
			return true
		})
	}
	for _, origin := range []*node{leader, others[0]} {
		update := reflog.Update{Name: "from-" + origin.name, Target: main.state.Target}
		began := time.Now()
		data := (&write{
			Proposal: &reflog.Proposal{Database: database, Updates: []reflog.Update{update}},
			time:     began.Add(-5 * time.Second),
		}).encode()
		prepared, err := origin.prepared.prepare(t.Context(), data)
		require.NoError(t, err)
		var release func()
		o := origin.execute(t.Context(), len(data), func(id consensus.ID) {
			release = origin.prepared.share(id, prepared)
			origin.core.Submit(data)
		})
		release()
		require.NoError(t, o.err)
		view := origin.store.View()
		for event, err := range view.Events(o.position - 1) {
			require.NoError(t, err)
			require.GreaterOrEqual(t, event.Time.UnixMicro(), began.UnixMicro())
		}
		view.Release()
		r.agree(main)
	}
}

func TestAWatchTravelsWithItsWrite(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, nil)
	n := r.nodes[0]
	main := n.create("main", small)
	require.NoError(t, n.awaitUpgraded(t.Context()))
	view := n.store.View()
	defer view.Release()
	watch, err := reflog.NewWatch(view, database, "bots/*")
	require.NoError(t, err)
	submit := func(name string) error {
		_, err := n.Submit(t.Context(), &reflog.Proposal{
			Database: database, Watches: []reflog.Watch{watch},
			Updates: []reflog.Update{{Name: name, Target: main.state.Target}},
		}, nil)
		return err
	}
	require.NoError(t, submit("other"))
	require.NoError(t, submit("bots/1"))
	require.ErrorContains(t, submit("later"), "changed meanwhile")
}

func TestATenureEndsOnlyWhenAnotherVoterComesFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	r.roles()
	first, second := r.nodes[0], r.nodes[1]
	own, others := first.Sequencer().Tenure(), second.Sequencer().Tenure()
	require.NoError(t, first.RemoveVoter(t.Context(), r.nodes[2].name))
	require.NoError(t, first.barrier(t.Context()))
	require.NoError(t, second.barrier(t.Context()))
	require.Equal(t, own, first.Sequencer().Tenure())
	require.Greater(t, second.Sequencer().Tenure(), others)
}
