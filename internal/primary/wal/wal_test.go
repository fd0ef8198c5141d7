package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

const dir = "/raft"

func record(term, first uint64, count, size int) consensus.Record {
	r := consensus.Record{State: consensus.State{Group: 7, Term: term, Vote: 3, Commit: first - 1, Sound: true}}
	for i := range uint64(count) {
		r.Entries = append(r.Entries, &pb.Entry{
			Term: &term, Index: new(first + i), Type: pb.EntryNormal.Enum(),
			Data: bytes.Repeat([]byte{byte(first + i)}, size),
		})
	}
	return r
}

// same compares the states, and the entries after an index.
func same(a, b consensus.Record, after uint64) bool {
	encode := func(r consensus.Record) []byte {
		for len(r.Entries) > 0 && r.Entries[0].GetIndex() <= after {
			r.Entries = r.Entries[1:]
		}
		r.Reset = false
		return appendRecord(nil, r)
	}
	return bytes.Equal(encode(a), encode(b))
}

// Any operation may fail, and the power may go in the middle of one, keeping any part of what was not synced.
func TestWhatWasAppendedSurvivesFailuresAndPowerLosses(t *testing.T) {
	runThroughFaults(t, (*Log).Tidy)
}

func runThroughFaults(t *testing.T, compact func(log *Log, index uint64) error) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		var model consensus.Record
		var compacted, next uint64 = 0, 1
		for range 6 {
			var crashed *vfs.MemFS
			var armed bool
			log, found, err := Open(disktest.Over(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if !armed || op.Kind == errorfs.OpFileWriteAt && random.IntN(100) > 0 {
					return nil
				}
				if crashed == nil && random.IntN(60) == 0 {
					crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
				}
				if random.IntN(25) == 0 {
					return errors.New("injected")
				}
				return nil
			}))), dir, 0)
			require.NoError(t, err, "seed %d", seed)
			require.True(t, same(model, found, compacted), "seed %d", seed)

			var pending consensus.Record
			for armed = true; crashed == nil; {
				next -= min(next-compacted-1, uint64(random.IntN(3)))
				pending = record(model.Term+1, next, 1+random.IntN(3), random.IntN(SegmentSize/8))
				for log.Append(pending) != nil && crashed == nil {
					continue
				}
				if crashed != nil {
					break
				}
				model.Merge(pending)
				next += uint64(len(pending.Entries))
				if random.IntN(3) == 0 {
					compacted = max(compacted, next-min(next, 8))
					_ = compact(log, compacted)
				}
			}
			// The last record was never acknowledged, so it may have got there or not.
			disk = crashed
			_, found, err = Open(disktest.Over(disk), dir, 0)
			require.NoError(t, err, "seed %d", seed)
			if found.Term != model.Term {
				model.Merge(pending)
			}
			next = compacted + 1
			if len(model.Entries) > 0 {
				next = model.Entries[len(model.Entries)-1].GetIndex() + 1
			}
		}
	}
}

func fullLog(t *testing.T) (vfs.FS, *Log) {
	disk := vfs.NewMem()
	require.NoError(t, Create(disktest.Over(disk), dir, record(1, 1, 0, 0)))
	log, _, err := Open(disktest.Over(disk), dir, 0)
	require.NoError(t, err)
	for i := range uint64(12) {
		require.NoError(t, log.Append(record(1, i+1, 1, SegmentSize/4)))
		require.NoError(t, log.Tidy(0))
	}
	return disk, log
}

func TestTidyReusesOldSegments(t *testing.T) {
	disk, log := fullLog(t)
	for i := uint64(13); i < 50; i++ {
		require.NoError(t, log.Append(record(1, i, 1, SegmentSize/4)))
		require.NoError(t, log.Tidy(i-1))
	}
	names, err := disk.List(dir)
	require.NoError(t, err)
	require.Len(t, names, 3)
	_, found, err := Open(disktest.Over(disk), dir, 0)
	require.NoError(t, err)
	require.EqualValues(t, 49, found.Entries[len(found.Entries)-1].GetIndex())
}

func overwrite(number uint64, offset int64, with string) func(vfs.FS, *Log) error {
	return func(disk vfs.FS, log *Log) error {
		file, err := disktest.Over(disk).OpenReadWrite(log.path(number))
		if err != nil {
			return err
		}
		defer func(file io.Closer) { _ = file.Close() }(file)
		return writeAt(file, []byte(with), offset)
	}
}

func TestDamageIsNotTakenForTheEnd(t *testing.T) {
	for name, c := range map[string]struct {
		damage func(vfs.FS, *Log) error
		// lost is the last entry that the damage takes.
		lost uint64
	}{
		"a header and a first record":     {overwrite(2, 9, "damage that goes on and on"), 6},
		"a length":                        {overwrite(4, int64(headerSize+saltSize+4), "damage"), 10},
		"a record in the last segment":    {overwrite(4, 1000, "damage"), 10},
		"the last record of a segment":    {overwrite(2, SegmentSize*5/8, "damage"), 6},
		"a segment gone from the middle ": {func(disk vfs.FS, log *Log) error { return disk.Remove(log.path(2)) }, 6},
	} {
		disk, log := fullLog(t)
		require.NoError(t, c.damage(disk, log))
		for _, applied := range []uint64{0, c.lost - 1} {
			_, _, err := Open(disktest.Over(disk), dir, applied)
			require.ErrorIs(t, err, ErrDamaged, name)
		}

		// Once the entry is applied nothing is lost, and the log goes on.
		log, _, err := Open(disktest.Over(disk), dir, c.lost)
		require.NoError(t, err, name)
		require.NoError(t, log.Append(record(1, 13, 1, 10)))
		_, found, err := Open(disktest.Over(disk), dir, c.lost)
		require.NoError(t, err, name)
		require.Len(t, found.Entries, int(13-c.lost), name)
	}
}

func TestADamagedHeaderLosesNoRecord(t *testing.T) {
	for _, number := range []uint64{1, 2, 4} {
		disk, log := fullLog(t)
		require.NoError(t, overwrite(number, 9, "damage")(disk, log))
		_, found, err := Open(disktest.Over(disk), dir, 0)
		require.NoError(t, err)
		require.Len(t, found.Entries, 12)
	}
}

func TestAnUnreadableSectorIsDamage(t *testing.T) {
	mem, log := fullLog(t)
	open := func(offset int64, applied uint64) error {
		_, _, err := Open(disktest.Over(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Path == log.path(4) &&
				(op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt && op.Offset == offset) {
				return syscall.EIO
			}
			return nil
		}))), dir, applied)
		return err
	}
	require.ErrorIs(t, open(sectorSize, 9), ErrDamaged)
	require.NoError(t, open(sectorSize, 10))
	require.ErrorIs(t, open(SegmentSize*5/8, 11), ErrDamaged, "the last record is not taken for a torn one")
	require.NoError(t, open(SegmentSize-sectorSize, 0), "nothing was written there")
}

func FuzzParseRecord(f *testing.F) {
	f.Add(appendRecord(nil, record(2, 5, 2, 10)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := parseRecord(data); err == nil {
			again, err := parseRecord(appendRecord(nil, r))
			require.NoError(t, err)
			require.True(t, same(r, again, 0))
		}
	})
}

// BenchmarkAppend compares a segment that was filled beforehand with one that grows.
func BenchmarkAppend(b *testing.B) {
	for name, tidy := range map[string]bool{"filled": true, "growing": false} {
		b.Run(name, func(b *testing.B) {
			log, _, err := Open(disk.System, b.TempDir(), 0)
			require.NoError(b, err)
			require.NoError(b, log.Append(record(1, 1, 1, SegmentSize)))
			for i := uint64(2); b.Loop(); i++ {
				if tidy && !log.hasRecycled {
					b.StopTimer()
					require.NoError(b, log.Tidy(i))
					b.StartTimer()
				}
				require.NoError(b, log.Append(record(1, i, 1, 2000)))
			}
			require.NoError(b, log.Close())
		})
	}
}

func TestAnAppendToASegmentThatHasLostItsNameFails(t *testing.T) {
	for _, size := range []int{10, SegmentSize} { // the larger begins the next segment
		dir := filepath.Join(t.TempDir(), "raft")
		log, _, err := Open(disk.System, dir, 0)
		require.NoError(t, errors.Join(err, log.Append(record(2, 1, 1, 10))))
		require.NoError(t, errors.Join(os.Rename(dir, dir+".away"), os.CopyFS(dir, os.DirFS(dir+".away"))))
		require.ErrorIs(t, log.Append(record(2, 2, 1, size)), disk.ErrDisplaced)
		require.NoError(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".away", dir)))
		require.NoError(t, errors.Join(log.Append(record(2, 2, 1, size)), log.Close()))
	}
}

func TestABacklogIsCopiedOnceOnItsWayToTheDisk(t *testing.T) {
	backlog := record(1, 1, 1000, 5000)
	require.LessOrEqual(t, testing.AllocsPerRun(3, func() { appendFrame(nil, salt{}, 1, backlog) }), 2.0)
}
