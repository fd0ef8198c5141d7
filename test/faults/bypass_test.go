package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// A proxy carries only TCP. If nodes reached each other in any other way, such as by datagrams, the faults on links
// would silently miss, and every test of them would pass. The cut is shorter than it takes to give up a connection.
func TestNothingGoesRoundAProxy(t *testing.T) {
	followers := []config.Member{relay("hub", "p1"), replica("leaf", "hub")}
	for name, openRig := range map[string]func(*testing.T) *rig{
		"on the listed links": func(t *testing.T) *rig { return open(t, shape(nil, voters("p1"), followers...)) },
		"behind gateways": func(t *testing.T) *rig {
			r := stormRig(t, shape(config.Overrides{"discover": "true"}, voters("p1"), followers...))
			r.up(r.Nodes()...)
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := openRig(t)
			a, round := r.atlas(r.Node("p1")), 0
			edit := func() (small checker.Position) {
				small = a.exec("CALL dolt_branch(UUID())")
				round++
				_, err := a.addRows("main", round)
				require.NoError(t, err)
				return small
			}
			for _, n := range []*localcluster.Node{r.Node("hub"), r.Node("leaf")} {
				for range 10 { // the nodes find their ways
					r.awaitSound(edit(), n)
					time.Sleep(100 * time.Millisecond)
				}
				heal := r.spoil(n.Name, nil, silence)
				hidden := edit()
				time.Sleep(time.Second)
				require.Less(t, checker.Position(r.status(n).Position), hidden, "an entry reached %s", n.Name)
				heal()
			}
		})
	}
}
