package remote_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// commitOfColumn has one empty table with one column.
func commitOfColumn(t *testing.T, out chunk.ReadWriter, parent chunk.Addr, sqlType, comment string) chunk.Addr {
	ctx := t.Context()
	put := func(data []byte) chunk.Addr {
		addr, err := out.Put(ctx, data)
		require.NoError(t, err)
		return addr
	}
	schema := serial.Schema{Columns: []serial.Column{{Name: "price", SQLType: sqlType, Tag: 7}}, Comment: comment}
	none := tree.Source{Chunks: out}.Empty(tree.Addresses())
	rows := tree.Source{Chunks: out}.Empty(tree.Tuples(nil, nil))
	table := serial.Table{Schema: put(schema.Encode()), Rows: rows.Root.Bytes(), Indexes: none.Root.Bytes()}
	tables, err := none.SetAddrs(ctx, out, map[string]chunk.Addr{"t": put(table.Encode())})
	require.NoError(t, err)
	root, err := (&commit.Root{Tables: tables, Collation: serial.DefaultCollation}).Write(ctx, out)
	require.NoError(t, err)
	loaded, err := commit.Load(ctx, out, parent)
	require.NoError(t, err)
	made, err := commit.Write(ctx, out, nil, root, commit.Meta{Message: comment}, loaded)
	require.NoError(t, err)
	return made.Addr
}

// pushOfType pushes a commit in which Dolt has printed a column's type anew.
func pushOfType(t *testing.T, from, to string) error {
	w := newWorld(t, 0)
	var head chunk.Addr
	remotetest.Set(t, w, atlas, func(stage chunk.ReadWriter) targets {
		head = commitOfColumn(t, stage, w.main, from, "here")
		return targets{mainRef: head}
	})
	c := w.open("writer")
	_, err := c.prepare(targets{mainRef: commitOfColumn(t, c, head, to, "in Dolt")})()
	return err
}

// Dolt does that in any merge of a table's rows, so a refusal would stop two writers who pull and push.
func TestAPushMayPrintAColumnsTypeAnew(t *testing.T) {
	for from, to := range map[string]string{"decimal(8,2) unsigned": "decimal(8,2)", "double(8,2)": "double"} {
		require.NoError(t, pushOfType(t, from, to), from)
	}
}
