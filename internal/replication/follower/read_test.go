package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/follower"
)

func TestAReadBringsItsOwnBoundButNeedsTheFirstProof(t *testing.T) {
	o := newOrigin(t)
	o.create("main", 1)
	n := o.start("replica", status.Replica, o.address)
	n.requireCurrent()
	readRef := func(need repo.Need) (opened bool, err error) {
		view, err := n.Read(t.Context(), need)
		if err != nil {
			return false, err
		}
		defer view.Release()
		_, err = view.Ref(reflog.Ref{Database: "db", Name: "main"})
		return true, err
	}
	_, err := readRef(repo.Need{MaxStaleness: time.Nanosecond})
	require.NoError(t, err, "a tighter bound gets a new proof")

	o.stop()
	n.Reconfigure(follower.Settings{Upstreams: []string{o.address}, MaxStaleness: time.Millisecond})
	eventually(t, func() bool { return n.Status().State == status.Stale }, "the replica is stale")
	_, err = readRef(repo.Need{MaxStaleness: time.Hour})
	require.NoError(t, err)
	for need, opens := range map[repo.Need]bool{
		{}: false, {MaxStaleness: time.Millisecond}: false, {MaxOutdated: time.Millisecond}: false,
		{MaxOutdated: repo.AnyAge}: true,
	} {
		opened, err := readRef(need)
		require.ErrorIs(t, err, repo.ErrStale, "%+v", need)
		require.Equal(t, opens, opened, "%+v", need)
	}

	n.stop()
	n.run(o.address)
	opened, err := readRef(repo.Need{MaxStaleness: repo.AnyAge, MaxOutdated: repo.AnyAge})
	require.ErrorContains(t, err, "no proof since it started")
	require.False(t, opened)
}
