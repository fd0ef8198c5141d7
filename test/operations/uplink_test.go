package operations_test

import (
	"crypto/rand"
	"database/sql"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/packetnet"
)

// BenchmarkOneUplink has one voter with an uplink of 100 Mbit/s, three relays that list it, and three below those.
// With discover all six take from the voter, which must not make a commit later at the last of them.
func BenchmarkOneUplink(b *testing.B) {
	if os.Geteuid() != 0 {
		b.Skip("network namespaces need root")
	}
	for _, discover := range []config.Value{"false", "true"} {
		b.Run("discover="+string(discover), func(b *testing.B) { measureOneUplink(b, discover) })
	}
}

func measureOneUplink(b *testing.B, discover config.Value) {
	const rate, samples = 12_500_000, 11
	network := packetnet.New(packetnet.Conditions{Delay: 40 * time.Millisecond, BytesPerSecond: rate, Loss: 0.01})
	b.Cleanup(network.Close)
	nodes := []config.Member{{Name: "primary", Role: status.Primary}}
	for _, name := range []string{"a", "b", "c"} {
		nodes = append(nodes, config.Member{Name: name, Role: status.Relay, Upstreams: []string{"primary"}},
			config.Member{Name: "below-" + name, Role: status.Relay, Upstreams: []string{name}})
	}
	hosts := map[string]*packetnet.Host{}
	for _, node := range nodes {
		host, err := network.Add(packetnet.HostOptions{Region: node.Name, BytesPerSecond: rate})
		require.NoError(b, err)
		hosts[node.Name] = host
	}
	cluster := localtest.Open(b, localcluster.Options{
		Topology: config.Topology{Settings: config.Overrides{"discover": discover}, Nodes: nodes},
		Host:     func(name string) localcluster.Host { return hosts[name] },
	})
	require.NoError(b, cluster.Start(b.Context(), cluster.Nodes()...))
	var dbs []*sql.DB
	for _, node := range nodes {
		dbs = append(dbs, openThrough(b, network, cluster.Node(node.Name)))
		dbs[len(dbs)-1].SetMaxOpenConns(1) // so that a session's variables stay
	}
	for _, statement := range []string{"CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, data LONGBLOB)"} {
		_, err := dbs[0].ExecContext(b.Context(), statement)
		require.NoError(b, err)
	}
	time.Sleep(6 * time.Second)

	var id int
	for _, kB := range []int{30, 100, 200, 400, 1000} {
		lags := make([]time.Duration, samples)
		for i := range lags {
			id++
			lags[i] = timeInsert(b, dbs[0], dbs[1:], id, kB*1000)
			time.Sleep(100 * time.Millisecond)
		}
		slices.Sort(lags)
		b.ReportMetric(lags[samples/2].Seconds()*1000, fmt.Sprintf("ms/%dkB", kB))
	}
}

// timeInsert returns how long it takes until all readers give the bytes of a new row.
func timeInsert(b *testing.B, writer *sql.DB, readers []*sql.DB, id, size int) time.Duration {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	began := time.Now()
	_, err := writer.ExecContext(b.Context(), "INSERT INTO d.t VALUES (?, ?)", id, data)
	require.NoError(b, err)
	var position int64
	require.NoError(b, writer.QueryRowContext(b.Context(), "SELECT @@relaychain_last_write").Scan(&position))
	var reading errgroup.Group
	answers := make([][]byte, len(readers))
	for i, reader := range readers {
		reading.Go(func() error {
			if _, err := reader.ExecContext(b.Context(), fmt.Sprint("SET @@relaychain_min_position = ", position)); err != nil {
				return err
			}
			return reader.QueryRowContext(b.Context(), fmt.Sprint("SELECT data FROM d.t WHERE id = ", id)).Scan(&answers[i])
		})
	}
	require.NoError(b, reading.Wait())
	lag := time.Since(began)
	for _, answer := range answers {
		require.Equal(b, data, answer)
	}
	return lag
}
