package localcluster_test

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// These tests start no node. Those in test/operations do.

func open(t *testing.T, opts localcluster.Options) *localcluster.Cluster {
	c, err := localcluster.Open(t.Context(), opts)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func configOf(t *testing.T, n *localcluster.Node) config.Node {
	cfg, err := config.Load(n.Config)
	require.NoError(t, err)
	return cfg
}

func TestClustersShareNoPortsWhileTheirNodesAreDown(t *testing.T) {
	taken := map[string]bool{}
	for range 4 {
		for _, n := range open(t, localcluster.Options{Dir: t.TempDir(), Topology: config.Standard(1, 2, 40)}).Nodes() {
			for _, address := range []string{n.Peer, n.SQL, n.HTTP} {
				require.False(t, taken[address], address)
				taken[address] = true
			}
			assert.Less(t, configOf(t, n).HTTPPort, 32768)
		}
	}
}

func TestCallersThatAskAtOnceGetDifferentPorts(t *testing.T) {
	var taken sync.Map
	var asking sync.WaitGroup
	for range 100 {
		asking.Go(func() {
			a, err := localcluster.FreePorts()
			assert.NoError(t, err)
			for _, port := range []int{a.PeerPort, a.SQLPort, a.HTTPPort} {
				_, twice := taken.LoadOrStore(port, true)
				assert.False(t, twice, port)
			}
		})
	}
	asking.Wait()
}

func TestResumingKeepsEditsAndTakesNewSettings(t *testing.T) {
	dir := t.TempDir()
	first := open(t, localcluster.Options{Dir: dir, Topology: config.Standard(1, 1, 1)})
	require.NoError(t, first.Node("replica-1").Set(config.Overrides{"max_staleness": "1m"}))
	require.NoError(t, first.WriteManifest())
	_, err := localcluster.Open(t.Context(), localcluster.Options{Dir: dir})
	require.ErrorContains(t, err, "running already")
	first.Close()

	second := open(t,
		localcluster.Options{Dir: dir, Topology: config.Topology{Settings: config.Overrides{"hold": "5s"}}})
	cfg := configOf(t, second.Node("replica-1"))
	assert.Equal(t, []time.Duration{time.Minute, 5 * time.Second},
		[]time.Duration{cfg.MaxStaleness.Duration, cfg.Hold.Duration})
	assert.Equal(t, []string{second.Node("relay-1").Peer}, cfg.Upstreams)
	assert.NoFileExists(t, second.ManifestPath(), "it would say that the cluster is ready")
}

func TestACopyOfARunningClusterMovesToOtherPorts(t *testing.T) {
	original := open(t, localcluster.Options{Dir: t.TempDir(), Topology: config.Standard(3, 1, 0)})
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(string(original.Dir()))))
	moved := open(t, localcluster.Options{Dir: dir})
	voter := moved.Node("primary-1")
	assert.NotEqual(t, original.Node("primary-1").Peer, voter.Peer)
	assert.Equal(t, voter.Peer, configOf(t, voter).Peer())
	assert.Equal(t, voter.Peer, configOf(t, moved.Node("primary-2")).Voters["primary-1"])
	assert.Equal(t, voter.Peer, configOf(t, moved.Node("relay-1")).Upstreams[0])
}

func TestRouteIsAskedOnceForEachLink(t *testing.T) {
	proxies := map[string]string{}
	route := func(from, to, _ string) string {
		require.NotContains(t, proxies, from+">"+to)
		proxies[from+">"+to] = fmt.Sprint("127.0.0.1:", len(proxies)+1)
		return proxies[from+">"+to]
	}
	c := open(t, localcluster.Options{Dir: t.TempDir(), Topology: config.Standard(2, 1, 0), Route: route})
	added, err := c.Add(config.Member{Name: "late", Role: status.Replica, Upstreams: []string{"relay-1"}})
	require.NoError(t, err)
	require.NoError(t, added[0].Follow("primary-2", "relay-1"))
	assert.Len(t, proxies, 6)
	assert.Equal(t, proxies["primary-1>primary-2"], configOf(t, c.Node("primary-1")).Voters["primary-2"])
	assert.Equal(t, []string{proxies["late>primary-2"], proxies["late>relay-1"]}, configOf(t, added[0]).Upstreams)
}
