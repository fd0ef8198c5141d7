package httpapi_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestASilentRelayIsNotBlamedIfItsOtherFollowersGotRoundIt(t *testing.T) {
	home := status.Upstream{Name: "relay"}
	standby := status.Upstream{Name: "standby"}
	onStandby := status.Upstream{Name: "standby", Following: true}
	borrowed := status.Upstream{Name: "primary", Following: true, Borrowed: true}
	for name, c := range map[string]struct {
		dead, sibling []status.Upstream
		siblingAge    time.Duration
		cause         string
	}{
		"the sibling borrows":           {[]status.Upstream{home}, []status.Upstream{home, borrowed}, 0, ""},
		"both list a standby":           {[]status.Upstream{home, standby}, []status.Upstream{home, onStandby}, 0, ""},
		"only the sibling has one":      {[]status.Upstream{home}, []status.Upstream{home, onStandby}, 0, "relay"},
		"the sibling is lost with them": {[]status.Upstream{home}, []status.Upstream{home, borrowed}, time.Minute, "relay"},
	} {
		member := func(name string, age time.Duration, upstreams []status.Upstream) status.Member {
			return status.Member{Age: age, Node: status.Node{Self: status.Self{Name: name}, Upstreams: upstreams}}
		}
		cluster := status.Cluster{
			Nodes: []status.Member{
				member("relay", time.Minute, nil), member("dead", time.Minute, c.dead),
				member("sibling", c.siblingAge, c.sibling),
			},
			Problems: []status.Problem{{Kind: status.Silent, About: "dead"}, {Kind: status.Silent, About: "relay"}},
		}
		assert.Equal(t, c.cause, httpapi.Diagnose(status.Node{}, cluster, nil).Findings[0].Cause, name)
	}
}
