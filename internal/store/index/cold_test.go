package index

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
)

func TestARunIsFetchedOnlyWhileTheDiskIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int32
		read := func() error { return nil }
		on := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileReadAt {
				return nil
			}
			reads.Add(1)
			return read()
		}))
		_, runs, entries := randomRuns(t, disktest.Over(on), 4*coldLookUps)
		fetches := func() int {
			reads.Store(0)
			requireFound(t, runs, Quick, entries...)
			return int(reads.Load())
		}
		require.Zero(t, fetches())

		runs[0].cold.Store(1)
		read = func() error { time.Sleep(diskRead); return nil }
		require.Equal(t, 2*len(entries), fetches(), "a page of the filter and one of the buckets")

		read = func() error { return syscall.EIO }
		require.Equal(t, 2*coldLookUps, fetches())
		require.Zero(t, fetches())
	})
}
