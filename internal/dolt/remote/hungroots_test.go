package remote

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestNoCallWaitsForEverToSaveItsRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newRootStore(t.TempDir())
		saved, next := s.newBatch(), s.newBatch()
		addr, err := saved.Put(t.Context(), []byte("saved"))
		require.NoError(t, err)
		require.NoError(t, saved.save())

		thawed := make(chan struct{})
		require.ErrorIs(t, s.update(func(_, _ *bolt.Bucket) error { <-thawed; return nil }), disk.ErrHung)
		_, err = next.Put(t.Context(), []byte("next"))
		require.NoError(t, err)
		require.ErrorIs(t, next.save(), disk.ErrHung)
		_, err = s.Get(t.Context(), addr)
		require.NoError(t, err)

		close(thawed)
		synctest.Wait()
		require.NoError(t, s.update(func(_, _ *bolt.Bucket) error { return nil }))
		require.NoError(t, s.close())
	})
}

func TestANewRootIsServedWhileTheDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newRootStore(t.TempDir())
		thawed := make(chan struct{})
		require.ErrorIs(t, s.update(func(_, _ *bolt.Bucket) error { <-thawed; return nil }), disk.ErrHung)
		batch := s.newBatch()
		_, err := batch.Put(t.Context(), []byte("root"))
		require.NoError(t, err)
		err = batch.save()
		knownbug.Open(t, "hung-disk-refuses-dolt-clients", "the disk hangs", func(t require.TestingT) { require.NoError(t, err) })

		close(thawed)
		synctest.Wait()
		require.NoError(t, s.close())
	})
}
