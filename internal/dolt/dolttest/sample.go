package dolttest

import (
	"embed"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

//go:embed testdata/store
var sample embed.FS

// SampleDir returns a copy of the file:// remote that Dolt 2.3.0 wrote from testdata/store.sql.
func SampleDir(t testing.TB) string {
	t.Helper()
	store, err := fs.Sub(sample, "testdata/store")
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, store))
	return dir
}

// Sample opens SampleDir.
func Sample(t testing.TB) *tablefile.Dir {
	t.Helper()
	dir, err := tablefile.OpenDir(SampleDir(t))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, dir.Close()) })
	return dir
}

// Reach returns all that roots reach, parents first, and fails the test unless it is whole.
func Reach(t testing.TB, chunks chunk.Getter, roots ...chunk.Addr) (all []chunk.Chunk) {
	t.Helper()
	seen := make(map[chunk.Addr]bool)
	for todo := append([]chunk.Addr(nil), roots...); len(todo) > 0; todo = todo[1:] {
		if addr := todo[0]; !seen[addr] {
			data, err := chunks.Get(t.Context(), addr)
			require.NoError(t, err)
			todo, err = serial.Format{}.Children(todo, data)
			require.NoError(t, err)
			seen[addr], all = true, append(all, chunk.Chunk{Addr: addr, Data: data})
		}
	}
	return all
}
