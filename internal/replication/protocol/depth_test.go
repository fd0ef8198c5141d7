package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestANodeBeyondTheLimitOnHopsSaysSo(t *testing.T) {
	for hops, want := range map[int][]status.Problem{
		MaxHops: nil,
		MaxHops + 1: {{Kind: TooDeep, Detail: "last is 33 hops below a primary, and the limit is 32; " +
			"give it an upstream that is nearer to the primaries"}},
	} {
		f := NewFollower(0, Config{
			Self:     status.Self{Name: "last", Role: status.Replica},
			Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
		}, &idleHost{})
		f.Connected(0, "relay", "relay")
		f.Offered(0, "relay", Offer{Sequence: 1, Route: Route{Path: slices.Repeat([]string{"relay"}, hops)}})
		assert.Equal(t, want, f.Problems(0))
	}
}
