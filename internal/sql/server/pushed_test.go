package server

import (
	"context"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestAMalformedTableOnOneBranchStopsNoCounter(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CREATE TABLE content (id INT PRIMARY KEY AUTO_INCREMENT)")
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		return map[string]chunk.Addr{"refs/heads/scratch": dolttest.Commit(t, stage, "a blob in a table's place")}
	})
	c.must("INSERT INTO content VALUES (NULL)")
	c.expect("SELECT id FROM content", "1")
}

// Dolt does not test the checks of a table that has a virtual column.
func TestARowThatComesFromDoltKeepsItsTablesChecks(t *testing.T) {
	ctx, node := t.Context(), newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CREATE TABLE checked (id INT PRIMARY KEY, v INT CHECK (v < 0))")
	refs, position := remotetest.Refs(t, node, "db")
	view, err := node.Read(ctx, repo.Need{})
	require.NoError(t, err)
	defer view.Release()

	// The commit gives the table the rows of t.
	made := dolttest.NewMemory()
	for _, reached := range dolttest.Reach(t, view, refs["refs/heads/main"]) {
		_, err = made.Put(ctx, reached.Data)
		require.NoError(t, err)
	}
	head, err := commit.Load(ctx, made, refs["refs/heads/main"])
	require.NoError(t, err)
	root, err := commit.LoadRoot(ctx, tree.Source{Chunks: made}, head.Root)
	require.NoError(t, err)
	load := func(name string) serial.Table {
		addr, err := root.Tables.Addr(ctx, name)
		require.NoError(t, err)
		data, err := made.Get(ctx, addr)
		require.NoError(t, err)
		table, err := serial.DecodeTable(data)
		require.NoError(t, err)
		return table
	}
	checked := load("checked")
	checked.Rows = load("t").Rows
	addr, err := made.Put(ctx, checked.Encode())
	require.NoError(t, err)
	root.Tables, err = root.Tables.SetAddrs(ctx, made, map[string]chunk.Addr{"checked": addr})
	require.NoError(t, err)
	addr, err = root.Write(ctx, made)
	require.NoError(t, err)
	next, err := commit.Write(ctx, made, nil, addr, commit.Meta{Message: "from Dolt"}, head)
	require.NoError(t, err)

	push := ingest.Write{
		Database: "db", Since: position, Moves: []ingest.Move{{Ref: "refs/heads/main", From: head.Addr, To: next.Addr}},
		Source: ingest.Local(func(ctx context.Context, addr chunk.Addr) (record tablefile.Record, err error) {
			record.Addr = addr
			record.Data, err = made.Get(ctx, addr)
			return record, err
		}),
	}
	rand.Read(push.Request[:])
	_, _ = push.Submit(ctx, node, view) // to refuse it would be right
	knownbug.Open(t, "q47-dolt-computes-other-values", func(t require.TestingT) {
		require.Equal(t, "0", c.ask("SELECT COUNT(*) FROM checked WHERE id + 0 > 0"))
	})
}
