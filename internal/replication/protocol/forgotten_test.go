package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestOnlyLaterRulesReadmitARelay(t *testing.T) {
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "replica", Role: status.Replica},
		Settings: Settings{Upstreams: []string{"first", "second"}, MaxStaleness: time.Minute},
	}, &idleHost{})
	f.Connected(0, "second", "second")
	f.Offered(0, "second", Offer{Sequence: 1, Route: Route{Rules: Rules{Version: 1, Forgotten: []string{"first"}}}})
	f.Disconnected(0, "second", status.Problem{})
	f.Tick(time.Hour)
	f.Ruled(time.Hour, Rules{})
	require.True(t, f.Route().Rules.Forgets("first"))
	f.Ruled(time.Hour, Rules{Version: 2})
	require.False(t, f.Route().Rules.Forgets("first"))
}
