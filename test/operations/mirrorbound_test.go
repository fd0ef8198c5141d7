package operations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAMirrorWithABoundOfItsOwnOutlastsWorkOnItsSource(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Nodes[0].Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	primary, reader := c.Node("primary-1"), connect(t, c.Node("replica-1").DSN(""))
	source := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, source, 1, 1)
	command := func(args ...string) []string { return append([]string{"mirror", "--node", primary.HTTP}, args...) }
	listed := func() mirror.Status { return asJSON[[]mirror.Status](t, 0, command()...)[0] }
	read := func() error { return reader.QueryRow("SELECT id FROM atlas.places").Scan(new(int)) }
	awaitShareUsed := func(pattern string) {
		eventually(t, func(c *assert.CollectT) {
			metrics := bodyOf(c, "http://"+primary.HTTP+"/metrics")
			assert.Regexp(c, `relaychain_mirror_staleness_used_ratio\{database="atlas"\} `+pattern, metrics)
		})
	}
	url := "http://" + source.HTTP + "/atlas"
	assert.Contains(t, exits(t, 1, command("--max-staleness", "1h", "atlas")...), "is not a mirror")
	assert.Contains(t, runWith(t, "", command("--max-staleness", "1s", "atlas")...).stderr, "at least 3s")
	assert.Contains(t, runWith(t, "", command("--max-staleness", "1h", url, "atlas")...).stderr, "--follow")
	exits(t, 0, command("--follow", "--max-staleness", "1h", url, "atlas")...)
	awaitPlaces(t, "1", c.Nodes()...)
	eventually(t, func(c *assert.CollectT) { assert.Equal(c, mirror.Following, listed().State) })

	require.NoError(t, source.Stop())
	eventually(t, func(c *assert.CollectT) { assert.Greater(c, listed().Lost, 4*time.Second) })
	require.NoError(t, read())
	awaitFinding(t, primary, node.FailingMirror, "atlas is served for another 5")
	awaitShareUsed(`0\.0`)

	exits(t, 0, command("--max-staleness", "0", "atlas")...)
	eventually(t, func(c *assert.CollectT) { assert.ErrorContains(c, read(), "has not followed its source") })
	awaitShareUsed(`[1-9]`)
	assert.False(t, asJSON[mirror.Bound](t, 0, command("--max-staleness", "2h", "atlas")...).Stale)
	awaitPlaces(t, "1", c.Nodes()...)

	require.NoError(t, primary.Stop())
	start(t, c, primary)
	assert.Equal(t, 2*time.Hour, listed().MaxStaleness)
}
