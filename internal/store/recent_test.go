package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/index"
)

func TestAChunkInMemoryHidesNeitherItsDamageNorItsCollection(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.RecentBytes = 1 << 20
	f := newFixture(t, opts, defaultLimits())
	f.opts.Repair = f.origin.repair
	edit := f.origin.Edit(f.push("main", f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 64, LeafSize: 100})))
	f.push("main", edit)
	require.NoError(t, f.Sync(t.Context()))
	inner := edit.Chunks[1]
	read := func() ([]byte, error) {
		view := f.View()
		defer view.Release()
		return view.Get(t.Context(), inner.Addr)
	}
	entry, _, err := f.state.Load().locate(inner.Addr, index.Checked)
	require.NoError(t, err)
	f.flipInRecord(t, entry.Pack, entry.Offset)
	data, err := read()
	require.NoError(t, err)
	require.Equal(t, inner.Data, data)
	require.Zero(t, f.Stats().Repairs, "it came from memory")
	f.requireSound()
	require.EqualValues(t, 1, f.Stats().Repairs)

	f.drop("main")
	f.mustCollect(CollectOptions{Full: true})
	_, err = read()
	requireMissing(t, err, inner.Addr)
}
