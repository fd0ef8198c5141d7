package server

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// withOlderView stores the text of the view old as it is given, beside the tables t and u.
func withOlderView(t *testing.T, query string) testClient {
	ctx, node := sql.NewEmptyContext(), newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CREATE TABLE u (id INT PRIMARY KEY)", "INSERT INTO u VALUES (1)")
	refs, _ := remotetest.Refs(t, node, "db")
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		head, err := commit.Load(ctx, stage, refs["refs/heads/main"])
		require.NoError(t, err)
		root, err := table.Open(ctx, table.Store{
			Cache: table.NewCache(1 << 20), Chunks: stage, EditMemory: 1 << 20, Files: &edits.Files{Dir: t.TempDir()},
			Writable: func() (chunk.ReadWriter, error) { return stage, nil },
		}, head.Root)
		require.NoError(t, err)
		require.NoError(t, root.CreateView(ctx, "old", query, "CREATE VIEW old AS "+query))
		addr, err := root.Flush(ctx)
		require.NoError(t, err)
		head, err = commit.Write(ctx, stage, nil, addr, commit.Meta{}, head)
		require.NoError(t, err)
		return map[string]chunk.Addr{"refs/heads/main": head.Addr}
	})
	return c
}

const naturalJoin = "SELECT v FROM t NATURAL JOIN u"

func TestAnOlderViewKeepsItsMeaningWhenATableGainsAColumn(t *testing.T) {
	for _, query := range []string{
		naturalJoin, "SELECT v FROM t JOIN u ON t.id = u.id", "SELECT v FROM t WHERE EXISTS (SELECT * FROM u WHERE v = 10)",
	} {
		for _, add := range []string{"ALTER TABLE u ADD v INT", "CREATE DATABASE other; USE other; ALTER TABLE db.u ADD v INT, ADD KEY (v)"} {
			c := withOlderView(t, query)
			text := c.ask("SHOW CREATE VIEW old")
			c.must("ALTER TABLE u ADD harmless INT")
			c.expect("SHOW CREATE VIEW old", text)
			c.must(strings.Split(add, "; ")...)
			c.expect("SELECT v FROM db.old", "10")
		}
	}
}

func TestAnOlderViewKeepsItsMeaningWhenAColumnIsRenamed(t *testing.T) {
	c := withOlderView(t, naturalJoin)
	c.must("ALTER TABLE u ADD w INT", "ALTER TABLE u RENAME COLUMN w TO v")
	c.expect("SELECT v FROM old", "10")
}

func TestAnOlderViewIsBoundAnewWhenATableIsMadeAgain(t *testing.T) {
	c := withOlderView(t, naturalJoin)
	c.must("DROP TABLE u", "CREATE TABLE u (id INT PRIMARY KEY, v INT)", "INSERT INTO u VALUES (1, 0)")
	c.expect("SELECT v FROM old", "")
}
