package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// withSealedTable makes db, with a sealed table t and a small one, u.
func withSealedTable(t *testing.T) (testClient, *repotest.Node) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).connect("")
	rows := make([]string, 2048)
	for i := range rows {
		rows[i] = fmt.Sprintf("('n%d', 0)", i)
	}
	c.must("CREATE DATABASE db", "USE db", "CREATE TABLE u (id INT PRIMARY KEY, v INT)",
		"CREATE TABLE t (name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, n INT)", "INSERT INTO t VALUES "+strings.Join(rows, ","))
	return c, node
}

// dropSeal makes the branch plain: another with one more commit, which only drops the seal of t. So does Dolt when it
// changes a row and changes it back.
func dropSeal(t *testing.T, c testClient, node *repotest.Node, from string) {
	ctx := t.Context()
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	addr, err := chunk.ParseAddr(c.ask("SELECT hashof(?)", from))
	require.NoError(t, err)
	head, err := commit.Load(ctx, stage, addr)
	require.NoError(t, err)
	root, err := commit.LoadRoot(ctx, tree.Source{Chunks: stage}, head.Root)
	require.NoError(t, err)
	addr, err = root.Tables.Addr(ctx, "t")
	require.NoError(t, err)
	data, err := stage.Get(ctx, addr)
	require.NoError(t, err)
	message, err := serial.DecodeTable(data)
	require.NoError(t, err)
	require.NotZero(t, message.Seal)
	message.Seal = 0
	addr, err = stage.Put(ctx, message.Encode())
	require.NoError(t, err)
	root.Tables, err = root.Tables.SetAddrs(ctx, stage, map[string]chunk.Addr{"t": addr})
	require.NoError(t, err)
	addr, err = root.Write(ctx, stage)
	require.NoError(t, err)
	head, err = commit.Write(ctx, stage, nil, addr, commit.Meta{Message: "Drop the seal"}, head)
	require.NoError(t, err)
	require.NoError(t, node.Load(ctx, stage, "db", map[string]chunk.Addr{"refs/heads/plain": head.Addr}))
}

func TestTheLogOfATableLeavesOutAChangeOfItsSeal(t *testing.T) {
	c, node := withSealedTable(t)
	dropSeal(t, c, node, "main")
	c.must("UPDATE `db/plain`.t SET n = 1 WHERE name = 'n1'")
	c.expect("SELECT COUNT(*) FROM dolt_log('main..plain')", "2")
	c.expect("SELECT message FROM dolt_log('main..plain', '--tables', 't')", "Transaction commit")
}

func TestASealAloneMakesNoPublication(t *testing.T) {
	c, node := withSealedTable(t)
	dropSeal(t, c, node, "main")
	first := c.ask("CALL relaychain_publish('main', 'partner')")
	c.expect("CALL relaychain_publish('plain', 'partner')", first)
	c.must("UPDATE `db/plain`.t SET n = 1 WHERE name = 'n1'", "CALL relaychain_publish('plain', 'partner')")
	c.expect("SELECT hashof('partner~1')", first)
}

// The two bases clash in u, so each is tried. One gives their t as it is, and the other the same rows with a seal.
func TestASealDoesNotMakeAMergeDependOnItsBase(t *testing.T) {
	c, node := withSealedTable(t)
	c.must("CALL dolt_branch('other')", "UPDATE t SET n = 1 WHERE name = 'n1'", "INSERT INTO u VALUES (1, 1)", "CALL dolt_tag('a')")
	c.must("USE `db/other`", "INSERT INTO u VALUES (1, 2)", "CALL dolt_tag('b')", "CALL dolt_merge('--ours', 'a')",
		"UPDATE t SET n = 1 WHERE name = 'n2'")
	dropSeal(t, c, node, "other")
	c.must("USE `db/main`", "CALL dolt_merge('--theirs', 'b')", "CALL dolt_merge('plain')")
	c.expect("SELECT SUM(n) FROM t", "2")
}
