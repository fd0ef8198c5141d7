package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

func TestErasuresSurviveFailuresAndPowerLosses(t *testing.T) { runThroughFaults(t, (*Log).Erase) }

// onDisk lists the entries of which some file has a stretch. The bytes of each are its index.
func onDisk(t *testing.T, disk vfs.FS) (indexes []byte) {
	names, err := disk.List(dir)
	require.NoError(t, err)
	var all []byte
	for _, name := range names {
		file, err := disk.Open(filepath.Join(dir, name))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		all = append(all, content...)
	}
	for index := byte(1); index < 20; index++ {
		if bytes.Contains(all, bytes.Repeat([]byte{index}, 16)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestAnErasureLeavesNoByteInAReusedFile(t *testing.T) {
	disk, log := fullLog(t)
	require.NoError(t, log.Tidy(12))
	require.NoError(t, log.Append(record(1, 13, 1, SegmentSize/4)))
	require.NoError(t, log.Append(record(1, 14, 3, 100)))
	require.NoError(t, log.Append(record(2, 15, 1, 100)))
	require.NoError(t, log.Erase(13))
	require.Equal(t, []byte{14, 15}, onDisk(t, disk))

	require.NoError(t, log.Append(record(2, 16, 1, 100)))
	require.NoError(t, overwrite(log.segments[0].number, 100, "damage")(disk, log))
	_, found, err := Open(disktest.Over(disk), dir, 13)
	require.NoError(t, err)
	want := record(1, 14, 1, 100)
	want.Merge(record(2, 15, 2, 100))
	want.Commit = 15
	require.True(t, same(want, found, 0))
}

// The log begins with an empty last segment, as a crash can leave it.
func TestAnErasureMayEndAtAnyOperation(t *testing.T) {
	want := record(3, 1, 4, 100)
	requireKept := func(disk *vfs.MemFS, want consensus.Record) {
		for _, percent := range []int{0, 100} {
			crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))})
			_, found, err := Open(disktest.Over(crashed), dir, 2)
			require.NoError(t, err)
			require.True(t, same(want, found, 2))
		}
	}
	for failing, failed := 1, true; failed; failing++ {
		disk, left := vfs.NewCrashableMem(), -1
		log, _, err := Open(disktest.Over(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && op.Offset >= 4<<10 { // the filling with zeros
				return nil
			} else if left--; left == 0 {
				requireKept(disk, want)
				return errors.New("injected")
			}
			return nil
		}))), dir, 0)
		require.NoError(t, errors.Join(err, log.Append(want), log.startSegment()))
		left = failing
		_ = log.Erase(2)
		failed, left = left <= 0, -1
		requireKept(disk, want)
		require.NoError(t, log.Tidy(4))
		_, found, err := Open(disktest.Over(disk), dir, 4)
		require.NoError(t, err)
		require.Equal(t, want.State, found.State)

		next := record(4, 5, 1, 100)
		require.NoError(t, errors.Join(log.Append(next), log.Erase(4)))
		requireKept(disk, next)
		require.Equal(t, []byte{5}, onDisk(t, disk))
	}
}
