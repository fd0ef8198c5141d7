package operations_test

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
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
type balancer struct{ writes, reads, http string }

// startBalancer runs deploy/haproxy.cfg before three primaries and two replicas.
func startBalancer(t *testing.T, c *localcluster.Cluster) balancer {
	ports, err := localcluster.FreePorts()
	require.NoError(t, err)
	b := balancer{writes: ports.SQL(), reads: ports.Peer(), http: ports.HTTP()}
	changes := []string{
		"bind :3306", "bind " + b.writes, "bind :3307", "bind " + b.reads, "bind :7400", "bind " + b.http,
		"/etc/relaychain/ca.pem", c.Dir().AuthorityCert(), "maxconn 4000", "maxconn 100",
	}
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

// prometheus is the address of a running Prometheus.
type prometheus string

// startPrometheus runs deploy/prometheus.yml, with shorter intervals.
func startPrometheus(t *testing.T, c *localcluster.Cluster, b balancer) prometheus {
	dir := t.TempDir()
	ports, err := localcluster.FreePorts()
	require.NoError(t, errors.Join(err, os.Symlink(c.Dir().AuthorityCert(), filepath.Join(dir, "ca.pem")),
		os.WriteFile(filepath.Join(dir, "password"), []byte(monitorPassword+"\n"), 0o600)))
	adaptExample(t, dir, "alerts.yml")
	path := adaptExample(t, dir, "prometheus.yml", "balancer.example.net:7400", b.http, "15s", "1s")
	background(t, "prometheus", "--config.file", path, "--storage.tsdb.path", filepath.Join(dir, "data"),
		"--web.listen-address", ports.HTTP(), "--log.level", "warn")
	return prometheus(ports.HTTP())
}

// await waits until a query gives these values, by the value of a label.
func (p prometheus) await(t *testing.T, query, label string, want map[string]string) {
	t.Helper()
	eventually(t, func(c *assert.CollectT) {
		response, err := http.PostForm("http://"+string(p)+"/api/v1/query", url.Values{"query": {query}})
		require.NoError(c, err)
		defer response.Body.Close()
		var answer struct {
			Data struct {
				Result []struct {
					Metric map[string]string
					Value  [2]json.Number
				}
			}
		}
		require.NoError(c, json.NewDecoder(response.Body).Decode(&answer))
		got := map[string]string{}
		for _, sample := range answer.Data.Result {
			got[sample.Metric[label]] = sample.Value[1].String()
		}
		assert.Equal(c, want, got, query)
	})
}

func TestTheExamplePrometheusFindsJoinedReplicasAndAlertsOnThoseLostWithTheLeader(t *testing.T) {
	t.Parallel()
	needPrograms(t, "haproxy", "prometheus")
	c := localtest.Up(t, config.Standard(3, 0, 2))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	addMonitor(t, primary)
	p := startPrometheus(t, c, startBalancer(t, c))
	nodes := map[string]string{}
	for _, n := range c.Nodes() {
		nodes[n.Name] = "1"
	}
	p.await(t, "up", "node", nodes)

	var replicas []joined
	for range 4 {
		r := join(t, t.TempDir(), tokenOf(t, primary).Token)
		replicas, nodes[r.Name] = append(replicas, r), "1"
	}
	p.await(t, "relaychain_ready", "node", nodes)
	addPlaces(t, primary, 2, 2)
	p.await(t, "sgn(relaychain_lag_seconds_count)", "node", nodes)
	p.await(t, "ALERTS", "alertname", map[string]string{})

	c.Node(awaitHealthy(t, primary).Cluster.Leader).Kill()
	for _, r := range replicas[1:] {
		require.NoError(t, r.process.Process.Kill())
	}
	const alert = "RelayChainJoinedReplicasWereLost"
	p.await(t, `ALERTS{alertstate="firing", alertname="`+alert+`"}`, "alertname", map[string]string{alert: "1"})
	p.await(t, `up{node=~".*[.].*"}`, "node", map[string]string{replicas[0].Name: "1"})

	require.NoError(t, replicas[0].process.Process.Signal(syscall.SIGTERM))
	p.await(t, `up{node=~".*[.].*"}`, "node", map[string]string{})
	p.await(t, "sum(relaychain_cluster_replicas_lost_total)", "", map[string]string{"": "3"})
}
