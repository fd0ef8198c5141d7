package tablefile_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func write(t testing.TB, count int) (file []byte, addrs []chunk.Addr) {
	var out bytes.Buffer
	writer := tablefile.NewWriter(&out)
	for i := range count {
		data := fmt.Appendf(nil, "chunk %*d", i%50, i)
		addrs = append(addrs, serial.Format{}.Hash(data))
		require.NoError(t, writer.Add(addrs[i], chunk.Pack(data)))
	}
	require.NoError(t, writer.Finish())
	return out.Bytes(), addrs
}

// readAll returns the addresses of all chunks, each of which it has read.
func readAll(data []byte) (addrs []chunk.Addr, err error) {
	file, err := tablefile.Open(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	for item, err := range file.Items(0, file.Count()) {
		if err == nil {
			_, err = item.Load()
		}
		if err == nil {
			_, _, err = file.Find(item.Addr)
		}
		if err != nil {
			return nil, err
		}
		addrs = append(addrs, item.Addr)
	}
	return addrs, nil
}

func TestWrittenFilesReadBack(t *testing.T) {
	for _, count := range []int{0, 1, 63, 64, 65, 1000} {
		data, addrs := write(t, count)
		read, err := readAll(data)
		require.NoError(t, err)
		require.ElementsMatch(t, addrs, read)
		file, err := tablefile.Open(bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		for _, addr := range addrs {
			_, found, err := file.Find(addr)
			require.True(t, found, err)
			addr[chunk.AddrSize-1]++
			found, err = file.Has(addr)
			require.False(t, found || err != nil)
		}
	}
}

func TestReadsDoltsStore(t *testing.T) {
	sample := dolttest.Sample(t)
	refs, err := sample.Refs(t.Context())
	require.NoError(t, err)
	require.Len(t, refs, 3)
	require.Greater(t, len(dolttest.Reach(t, sample, refs["refs/heads/main"], refs["refs/heads/survey"],
		refs["refs/tags/v1"])), 1000)
	_, err = sample.Get(t.Context(), chunk.Addr{1})
	require.Equal(t, chunk.Missing(chunk.Addr{1}), err)
}

func TestRefusedStores(t *testing.T) {
	for complaint, edit := range map[string]func(string) string{
		`format "__NEXT__"`:        func(m string) string { return strings.Replace(m, "__DOLT__", "__NEXT__", 1) },
		`version "6"`:              func(m string) string { return "6" + m[1:] },
		"not in Dolt's form":       func(m string) string { return m + ":../secret:1" },
		"database's own directory": func(m string) string { return m + ":" + strings.Repeat("v", 32) + ":1" },
		"no such file":             func(m string) string { return m + ":" + strings.Repeat("a", 32) + ":1" },
	} {
		dir := dolttest.SampleDir(t)
		manifest, err := os.ReadFile(filepath.Join(dir, "manifest"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, "manifest"), []byte(edit(string(manifest))), 0o600))
		_, err = tablefile.OpenDir(dir)
		require.ErrorContains(t, err, complaint)
	}
	linked := t.TempDir()
	require.NoError(t, os.Symlink(filepath.Join(dolttest.SampleDir(t), "manifest"), filepath.Join(linked, "manifest")))
	_, err := tablefile.OpenDir(linked)
	require.ErrorContains(t, err, "escapes")
}

// smallFiles are of both layouts.
func smallFiles(t testing.TB) (files [][]byte) {
	paths, err := filepath.Glob(filepath.Join(dolttest.SampleDir(t), strings.Repeat("?", 32)+"*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(data) < 4096 {
			files = append(files, data)
		}
	}
	return files
}

func TestDamageNeverGivesAWrongChunk(t *testing.T) {
	for _, data := range smallFiles(t) {
		genuine, err := readAll(data)
		require.NoError(t, err)
		for i := range data {
			damaged := slices.Clone(data)
			damaged[i] ^= 0x81
			if read, err := readAll(damaged); err == nil {
				require.Subset(t, genuine, read)
			}
			_, err = readAll(data[:i])
			require.ErrorIs(t, err, serial.ErrMalformed)
		}
	}
}

func FuzzFiles(f *testing.F) {
	for _, data := range smallFiles(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := readAll(data); err != nil {
			require.ErrorContains(t, err, "Dolt data")
		}
	})
}
