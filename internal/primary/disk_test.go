package primary

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestAVoterWhoseStoreCannotWriteRefusesWritesAndGoesOnReading(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		n.storeFull.Store(true)
		require.Error(t, n.store.Sync(t.Context()))
		r.await("the voter to notice", func() bool { own, _ := n.rooms.Of(n.name); return own.Spare <= 0 })
		require.ErrorIs(t, n.set(main, r.graph.Edit(main.state.Target)), repo.ErrUnavailable)
		n.shows(main)

		n.storeFull.Store(false)
		require.NoError(t, n.store.Sync(t.Context()))
		n.edit(main, 1)
	})
}

func TestAPromotionGivesUpAWriteThatBuildsOnADamagedChunk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		require.NoError(t, n.store.Sync(t.Context()))
		whole := main.state.Target
		n.edit(main, 1)
		other := n.create("other", small)
		n.stop()
		n.spoilPacks()

		plan := n.plan()
		require.Len(t, plan.Lost, 1)
		require.Equal(t, whole, plan.Lost[0].BackTo)
		n.promoteAndStart()
		n.shows(other)
	})
}

// spoilPacks damages every saved chunk of a node that is down.
func (n *node) spoilPacks() {
	t := n.rig
	names, err := n.disk.List(n.dir)
	require.NoError(t, err)
	for _, name := range names {
		if filepath.Ext(name) == ".pack" {
			file, err := n.disk.OpenReadWrite(filepath.Join(n.dir, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			info, err := file.Stat()
			require.NoError(t, err)
			const header = 64
			_, err = file.WriteAt(make([]byte, info.Size()-header), header)
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
		}
	}
}
