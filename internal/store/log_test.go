package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Each follower of a relay reads the log for itself, and holds an entry until its link has taken it.
func TestReadersOfAHugeEntryShareOneCopy(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.KeepHistory = true
	f, target := newFixture(t, opts, defaultLimits()), chunktest.New([]byte("target"))
	p := &reflog.Proposal{Database: "db", Scope: reflog.AnyDatabase}
	for i := range 5000 {
		p.Updates = append(p.Updates, reflog.Update{Name: fmt.Sprint(strings.Repeat("b", 500), i), Target: target.Addr})
	}
	huge, err := reflog.Next(reflog.Head{}, refMap{}, p, time.Now())
	require.NoError(t, err)
	batch := Batch{Record: Record{huge, []byte("bundle")}, Chunks: []chunk.Chunk{target}}
	require.NoError(t, f.Apply(t.Context(), batch))
	view := f.View()
	oneRef := &reflog.Proposal{Database: "db", Updates: []reflog.Update{{Name: "b", Target: target.Addr}}}
	small, err := reflog.Next(view.Head(), view, oneRef, time.Now())
	view.Release()
	require.NoError(t, err)
	require.NoError(t, f.Apply(t.Context(), Batch{Record: Record{Entry: small}}))
	f.reopen()

	var readers [2][]Record
	for i := range readers {
		readers[i], err = f.Records(0, 1<<30)
		require.NoError(t, err)
		require.Len(t, readers[i], 2)
		require.Equal(t, huge.Hash, readers[i][0].Entry.Hash)
		require.Equal(t, "bundle", string(readers[i][0].Bundle))
		require.Equal(t, small.Hash, readers[i][1].Entry.Hash)
	}
	require.True(t, readers[0][0].Entry == readers[1][0].Entry, "each reader has decoded a copy")
}
