package store

import (
	"encoding/binary"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// spoolDisk has so many bytes, of which only spools take any.
type spoolDisk struct {
	vfs.FS
	used func() int64
}

const spoolDiskBytes = 8 << 20

func (d *spoolDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: spoolDiskBytes, AvailBytes: uint64(spoolDiskBytes - d.used())}, nil
}

func TestSpoolsTakeHalfOfTheSpareDiskAtMost(t *testing.T) {
	disk := &spoolDisk{FS: vfs.NewMem(), used: func() int64 { return 0 }}
	f := newFixture(t, testOptions(disk), defaultLimits())
	disk.used = f.space.spooled.Load
	spare, _ := f.space.spare()
	first, second := f.NewSpool(), f.NewSpool()
	defer second.Close()
	var err error
	for i := 0; err == nil; i++ {
		err = first.Append(make([]byte, 10_000), i%7 > 0)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.InDelta(t, spare/2-10_000, first.size, 10_000)
	first.Close()
	require.NoError(t, second.Append(make([]byte, 10_000), true))
}

func TestAStageTakesRecordsWhereASpoolHasThem(t *testing.T) {
	limits := tinyLimits()
	limits.packBytes = 20_000
	f := newFixture(t, testOptions(vfs.NewMem()), limits)
	tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 20, LeafSize: 500})
	spool, stage, rival := f.NewSpool(), f.NewStage(), f.NewStage()
	var at int64
	for i, c := range tree.Chunks {
		packed := chunk.Pack(c.Data)
		record := binary.LittleEndian.AppendUint32(packed, packed.Checksum(c.Addr))
		if i%50 == 49 {
			record[len(record)-1]++
		}
		require.NoError(t, spool.Append(record, i%100 > 0))
		read := make([]byte, len(record))
		require.NoError(t, spool.Read(read, at))
		require.Equal(t, record, read)
		require.NoError(t, stage.PutSpooled(t.Context(), c, record, spool, at))
		require.NoError(t, rival.PutSpooled(t.Context(), c, record, spool, at))
		at += int64(len(record))
	}
	require.Less(t, spool.loose.Load(), at/4, "most was written once")
	require.Empty(t, rival.spill.adopted)
	spool.Close()
	rival.Close()
	lease, err := stage.Admit(t.Context(), []chunk.Addr{tree.Root})
	require.NoError(t, err)
	stage.Close()
	f.push("main", chunktest.Commit{Root: tree.Root})
	lease.Release()
	f.reopen()
	f.requireSound()
}

func TestPassingFilesTakeNothingFromTheCapacity(t *testing.T) {
	memory := vfs.NewMem()
	disk := &spoolDisk{FS: memory, used: func() (bytes int64) {
		names, _ := memory.List("/node")
		for _, name := range names {
			info, _ := memory.Stat("/node/" + name)
			bytes += info.Size()
		}
		return bytes
	}}
	f := newFixture(t, testOptions(disk), roomyLimits())
	f.stageTree("main", chunktest.Shape{Depth: 2, Fanout: 16, LeafSize: 4000})
	f.reopen()
	capacity, pinning, spool := f.Room().Capacity, f.View(), f.NewSpool()
	requireSame := func() { require.InDelta(t, capacity, f.Room().Capacity, 4<<10) } // the manifest is not counted
	require.NoError(t, spool.Append(make([]byte, 1<<20), true))
	requireSame()
	f.stageTree("main", smallTree)
	require.Positive(t, f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true}).ChunksRemoved)
	requireSame()
	pinning.Release()
	spool.Close()
	requireSame()
}
