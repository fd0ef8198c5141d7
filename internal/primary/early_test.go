package primary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// Its client can then be told that it is safe to try again. The clock is real, since a simulated one stands still while anyone
// waits for a mutex.
func TestAQuietLeaderLogsNoWriteUntilItHasHeardAMajority(t *testing.T) {
	t.Parallel()
	r := newRigOn(t, faultnet.Loopback{}, 3, nil)
	leader, others := r.roles()
	main := leader.create("main", small)
	r.await("a quick round", func() bool { return leader.seat.barrier(t.Context()) == nil && !leader.seat.rounds.areFar() })
	commit := r.edits(main.state.Target, 1)[0]
	for _, n := range others {
		n.seat.mu.Lock() // so it answers nothing
		defer n.seat.mu.Unlock()
	}
	view := leader.Sequencer().Early(t.Context(), repo.ForStatement)
	if view != nil {
		defer view.Release()
	}
	if view == nil || view.Premise() == (reflog.Premise{}) {
		t.Skip("this machine is so slow that the leader has missed the others already")
	}
	p := moveOf(main, commit.Root)
	p.Fencing.Premise = view.Premise()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := leader.Sequencer().Chain(p, leader.stageOf(commit), nil).Submit(ctx)
	require.ErrorIs(t, err, reflog.ErrFalsePremise)
	require.True(t, leader.prepared.isEmpty())
}

func TestAnEarlyViewOutlastsAWaitThatIsCalledOff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, nil).nodes[0]
		n.create("main", small)
		view := &earlyView{View: n.store.View(), seat: n.seat, round: &round{done: make(chan struct{})}}
		defer view.Release()
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := view.Confirm(ended)
		require.ErrorIs(t, err, context.Canceled)

		view.round.position = view.Head().Position
		close(view.round.done)
		latest, err := view.Confirm(t.Context())
		require.NoError(t, err)
		require.True(t, latest)
	})
}
