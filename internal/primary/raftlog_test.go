package primary

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/store"
)

// damageRecord spoils the first record of a stopped voter's Raft log that has a text.
func (n *node) damageRecord(text string) {
	file, err := n.disk.OpenReadWrite("/data/raft/000000000001.raft", vfs.WriteCategoryUnspecified)
	require.NoError(n.rig, err)
	data, err := io.ReadAll(file)
	require.NoError(n.rig, err)
	_, err = file.WriteAt([]byte("!"), int64(bytes.Index(data, []byte(text))))
	require.NoError(n.rig, err)
	require.NoError(n.rig, file.Sync())
	require.NoError(n.rig, file.Close())
}

func TestDamageToAnAppliedRecordCostsALoneVoterNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		old := n.create("long-ago", small)
		require.NoError(t, n.store.Sync(t.Context()))
		main := n.create("main", small)
		n.edit(main, 3)
		n.stop()
		n.damageRecord("long-ago")
		n.start()
		r.agree(old, main)
	})
}

func TestAStoppedVoterCollectsNothingWhileItsRaftLogHasWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", big)
		n.stop()
		st := n.openStore()
		require.Zero(t, st.Head().Position, "only the Raft log has the entry")
		require.NoError(t, errors.Join(machine.SpareForRaftLog(st, disktest.Over(n.fs()), n.dir)))
		_, err := st.Collect(t.Context(), store.CollectOptions{Full: true})
		require.ErrorContains(t, err, "Raft log")
		require.NoError(t, st.Close())
		n.start()
		r.agree(main)
	})
}
