package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
)

func TestASeedOfADeletedDirectoryHasEverythingWhateverWasFlushed(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, filesystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
			f := newFixture(t, testOptions(filesystem), []limits{tinyLimits(), defaultLimits()}[seed%2])
			root, _, _ := amended(f)
			for range random.IntN(20) {
				switch random.IntN(6) {
				case 0:
					require.NoError(t, f.Sync(t.Context()))
				case 1:
					f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: random.IntN(2) == 0})
				case 2:
					f.push("garbage", f.origin.Tree(wideTree))
					f.drop("garbage")
				default:
					root = f.push("main", f.origin.Amend(root))
				}
			}
			root = f.push("main", f.origin.Amend(root))
			require.NoError(t, filesystem.RemoveAll(f.opts.Dir))
			require.ErrorIs(t, f.CheckFiles(), disk.ErrDisplaced)

			head, err := f.Seed(t.Context(), "/rescued")
			require.NoError(t, err)
			require.Equal(t, f.Head(), head)
			_ = f.Close() // it cannot save
			opts := f.opts
			opts.Dir = "/rescued"
			f.open(opts, f.limits)
			require.Equal(t, head, f.Head())
			f.requireWhole(t, root)
			f.requireSound()
		})
	}
}
