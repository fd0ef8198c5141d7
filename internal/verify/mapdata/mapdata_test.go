package mapdata_test

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

func TestTablesAreTheirRowsAtTheStatedSize(t *testing.T) {
	atlas := mapdata.Atlas{Seed: 7, Bytes: 2 << 20}
	compressor, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	for _, table := range mapdata.Tables() {
		var want []byte
		for key := range atlas.Rows(table) {
			want = atlas.AppendRow(want, table, key, 0)
		}
		got, err := io.ReadAll(iotest.HalfReader(atlas.Reader(table)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got), table)
		require.InEpsilon(t, atlas.Bytes/2, len(got), 0.05, table)
		require.Greater(t, len(compressor.EncodeAll(got, nil)), len(got)*2/5, "%s compresses too well", table)
	}
}

func TestSeedKeyAndRevisionEachChangeARow(t *testing.T) {
	names := map[string]bool{}
	for seed := range uint64(3) {
		for key := range int64(3) {
			for revision := range mapdata.Revision(3) {
				names[string(mapdata.Atlas{Seed: seed}.AppendName(nil, mapdata.Places, key, revision))] = true
			}
		}
	}
	require.Len(t, names, 27)
}

func TestNeighboursAreExactlyThePlacesOfATile(t *testing.T) {
	atlas := mapdata.Atlas{Bytes: 300_000}
	rows := atlas.Rows(mapdata.Places)
	for place := range rows {
		first, step := atlas.Neighbours(place)
		for other := range rows {
			if (other%step == first) != (atlas.Tile(other) == atlas.Tile(place)) {
				t.Fatalf("places %d and %d", place, other)
			}
		}
	}
}

func BenchmarkAppendRow(b *testing.B) {
	atlas := mapdata.Atlas{Bytes: 1 << 30}
	var line []byte
	for key := int64(0); b.Loop(); key++ {
		line = atlas.AppendRow(line[:0], mapdata.Table(key&1), key, 0)
	}
}
