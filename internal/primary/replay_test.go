package primary

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/wal"
)

// The file is the whole Raft log of the leader of three voters of this package's rig, at db34dfc. It has ordinary,
// chained and watched writes, a decision, and two writes for another voter, of which one names a term that had ended.
func TestARaftLogOfDb34dfcGivesTheSameEntries(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const head = "021062d8d85525062aaaf76e4973050abe5d68a7d19fdd2d7e98f13853ececb9"
		r := newRig(t, 3, nil)
		for _, n := range r.nodes {
			n.stop()
			n.disk = emptyDisk()
			st := n.openStore()
			require.NoError(t, Bootstrap(t.Context(), st, disktest.Over(n.fs()), n.dir, r.voters()))
			require.NoError(t, st.Close())

			packed, err := os.Open("testdata/db34dfc.raft.gz")
			require.NoError(t, err)
			log, err := gzip.NewReader(packed)
			require.NoError(t, err)
			file, err := n.disk.Create(filepath.Join(wal.DirIn(n.dir), "000000000001.raft"), "")
			require.NoError(t, err)
			_, err = io.Copy(file, log)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			require.NoError(t, packed.Close())
		}
		for _, n := range r.nodes {
			n.start()
		}
		r.awaitReady(r.nodes...)

		var want reflog.Hash
		require.NoError(t, want.UnmarshalText([]byte(head)))
		n := r.nodes[0]
		hash, _ := n.store.HashAt(10)
		require.Equal(t, want, hash)
		require.EqualValues(t, 6, n.Counters().Counter(repo.CounterName{Database: database, Table: "t"}).Next)
		r.agree(n.create("after", small))
	})
}
