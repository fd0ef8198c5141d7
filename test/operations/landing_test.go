package operations_test

import (
	"database/sql"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/packetnet"
)

// BenchmarkHotBranch has one load for each way in which a commit lands on a busy branch, with three voters that are near
// or far apart. It needs -benchtime 1x.
func BenchmarkHotBranch(b *testing.B) {
	if os.Geteuid() != 0 {
		b.Skip("network namespaces need root")
	}
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond} {
		b.Run(fmt.Sprint("apart=", roundTrip), func(b *testing.B) {
			voters := startVoters(b, roundTrip)
			ownRow, sameRow := func(writer int) int { return writer }, func(int) int { return 0 }
			b.Run("own-rows-at-leader", func(b *testing.B) { measureCrowd(b, voters[:1], ownRow) })
			b.Run("own-rows-at-all", func(b *testing.B) { measureCrowd(b, voters, ownRow) })
			b.Run("one-row-at-leader", func(b *testing.B) { measureCrowd(b, voters[:1], sameRow) })
			b.Run("one-row-at-all", func(b *testing.B) { measureCrowd(b, voters, sameRow) })
			b.Run("big-at-leader", func(b *testing.B) { measureBigCommit(b, voters[0], voters[0]) })
			b.Run("big-at-other", func(b *testing.B) { measureBigCommit(b, voters[1], voters[0]) })
		})
	}
}

const crowd = 24

// startVoters returns a pool of connections to each voter, the leader's first.
func startVoters(b *testing.B, roundTrip time.Duration) (voters []*sql.DB) {
	network := packetnet.New(packetnet.Conditions{Delay: roundTrip / 2})
	b.Cleanup(network.Close)
	var members []config.Member
	hosts := map[string]localcluster.Host{}
	for _, name := range []string{"p1", "p2", "p3"} {
		host, err := network.Add(packetnet.HostOptions{Region: name})
		require.NoError(b, err)
		hosts[name], members = host, append(members, config.Member{Name: name, Role: status.Primary})
	}
	cluster := localtest.Open(b, localcluster.Options{
		Topology: config.Topology{Nodes: members}, Host: func(name string) localcluster.Host { return hosts[name] },
	})
	require.NoError(b, cluster.Start(b.Context()))
	cluster.Settle(b.Context())
	state, err := cluster.Nodes()[0].Client.Status(b.Context())
	require.NoError(b, err)
	require.NotNil(b, state.Cluster)
	for _, node := range cluster.Nodes() {
		settings, err := mysql.ParseDSN(node.DSN(""))
		require.NoError(b, err)
		settings.DialFunc = network.DialContext
		connector, err := mysql.NewConnector(settings)
		require.NoError(b, err)
		db := sql.OpenDB(connector)
		db.SetMaxIdleConns(crowd)
		b.Cleanup(func() { _ = db.Close() })
		if voters = append(voters, db); node.Name == state.Cluster.Leader {
			slices.Reverse(voters)
		}
	}
	mustWrite(b, voters[0], "CREATE DATABASE d")
	mustWrite(b, voters[0], "CREATE TABLE d.counts (id INT PRIMARY KEY, n INT)")
	mustWrite(b, voters[0], "CREATE TABLE d.bulk (id INT PRIMARY KEY, data BLOB)")
	for id := range crowd {
		mustWrite(b, voters[0], fmt.Sprintf("INSERT INTO d.counts VALUES (%d, 0)", id))
	}
	return voters
}

func mustWrite(b *testing.B, db *sql.DB, statement string) {
	_, err := db.ExecContext(b.Context(), statement)
	require.NoError(b, err)
}

// countWhile has writers add to their rows until meanwhile returns. It checks the sum, and gives their times in order.
func countWhile(b *testing.B, voters []*sql.DB, writers int, rowOf func(int) int, meanwhile func()) (times []time.Duration) {
	mustWrite(b, voters[0], "UPDATE d.counts SET n = 0")
	var running sync.WaitGroup
	var ended atomic.Bool
	each := make([][]time.Duration, writers)
	for i := range writers {
		running.Go(func() {
			for !ended.Load() {
				began := time.Now()
				_, err := voters[i%len(voters)].Exec(fmt.Sprint("UPDATE d.counts SET n = n + 1 WHERE id = ", rowOf(i)))
				if !assert.NoError(b, err) {
					return
				}
				each[i] = append(each[i], time.Since(began))
			}
		})
	}
	func() {
		defer running.Wait()
		defer ended.Store(true)
		meanwhile()
	}()
	times = slices.Concat(each...)
	slices.Sort(times)
	var sum int
	require.NoError(b, voters[0].QueryRow("SELECT SUM(n) FROM d.counts FOR UPDATE").Scan(&sum))
	require.Len(b, times, sum)
	b.ReportMetric(times[len(times)-1].Seconds()*1000, "longest-ms")
	return times
}

func measureCrowd(b *testing.B, voters []*sql.DB, rowOf func(int) int) {
	began := time.Now()
	times := countWhile(b, voters, crowd, rowOf, func() { time.Sleep(3 * time.Second) })
	b.ReportMetric(float64(len(times))/time.Since(began).Seconds(), "commits/s")
}

// measureBigCommit lands 60 MB that do not compress, while four writers at another voter or the same use the branch.
func measureBigCommit(b *testing.B, big, small *sql.DB) {
	mustWrite(b, big, "TRUNCATE d.bulk")
	tx, err := big.Begin()
	require.NoError(b, err)
	_, err = tx.Exec("INSERT INTO d.bulk WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 244) " +
		"SELECT a.i * 1000 + b.i, RANDOM_BYTES(1000) FROM n a, n b")
	require.NoError(b, err)
	countWhile(b, []*sql.DB{small}, 4, func(writer int) int { return writer }, func() {
		time.Sleep(300 * time.Millisecond)
		began := time.Now()
		require.NoError(b, tx.Commit())
		b.ReportMetric(time.Since(began).Seconds()*1000, "commit-ms")
	})
}
