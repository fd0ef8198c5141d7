package primary

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestAVoterWithoutAMajorityServesOnlyReadsThatAcceptItsAge(t *testing.T) {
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
}
