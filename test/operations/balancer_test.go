package operations_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func needPrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("needs " + program)
		}
	}
}

func bodyOf(t require.TestingT, url string) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

// adaptExample copies a file of deploy/ into dir, with each old text replaced by the new one that follows it.
func adaptExample(t *testing.T, dir, name string, oldAndNew ...string) string {
	example, err := os.ReadFile(filepath.Join("../../deploy", name))
	require.NoError(t, err)
	text, path := strings.NewReplacer(oldAndNew...).Replace(string(example)), filepath.Join(dir, name)
	require.NotContains(t, text, "example.net")
	require.NotContains(t, text, "bind :")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// balancer has the addresses of a running HAProxy.
type balancer struct{ writes, reads, http, stats string }

// awaitUp waits until HAProxy has checked all its servers, and uses them.
func (b balancer) awaitUp(t *testing.T) {
	eventually(t, func(c *assert.CollectT) {
		servers := bodyOf(c, "http://"+b.stats+"/;csv")
		assert.Len(c, regexp.MustCompile(",UP,.*L7OK").FindAllString(servers, -1), 8)
	})
}

// startBalancer runs deploy/haproxy.cfg before three primaries and two replicas. It takes further replacements.
func startBalancer(t *testing.T, c *localcluster.Cluster, changes ...string) balancer {
	ports, err := localcluster.FreePorts()
	require.NoError(t, err)
	more, err := localcluster.FreePorts()
	require.NoError(t, err)
	b := balancer{writes: ports.SQL(), reads: ports.Peer(), http: ports.HTTP(), stats: more.HTTP()}
	changes = append(changes, "127.0.0.1:8404", b.stats,
		"bind :3306", "bind "+b.writes, "bind :3307", "bind "+b.reads, "bind :7400", "bind "+b.http,
		"/etc/relaychain/ca.pem", c.Dir().AuthorityCert(), "maxconn 4000", "maxconn 100")
	for host, name := range map[string]string{
		"primary-1": "primary-1", "primary-2": "primary-2", "primary-3": "primary-3",
		"db-1.east": "replica-1", "db-1.west": "replica-2",
	} {
		n := c.Node(name)
		_, port, err := net.SplitHostPort(n.HTTP)
		require.NoError(t, err)
		changes = append(changes,
			host+".example.net:3306 port 7400", n.SQL+" port "+port, host+".example.net:7400", n.HTTP)
	}
	background(t, "haproxy", "-db", "-f", adaptExample(t, t.TempDir(), "haproxy.cfg", changes...))
	eventually(t, func(c *assert.CollectT) {
		conn, err := net.Dial("tcp", b.http)
		require.NoError(c, err)
		require.NoError(c, conn.Close())
	})
	return b
}

func TestTheExampleBalancerSendsClientsOnlyToReadyNodes(t *testing.T) {
	t.Parallel()
	needPrograms(t, "haproxy")
	c := localtest.Up(t, config.Standard(3, 0, 2))
	b := startBalancer(t, c)
	addPlaces(t, &localcluster.Node{SQL: b.writes}, 1, 2)
	awaitPlaces(t, "1,2", c.Nodes()...)

	// The replica still takes connections, so only the check can tell.
	stale := c.Node("replica-1")
	require.NoError(t, stale.Edit(func(cfg *config.Node) error {
		cfg.Upstreams, cfg.Voters, cfg.Discover = []string{stale.Peer}, nil, false
		return nil
	}))
	require.NoError(t, stale.Restart())
	awaitFinding(t, stale, "not_ready", "replica-1")
	c.Node("primary-1").Kill()

	writes, reads := connect(t, "root@tcp("+b.writes+")/atlas"), connect(t, "root@tcp("+b.reads+")/atlas")
	eventually(t, func(c *assert.CollectT) {
		_, err := writes.Exec("REPLACE INTO places VALUES (3, 'place 3')")
		require.NoError(c, err)
	})
	reads.SetMaxIdleConns(0)
	eventually(t, func(c *assert.CollectT) {
		for range 10 {
			var count int
			require.NoError(c, reads.QueryRow("SELECT COUNT(*) FROM places").Scan(&count))
			require.Equal(c, 3, count)
		}
	})
}

func TestARollingRestartBehindTheExampleBalancerLosesNoConnection(t *testing.T) {
	t.Parallel()
	needPrograms(t, "haproxy")
	topology := config.Standard(3, 0, 2)
	// Ten checks long. Their interval is also their timeout, so a shorter one would drop nodes that are merely busy.
	topology.Settings = config.Overrides{"stop_notice": "10s"}
	c := localtest.Up(t, topology)
	addPlaces(t, c.Node("primary-1"), 1, 1)
	awaitPlaces(t, "1", c.Nodes()...)
	// Without retries, only the notice keeps connections from a closed port.
	b := startBalancer(t, c, "retries 3", "retries 0", "option redispatch 1", "")
	b.awaitUp(t)
	writes, reads := newTraffic(t), newTraffic(t)
	writes.add("root@tcp("+b.writes+")/", addPlace)
	reads.add("root@tcp("+b.reads+")/", "SELECT name FROM atlas.places WHERE id = %d")

	leader := c.Node(awaitHealthy(t, c.Node("primary-1")).Cluster.Leader)
	for _, n := range []*localcluster.Node{leader, c.Node("replica-1"), c.Node("replica-2")} {
		require.NoError(t, n.Stop())
		writes.flow()
		reads.flow()
		start(t, c, n)
		b.awaitUp(t)
	}
	assert.Equal(t, writes.stop(), valueOf(t, connect(t, leader.DSN("")), countAdded))
}
