package operations_test

import (
	"database/sql"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

var walkedBranches = flag.Int("walked-branches", 40_000, "how many branches BenchmarkColdWalks makes")

// fillForWalks makes 300 commits of one row on main, 200 tables and tags, 100 databases, and the branches.
func fillForWalks(b *testing.B, db *sql.DB) {
	execAll(b, db, "CREATE DATABASE atlas", "CREATE TABLE atlas.p (id INT PRIMARY KEY, name VARCHAR(200))",
		"INSERT INTO atlas.p WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 299) "+
			"SELECT 300 * a.i + b.i, CONCAT(MD5(a.i), MD5(300 * a.i + b.i)) FROM n a, n b",
		"CREATE DATABASE wide")
	for i := range 300 {
		execAll(b, db, fmt.Sprintf("UPDATE atlas.p SET name = 'edited' WHERE id = %d", 299*i+2))
	}
	for i := range 200 {
		execAll(b, db, fmt.Sprintf("CREATE TABLE wide.t%d (c%[1]d INT PRIMARY KEY)", i),
			fmt.Sprintf("CALL atlas.dolt_tag('v%d')", i), fmt.Sprintf("CREATE DATABASE IF NOT EXISTS d%d", i/2))
	}
	var writers errgroup.Group
	writers.SetLimit(16)
	db.SetMaxIdleConns(16)
	for i := range *walkedBranches {
		writers.Go(func() error {
			_, err := db.Exec(fmt.Sprintf("CALL atlas.dolt_branch('b%d')", i))
			if err == nil {
				_, err = db.Exec(
					fmt.Sprintf("CALL `atlas/b%d`.dolt_commit('--allow-empty', '-m', 'work on b%[1]d')", i))
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
}

// BenchmarkColdWalks times queries on a replica that has no chunks, 80 ms and 100 Mbit/s from its primary.
func BenchmarkColdWalks(b *testing.B) {
	var link *faultnet.Proxy
	keepNothing := config.Overrides{"keep": "[]"}
	c := localtest.Open(b, localcluster.Options{
		Topology: config.Topology{Settings: config.Overrides{"discover": "false"}, Nodes: []config.Member{
			{Name: "primary", Role: status.Primary},
			{Name: "far", Role: status.Replica, Upstreams: []string{"primary"}, Settings: keepNothing},
		}},
		Route: func(_, _, address string) string {
			var err error
			link, err = faultnet.Listen(address)
			require.NoError(b, err)
			b.Cleanup(func() { _ = link.Close() })
			return link.Addr()
		},
	})
	require.NoError(b, c.Start(b.Context()))
	primary, far := c.Node("primary"), c.Node("far")
	writer := connect(b, primary.DSN(""))
	fillForWalks(b, writer)
	link.Set(faultnet.Conditions{Delay: 40 * time.Millisecond, BytesPerSecond: 100e6 / 8})
	cold := func(name string, walk func(*testing.B, *localcluster.Node) string) {
		b.Run(name, func(b *testing.B) {
			want := walk(b, primary)
			for b.Loop() {
				b.StopTimer()
				require.NoError(b, far.Stop())
				require.NoError(b, os.RemoveAll(filepath.Join(far.Data, "cache")))
				require.NoError(b, c.Start(b.Context(), far))
				b.StartTimer()
				require.Equal(b, want, walk(b, far))
			}
		})
	}
	for _, walk := range [][2]string{
		{"branch names", "SELECT SUM(CRC32(CONCAT(name, hash))) FROM atlas.dolt_branches"},
		{"branch messages", "SELECT SUM(CRC32(latest_commit_message)) FROM atlas.dolt_branches"},
		{"tags", "SELECT SUM(CRC32(tag_hash)) FROM atlas.dolt_tags"},
		{"columns",
			"SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = 'atlas' AND table_name = 'p'"},
		{"table status", "SHOW TABLE STATUS FROM wide"},
		{"ancestor", "SELECT name FROM `atlas/main~300`.p WHERE id = 2"},
		{"history", "SELECT SUM(CRC32(name)) FROM atlas.dolt_history_p WHERE id = 2"},
		{"blame", "SELECT commit FROM atlas.dolt_blame_p WHERE id = 1"},
		{"diffs", "SELECT COUNT(*) FROM atlas.dolt_diff"},
		{"subquery", "SELECT SUM((SELECT CRC32(name) FROM atlas.p WHERE p.id = a.id * 299)) " +
			"FROM atlas.p a WHERE a.id < 300"},
	} {
		cold(walk[0], func(b *testing.B, n *localcluster.Node) (answer string) {
			rows, err := connect(b, n.DSN("")).Query(walk[1])
			require.NoError(b, err)
			defer rows.Close()
			columns, err := rows.Columns()
			require.NoError(b, err)
			values := make([]any, len(columns))
			for i := range values {
				values[i] = new(sql.NullString)
			}
			for rows.Next() {
				require.NoError(b, rows.Scan(values...))
				answer += values[0].(*sql.NullString).String + " "
			}
			require.NoError(b, rows.Err())
			return answer
		})
	}
	cold("row feed", func(b *testing.B, n *localcluster.Node) string {
		page, err := n.Client.Log(b.Context(), httpapi.LogQuery{After: 10, Limit: 100, Rows: true})
		require.NoError(b, err)
		require.Len(b, page.Events, 100)
		return fmt.Sprint(page.Events)
	})
}
