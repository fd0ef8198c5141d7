package primary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

func TestAVoterWithAMajorityReadsTheLatestWhateverAgeAReadAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		behind, main := others[0], leader.create("main", small)
		r.agree(main)
		for name, lapse := range map[string]func(){
			"it has just lost its leader": func() { behind.seat.tell(func(core *consensus.Core) { core.Lost(leader.name) }) },
			"it was paused": func() {
				behind.seat.rounds.mu.Lock()
				defer behind.seat.rounds.mu.Unlock()
				behind.seat.rounds.proven = time.Now().Add(-time.Minute)
			},
		} {
			behind.full.Store(true)
			leader.edit(main, 1)
			lapse()
			behind.full.Store(false)
			view, err := behind.Read(t.Context(), repo.Need{MaxStaleness: time.Hour})
			require.NoError(t, err, name)
			require.Equal(t, leader.store.Head(), view.Head(), name)
			view.Release()
		}
	})
}

func TestAVoterWithoutAMajorityServesOnlyReadsThatAcceptItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		leader.create("kept", small)
		read := func(need repo.Need) (repo.View, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			view, err := leader.Read(ctx, need)
			if err == nil {
				t.Cleanup(view.Release)
			}
			return view, err
		}
		for _, other := range others {
			other.stop()
		}
		head := leader.store.Head()
		view, err := read(repo.Need{MaxStaleness: time.Hour})
		require.NoError(t, err)
		require.Equal(t, head, view.Head())

		view, err = read(repo.Need{MaxOutdated: repo.AnyAge})
		require.NoError(t, err)
		_, err = view.Ref(reflog.Ref{})
		require.ErrorIs(t, err, repo.ErrStale)

		for _, need := range []repo.Need{
			{}, {MaxStaleness: time.Millisecond, MaxOutdated: time.Millisecond},
			{MaxStaleness: time.Hour, Latest: true}, {MaxStaleness: time.Hour, MinPosition: head.Position + 1},
		} {
			_, err := read(need)
			require.ErrorIs(t, err, repo.ErrStale, "%+v", need)
		}

		r.await("the voter to give up on its majority", leader.seat.rounds.areOverdue)
		view, err = leader.Read(impatient{t.Context(), t}, repo.Need{MaxStaleness: time.Hour})
		require.NoError(t, err)
		view.Release()
	})
}

// impatient fails the test if anything waits on it.
type impatient struct {
	context.Context
	t *testing.T
}

func (c impatient) Done() <-chan struct{} {
	c.t.Error("the read waited")
	return c.Context.Done()
}
