package store

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestTheFloorIsNotedWhileEntriesWaitForAFullDisk(t *testing.T) {
	opts := testOptions(disktest.Small(vfs.NewMem(), 64<<10))
	opts.SyncInterval = time.Hour
	f := newFixture(t, opts, tinyLimits())
	var err error
	for err == nil {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		commit := f.origin.Tree(smallTree)
		err = f.Apply(ctx, Batch{Record: f.origin.set(t, branch("main"), commit.Root), Chunks: commit.Chunks})
		cancel()
	}
	require.ErrorContains(t, err, "while waiting for the disk")

	giveUp := time.AfterFunc(10*time.Second, f.end)
	defer giveUp.Stop()
	require.NoError(t, f.NoteFloor(1))
	noted, _ := f.NotedFloor()
	require.Equal(t, reflog.Position(1), noted)
}
