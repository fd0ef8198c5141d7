package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// The wiped relay's line carries the log without delay, but its copy takes minutes.
func TestAReplicaFillsFromAnotherRelayWhileItsOwnRefills(t *testing.T) {
	narrow := relay("wiped", "p1")
	narrow.Settings = config.Overrides{"discover": "false"} // or it would go round its line
	r := open(t, shape(config.Overrides{"discover": "true", "max_staleness": "30s"}, voters("p1"),
		narrow, relay("whole", "p1"), replica("leaf", "wiped")))
	wiped, leaf, a := r.Node("wiped"), r.Node("leaf"), r.atlas(r.Node("p1"))
	awaitWhole := func(at checker.Position) {
		r.awaitStatus(leaf, "is whole", func(s status.Node) bool { return checker.Position(s.Whole) >= at })
	}
	old := a.load(places{"old", 1, 100_000})
	awaitWhole(old)
	r.awaitPruned(old, r.Node("p1"))

	require.NoError(t, wiped.Wipe())
	line := r.link("wiped", "p1")
	line.SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: 64 << 10, Queue: 100 * time.Millisecond})
	r.up(wiped)
	// The leaf has borrowed while its relay was down, and goes back to a sound one after two seconds.
	time.Sleep(4 * time.Second)
	imported := places{"import", 2, 100_000}
	at := a.load(imported)
	awaitWhole(at)
	require.Zero(t, r.status(wiped).Whole)
	require.NoError(t, imported.scanAt(r.ctx, r.sql(leaf, ""), at))

	line.Heal()
	r.awaitOwnUpstream(leaf)
}
