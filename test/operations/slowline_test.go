package operations_test

import (
	"crypto/rand"
	"database/sql"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/packetnet"
)

// BenchmarkASlowLine puts a replica behind a line of 10 Mbit/s. The primary writes 12 MB at once, and then 60% of what
// the line can carry for 45 s. A second upstream must not make the replica's lag worse.
func BenchmarkASlowLine(b *testing.B) {
	if os.Geteuid() != 0 {
		b.Skip("network namespaces need root")
	}
	for _, commitBytes := range []int{200_000, 8_000} {
		for _, upstreams := range [][]string{{"left"}, {"left", "right"}} {
			b.Run(fmt.Sprintf("bytes=%d/upstreams=%d", commitBytes, len(upstreams)), func(b *testing.B) {
				measureSlowLine(b, commitBytes, upstreams)
			})
		}
	}
}

// openThrough connects to a node from its own host.
func openThrough(b *testing.B, network *packetnet.Network, node *localcluster.Node) *sql.DB {
	settings, err := mysql.ParseDSN(node.DSN(""))
	require.NoError(b, err)
	settings.DialFunc = network.DialContext
	connector, err := mysql.NewConnector(settings)
	require.NoError(b, err)
	db := sql.OpenDB(connector)
	b.Cleanup(func() { _ = db.Close() })
	return db
}

func measureSlowLine(b *testing.B, commitBytes int, upstreams []string) {
	const lineRate, burst, length = 1_250_000, 12_000_000, 45 * time.Second
	network := packetnet.New(packetnet.Conditions{Delay: 40 * time.Millisecond})
	b.Cleanup(network.Close)
	centre, err := network.Add(packetnet.HostOptions{Region: "centre"})
	require.NoError(b, err)
	edge, err := network.Add(packetnet.HostOptions{Region: "edge", BytesPerSecond: lineRate})
	require.NoError(b, err)
	nodes := []config.Member{
		{Name: "primary", Role: status.Primary},
		{Name: "left", Role: status.Relay, Upstreams: []string{"primary"}},
		{Name: "right", Role: status.Relay, Upstreams: []string{"primary"}},
		{Name: "replica", Role: status.Replica, Upstreams: upstreams},
	}
	cluster := localtest.Open(b, localcluster.Options{
		// With discover, the replica that lists one relay would find the other.
		Topology: config.Topology{Settings: config.Overrides{"discover": "false"}, Nodes: nodes},
		Host: func(name string) localcluster.Host {
			if name == "replica" {
				return edge
			}
			return centre
		},
	})
	require.NoError(b, cluster.Start(b.Context(), cluster.Nodes()...))
	primary := openThrough(b, network, cluster.Node("primary"))
	replica := openThrough(b, network, cluster.Node("replica"))
	write := func(statement string, args ...any) {
		_, err := primary.ExecContext(b.Context(), statement, args...)
		require.NoError(b, err)
	}
	write("CREATE DATABASE d")
	write("CREATE TABLE d.t (written BIGINT PRIMARY KEY, data LONGBLOB)")
	insert := func() {
		data := make([]byte, commitBytes)
		_, _ = rand.Read(data)
		write("INSERT INTO d.t VALUES (?, ?)", time.Now().UnixMicro(), data)
	}
	insert()
	time.Sleep(5 * time.Second)

	var reading sync.WaitGroup
	var worst, latest time.Duration
	var refused int
	began := time.Now()
	reading.Go(func() {
		for ; time.Since(began) < length; time.Sleep(250 * time.Millisecond) {
			var written int64
			if replica.QueryRowContext(b.Context(), "SELECT MAX(written) FROM d.t").Scan(&written) != nil {
				refused++
				continue
			}
			latest = time.Since(time.UnixMicro(written))
			worst = max(worst, latest)
		}
	})
	for sent := 0; time.Since(began) < length; sent += commitBytes {
		time.Sleep(time.Until(began.Add(time.Duration(float64(sent-burst) / (0.6 * lineRate) * float64(time.Second)))))
		insert()
	}
	reading.Wait()
	b.ReportMetric(worst.Seconds(), "worst-lag-s")
	b.ReportMetric(latest.Seconds(), "final-lag-s")
	b.ReportMetric(float64(refused), "refused-reads")
	b.ReportMetric(float64(network.Bytes()[packetnet.Path{From: centre, To: edge}])/1e6, "line-MB")
}
