package store

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/store/files"
)

func TestAStoreGoesOnFromTheEntriesAfterTheDamageInItsLog(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, opts := rand.New(rand.NewPCG(seed, 0)), testOptions(vfs.NewMem())
			opts.KeepHistory = true
			f := newFixture(t, opts, tinyLimits())
			root := f.push("main", f.origin.Tree(smallTree))
			for range 40 {
				root = f.push("main", f.origin.Edit(root))
			}
			f.reopen()
			log := f.state.Load().saved.Log
			latest := log[0]
			for range 1 + random.IntN(2) {
				seg := log[random.IntN(len(log))]
				file, err := opts.FS.OpenReadWrite(filepath.Join(opts.Dir, seg.File.String()))
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("wrong"), files.HeaderSize+random.Int64N((seg.Size-files.HeaderSize)/2))
				require.NoError(t, err)
				if seg.After > latest.After {
					latest = seg
				}
			}
			f.push("main", f.origin.Edit(root))
			_, err := f.Records(0, 1<<30)
			require.ErrorIs(t, err, ErrCorrupt)

			dropped, err := f.DropDamagedLog(t.Context())
			require.NoError(t, err)
			require.ErrorIs(t, dropped, ErrCorrupt)
			require.GreaterOrEqual(t, f.Oldest(), latest.After)
			require.LessOrEqual(t, f.Oldest(), latest.After+(latest.Last-latest.After)/2+1, "it has dropped sound entries")
			f.requireSound()
			f.reopen()
			f.mustCollect(CollectOptions{Full: true, Erase: true})
			f.requireSound()
		})
	}
}

func TestAStoreGoesOnAfterAnUnreadableSectorOfItsLog(t *testing.T) {
	f := withBadSector(t, ".log", 8*sector)
	_, err := f.Records(0, 1<<30)
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = f.DropDamagedLog(t.Context())
	require.NoError(t, err)
	require.Less(t, f.Oldest(), f.Head().Position)
	f.requireSound()
}

func TestOtherDamageIsNotDroppedWithTheLog(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	f.push("main", f.origin.Tree(smallTree))
	damage := f.noteDamage(fmt.Errorf("%w: in the refs", ErrCorrupt))
	dropped, err := f.DropDamagedLog(t.Context())
	require.NoError(t, err)
	require.NoError(t, dropped)
	require.Equal(t, damage, f.Stats().Damage)
}
