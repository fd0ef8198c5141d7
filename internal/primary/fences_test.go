package primary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestAFenceWaitsForAWriteThatWasGivenUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		resume := r.stall(n)
		n.giveUpLogged(main)
		brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		require.Error(t, n.Sequencer().Fence(brief))
		resume()
		require.NoError(t, n.Sequencer().Fence(t.Context()))
		require.Equal(t, "late", n.lastEvent().Changes[0].Ref.Name)
	})
}

// forwarded returns a write of the voter's that is on its way to another, which is to make it.
func (n *node) forwarded(name string, like *branch) *reflog.Proposal {
	ticket, err := n.Sequencer().NewTicket(n.rig.Context())
	require.NoError(n.rig, err)
	p := creationOf(name, like)
	p.Fencing.Ticket = ticket
	return p
}

func (n *node) land(p *reflog.Proposal) error {
	_, err := n.Submit(n.rig.Context(), p, nil)
	return err
}

func TestAWriteThatWasGivenUpCannotLandAfterAFence(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main, origin := leader.create("main", small), others[0]
		givenUp, wanted := origin.forwarded("a", main), origin.forwarded("b", main)
		origin.Sequencer().Abandon(givenUp.Fencing.Ticket)
		require.NoError(t, origin.Sequencer().Fence(t.Context()))
		require.ErrorIs(t, leader.land(givenUp), reflog.ErrVoidTicket)
		require.NoError(t, leader.land(wanted))
		r.agree(main)
	})
}

func TestAVoterSendsAgainItsOwnWriteThatAFenceHasOvertaken(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, nil).nodes[0]
		main := n.create("main", small)
		n.Sequencer().Abandon(reflog.Ticket{Number: n.tickets.next().Number + 1})
		require.NoError(t, n.Sequencer().Fence(t.Context()))
		n.edit(main, 1)
	})
}

func TestNoWriteOfAVotersLastRunLandsAfterALookAtTheNext(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main, origin := leader.create("main", small), others[0]
		late, oldRun := origin.forwarded("late", main), origin.tickets
		origin.stop()
		origin.start()
		r.await("a look", func() bool {
			found, err := origin.finds("late", repo.Need{Latest: true}, patience)
			return err == nil && !found
		})
		require.ErrorIs(t, leader.land(late), reflog.ErrVoidTicket)

		// The last run's first order may be late too, and the fences outlast a snapshot.
		require.ErrorIs(t, leader.seat.order(t.Context(), oldRun.fence(0)).Err, repo.ErrUnavailable)
		others[1].restartFrom(emptyDisk())
		r.awaitReady(others[1])
		require.ErrorIs(t, others[1].land(late), reflog.ErrVoidTicket)
		origin.edit(main, 1)
		r.agree(main)
	})
}

func TestAHoldersWriteLandsOnlyInItsTenure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4, nil)
		first, second := r.nodes[0], r.nodes[1]
		main := first.create("main", small)
		underLock := func(n *node, name string) *reflog.Proposal {
			require.NoError(t, n.seat.barrier(t.Context()))
			p := n.forwarded(name, main)
			p.Fencing.Tenure = n.Sequencer().Tenure()
			return p
		}
		early, late := underLock(first, "early"), underLock(first, "late")
		require.ErrorIs(t, second.land(underLock(second, "elsewhere")), reflog.ErrVoidLocks)
		require.NoError(t, second.RemoveVoter(t.Context(), r.nodes[3].name))
		require.NoError(t, second.land(early))

		require.NoError(t, second.RemoveVoter(t.Context(), first.name))
		require.ErrorIs(t, second.land(late), reflog.ErrVoidLocks)
		require.Greater(t, second.Sequencer().Tenure(), late.Fencing.Tenure)
		require.NoError(t, second.land(underLock(second, "next")))
	})
}
