package operations_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

// prometheus is the address of a running Prometheus.
type prometheus string

// startPrometheus runs deploy/prometheus.yml, with shorter intervals.
func startPrometheus(t *testing.T, c *localcluster.Cluster, b balancer) prometheus {
	dir := t.TempDir()
	ports, err := localcluster.FreePorts()
	require.NoError(t, errors.Join(err, os.Symlink(c.Dir().AuthorityCert(), filepath.Join(dir, "ca.pem")),
		os.WriteFile(filepath.Join(dir, "password"), []byte(userPassword+"\n"), 0o600)))
	adaptExample(t, dir, "alerts.yml")
	path := adaptExample(t, dir, "prometheus.yml", "balancer.example.net:7400", b.http, " 5s", " 1s")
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
	govern(t, primary, "user add prometheus --role monitor", c.Nodes()...)
	p := startPrometheus(t, c, startBalancer(t, c))
	nodes := map[string]string{}
	for _, n := range c.Nodes() {
		nodes[n.Name] = "1"
	}
	var replicas []joined
	for range 2 {
		r := join(t, t.TempDir(), tokenOf(t, primary).Token)
		replicas, nodes[r.Name] = append(replicas, r), "1"
	}
	p.await(t, "relaychain_ready", "node", nodes)
	addPlaces(t, primary, 2, 2)
	p.await(t, "sgn(relaychain_lag_seconds_count)", "node", nodes)
	p.await(t, "ALERTS", "alertname", map[string]string{})

	c.Node(awaitHealthy(t, primary).Cluster.Leader).Kill()
	for _, r := range replicas {
		require.NoError(t, r.process.Process.Kill())
	}
	const alert = "RelayChainJoinedReplicasWereLost"
	p.await(t, `ALERTS{alertstate="firing", alertname="`+alert+`"}`, "alertname", map[string]string{alert: "1"})
	p.await(t, "sum(relaychain_cluster_replicas_lost_total)", "", map[string]string{"": "2"})
}
