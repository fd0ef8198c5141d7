package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestAJoinedReplicaThatMayHaveLeftJoinsBeforeItsNextProof(t *testing.T) {
	const limit = 30 * time.Second
	for _, c := range []struct {
		name    string
		away    time.Duration
		rejoins bool
	}{
		{"web.abcdefgh", limit + Silence, true},
		{"web.abcdefgh", limit - time.Second, false},
		{"replica", time.Hour, false},
	} {
		host := &provableHost{}
		host.head.Mark = reflog.Mark{Position: 20, Hash: reflog.Hash{1}}
		f := NewFollower(0, Config{
			Self:     status.Self{Name: c.name, Role: status.Replica},
			Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: limit},
		}, host)
		connect := func(now time.Duration) {
			f.Connected(now, "relay", "relay")
			f.Offered(now, "relay", Offer{Sequence: 1, Head: host.head.Mark, Route: Route{Path: []string{"p", "relay"}}})
		}
		connect(0)
		f.Finished(0, host.jobs[0], 1, nil)
		f.Proved(0, "relay", Proof{Ask: f.freshness.last, Head: host.head.Mark})
		f.Disconnected(0, "relay", status.Problem{})
		asked := f.freshness.last

		connect(c.away)
		f.WantProof(c.away)
		require.NotZero(t, f.Freshness().Settled, "a read with a looser bound goes on")
		if c.rejoins {
			require.Equal(t, asked, f.freshness.last)
			require.Len(t, host.jobs, 2)
			require.Equal(t, AllEntries, f.upstream("relay").subscription.wants, "the log goes on, however late the answer is")
			require.Equal(t, JoinCluster, host.jobs[1].Kind)
			f.Finished(c.away, host.jobs[1], 2, nil)
		} else {
			require.Len(t, host.jobs, 1)
		}
		f.Proved(c.away, "relay", Proof{Ask: f.freshness.last, Head: host.head.Mark})
		require.Equal(t, status.Ready, f.State(c.away))
	}
}

func TestASupersededNodeAnswersOnItsProofUntilItsJoinIsRefused(t *testing.T) {
	host := &provableHost{}
	host.head.Mark = reflog.Mark{Position: 20, Hash: reflog.Hash{1}}
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "replica", Role: status.Replica},
		Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
	}, host)
	offer := Offer{Sequence: 1, Head: host.head.Mark, Route: Route{Path: []string{"p", "relay"}}}
	f.Connected(0, "relay", "relay")
	f.Offered(0, "relay", offer)
	f.Finished(0, host.jobs[0], 1, nil)
	f.Proved(0, "relay", Proof{Ask: f.freshness.last, Head: host.head.Mark})

	offer.Sequence, offer.Route.NameConflicts.Superseded = 2, []Process{{Name: "replica", Start: 1}}
	f.Offered(0, "relay", offer)
	require.Equal(t, status.Ready, f.State(0))
	require.Equal(t, status.Joining, f.State(2*time.Minute))
	require.Len(t, host.jobs, 2)
	f.Finished(0, host.jobs[1], 0, ErrDuplicate)
	require.Equal(t, status.Stopped, f.State(0))
}
