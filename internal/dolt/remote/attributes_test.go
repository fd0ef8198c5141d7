package remote_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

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

func TestAPushKeepsTheAttributesOfANumber(t *testing.T) {
	for _, change := range []struct {
		from, to string
		refused  bool
	}{
		{"decimal(8,2) unsigned", "decimal(8,2)", true},
		{"double(8,2)", "double", true},
		{"float(8,2) unsigned", "float", true},
		{"decimal(8,2) unsigned", "decimal(8,2) unsigned", false},
		{"decimal(8,2) unsigned", "decimal(9,2)", false},
		{"decimal(8,2)", "decimal(8,2)", false},
		{"int unsigned", "int", false},
	} {
		for _, ref := range []string{mainRef, topic} {
			w := newWorld(t, 0)
			var head chunk.Addr
			remotetest.Set(t, w, atlas, func(stage chunk.ReadWriter) targets {
				head = commitOfColumn(t, stage, w.main, change.from, "here")
				return targets{mainRef: head}
			})
			c := w.open("writer")
			send := c.prepare(targets{ref: commitOfColumn(t, c, head, change.to, "in Dolt")})
			if !change.refused {
				c.expect(true, send)
				continue
			}
			before := w.position()
			_, err := send()
			requireRefusal(t, err, codes.FailedPrecondition, "in place of a "+change.from)
			require.Equal(t, before, w.position())
		}
	}
}
