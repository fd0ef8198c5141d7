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

// awaitPings returns once each of the voters has heard from each other that it knows the releases of all.
func (r *rig) awaitPings(nodes ...*node) {
	for _, n := range nodes {
		for _, other := range nodes {
			r.await("the voters to hear of each other's release", func() bool {
				heard, _ := n.rooms.of(other.name)
				return len(heard.Levels) == len(r.nodes)
			})
		}
	}
}

func TestAWriteThatComesLateIsDatedByTheLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	main := leader.create("main", small)
	r.agree(main)
	r.awaitPings(r.nodes...)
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
	r.awaitPings(r.nodes...)
	r.nodes[4].stop()
	for _, n := range living {
		n.stop()
		n.start()
		r.awaitReady(living...)
		r.awaitPings(living...)
	}
	r.agree(main)
	living[0].requireRedated(main)
}

func TestAVotersOwnWordOnItsReleaseOutranksHearsay(t *testing.T) {
	var heard rooms
	heard.note("p1", room{Commands: commandLevel, Levels: map[string]int{"p2": commandLevel}})
	require.Equal(t, commandLevel, heard.levelOf("p2"))
	require.Zero(t, heard.levelOf("p3"))
	heard.note("p2", room{})
	require.Zero(t, heard.levelOf("p2"))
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
