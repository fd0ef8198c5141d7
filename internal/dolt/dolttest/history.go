package dolttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Commit writes a commit whose one "table" is a blob of content: whole and walkable, but not for SQL.
// The same arguments give the same address.
func Commit(t testing.TB, out chunk.ReadWriter, content string, parents ...chunk.Addr) chunk.Addr {
	t.Helper()
	ctx := t.Context()
	blob, err := tree.WriteBlob(ctx, out, []byte(content))
	require.NoError(t, err)
	tables, err := tree.Source{Chunks: out}.Empty(tree.Addresses()).SetAddrs(ctx, out,
		map[string]chunk.Addr{"content": blob})
	require.NoError(t, err)
	root, err := (&commit.Root{Tables: tables, Collation: serial.DefaultCollation}).Write(ctx, out)
	require.NoError(t, err)
	loaded := make([]*commit.Commit, len(parents))
	for i, parent := range parents {
		loaded[i], err = commit.Load(ctx, out, parent)
		require.NoError(t, err)
	}
	meta := commit.Meta{
		Author: serial.Signer{Name: "Test", Email: "test@example.com", Time: time.Unix(1e9, 0)}, Message: "Test",
	}
	c, err := commit.Write(ctx, out, nil, root, meta, loaded...)
	require.NoError(t, err)
	return c.Addr
}
