package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// requireRedated sends a write from the voter that is 5 s late.
func (n *node) requireRedated(from *branch) {
	r, began := n.rig, time.Now()
	update := reflog.Update{Name: "from-" + n.name, Target: from.state.Target}
	data := (&write{
		Proposal: &reflog.Proposal{Database: database, Updates: []reflog.Update{update}},
		time:     began.Add(-5 * time.Second),
	}).encode()
	prepared, err := n.prepared.prepare(r.Context(), data)
	require.NoError(r, err)
	var release func()
	o := n.execute(r.Context(), len(data), func(id consensus.ID) {
		release = n.prepared.share(id, prepared)
		n.core.Submit(data)
	})
	release()
	require.NoError(r, o.err)
	view := n.store.View()
	defer view.Release()
	for event, err := range view.Events(o.position - 1) {
		require.NoError(r, err)
		require.GreaterOrEqual(r, event.Time.UnixMicro(), began.UnixMicro())
	}
}

func TestAWriteThatComesLateIsDatedByTheLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	main := leader.create("main", small)
	r.agree(main)
	for _, origin := range []*node{leader, others[0]} {
		origin.requireRedated(main)
		r.agree(main)
	}
}

func TestALateWriteIsDatedAnewThoughAMemberHasBeenAwaySinceBeforeTheOthersStarted(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5, nil)
	main, living := r.nodes[0].create("main", small), r.nodes[:4]
	r.agree(main)
	r.nodes[4].stop()
	for _, n := range living {
		n.stop()
		n.start()
		r.awaitReady(living...)
	}
	r.agree(main)
	living[0].requireRedated(main)
}

func TestAWatchTravelsWithItsWrite(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, nil)
	n := r.nodes[0]
	main := n.create("main", small)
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
