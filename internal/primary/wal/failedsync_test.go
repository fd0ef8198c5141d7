package wal

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// A process ends at any failed sync, or tries again. All that a start has returned, and all that was appended, must be on the disk.
func TestNoFailedSyncIsTrustedAfterARestart(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, mem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
			fails := func(string) bool { return random.IntN(4) == 0 }
			filesystem := disktest.Over(errorfs.Wrap(disktest.PageCache(mem, fails), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync && (op.Path == dir || op.Path == "/") && fails(op.Path) {
					return syscall.EIO
				}
				return nil
			})))
			var promised consensus.Record
			requireDurable := func() {
				found, err := Read(disktest.Over(mem.CrashClone(vfs.CrashCloneCfg{})), dir, 0)
				require.NoError(t, err)
				require.True(t, same(promised, found, 0), "the disk has term %d, not %d", found.Term, promised.Term)
			}
			for range 16 {
				log, found, err := Open(filesystem, dir, 0)
				if err != nil {
					require.ErrorIs(t, err, syscall.EIO)
					continue
				}
				require.GreaterOrEqual(t, found.Term, promised.Term)
				promised = found
				requireDurable()
				for err == nil {
					next := record(promised.Term+1, promised.Term+1, 1, random.IntN(SegmentSize/2)>>random.IntN(12))
					for err = log.Append(next); err != nil && random.IntN(3) == 0; {
						err = log.Append(next)
					}
					if err == nil {
						promised.Merge(next)
					}
					if random.IntN(8) == 0 {
						_ = log.Tidy(0)
					}
				}
				require.ErrorIs(t, err, syscall.EIO)
				require.NoError(t, log.Close())
			}
		})
	}
}

func TestASegmentWhoseNameFailedToSyncKeepsItsLaterRecords(t *testing.T) {
	mem := vfs.NewCrashableMem()
	log, _, err := Open(disktest.Over(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && op.Path == dir {
			return syscall.EIO
		}
		return nil
	}))), dir, 0)
	require.NoError(t, err)
	require.ErrorIs(t, log.Append(record(1, 1, 1, 10)), syscall.EIO)

	log, _, err = Open(disktest.Over(mem), dir, 0)
	require.NoError(t, err)
	require.NoError(t, log.Append(record(2, 1, 1, 10)))
	found, err := Read(disktest.Over(mem.CrashClone(vfs.CrashCloneCfg{})), dir, 0)
	require.NoError(t, err)
	require.EqualValues(t, 2, found.Term)
}

// BenchmarkOpen starts on a log of 256 MB, which is eight times the usual.
func BenchmarkOpen(b *testing.B) {
	dir := b.TempDir()
	log, _, err := Open(disk.System, dir, 0)
	require.NoError(b, err)
	for i := range uint64(256) {
		require.NoError(b, log.Append(record(1, 1+i*100, 100, 10_000)))
	}
	for b.Loop() {
		require.NoError(b, log.Close())
		log, _, err = Open(disk.System, dir, 0)
		require.NoError(b, err)
	}
	require.NoError(b, log.Close())
}

// A voter measures its room, and pings the others, in one loop.
func TestTheLogTellsItsSizeDuringEverySync(t *testing.T) {
	var log *Log
	var syncs int
	log, _, err := Open(disktest.Over(errorfs.Wrap(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			syncs++
			require.True(t, log.mu.TryLock(), "Bytes would wait for the sync of %s", op.Path)
			log.mu.Unlock()
		}
		return nil
	}))), dir, 0)
	require.NoError(t, err)
	for i := range uint64(4) {
		require.NoError(t, log.Append(record(1, i+1, 1, SegmentSize/2)))
		require.NoError(t, log.Tidy(i))
	}
	require.Greater(t, syncs, 4)
	require.NoError(t, log.Close())
}

func TestNoRecordRestsOnANameWhoseSyncHasFailed(t *testing.T) {
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 0))
		filesystem := &disktest.Unjournalled{FS: disktest.Memory(), Fails: func(string) bool { return random.IntN(2) == 0 }}
		for range 8 {
			log, found, err := Open(filesystem, dir, 0)
			if err != nil {
				require.ErrorIs(t, err, syscall.EIO)
				continue
			}
			for term := found.Term + 1; term < found.Term+3 && err == nil; term++ {
				next := record(term, term, 1, 10)
				if log.offset > int64(headerSize) {
					require.NoError(t, log.Close()) // so that it begins a segment
				}
				for err = log.Append(next); err != nil && random.IntN(2) == 0; {
					err = log.Append(next)
				}
				require.True(t, err != nil || !filesystem.Lacks(log.path(log.segments[len(log.segments)-1].number)), "seed %d", seed)
			}
			require.NoError(t, log.Close())
		}
	}
}
