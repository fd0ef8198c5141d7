package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// provableHost knows the hash of its head.
type provableHost struct{ idleHost }

func (h *provableHost) HashAt(position reflog.Position) (reflog.Hash, bool) {
	return h.head.Hash, position == h.head.Position
}

func TestAProofOfALostHistoryDoesNotHoldUpLaterOnes(t *testing.T) {
	host := &provableHost{}
	host.head.Mark = reflog.Mark{Position: 20, Hash: reflog.Hash{1}}
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "replica", Role: status.Replica},
		Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
	}, host)
	f.Connected(0, "relay", "relay")
	f.Offered(0, "relay", Offer{Sequence: 1, Head: host.head.Mark, Route: Route{Path: []string{"primary", "relay"}}})
	f.Finished(0, host.jobs[0], 1, nil)

	f.Proved(0, "relay", Proof{Ask: f.freshness.last, Head: reflog.Mark{Position: 30, Hash: reflog.Hash{2}}})
	require.NotZero(t, f.Freshness().Answered)
	require.Zero(t, f.Freshness().Settled)

	ticket := f.WantProof(time.Second)
	f.Proved(time.Second, "relay", Proof{Ask: f.freshness.last, Head: host.head.Mark})
	require.Equal(t, ticket, f.Freshness().Settled)
	require.Equal(t, time.Second, f.Freshness().CurrentAt)
}
