package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// answersFor reports whether the store can name the refs of a position, and has their data.
func (f *fixture) answersFor(position reflog.Position) bool {
	view := f.View()
	defer view.Release()
	live, err := view.refsAt(f.t.Context(), position)
	if err != nil {
		return false
	}
	then := f.origin.refsAt(position)
	require.Equal(f.t, then.sorted(), gather(f.t, live))
	_, err = chunktest.Walk(f.t.Context(), view, then.targets()...)
	return err == nil
}

func (f *fixture) admitsToLacking(position reflog.Position) bool {
	view := f.View()
	defer view.Release()
	stretches := view.Dataless()
	for _, jump := range view.Jumps() {
		stretches = append(stretches, Stretch{jump.After, min(jump.Last, f.Oldest())})
	}
	return slices.ContainsFunc(stretches, func(s Stretch) bool { return s.From < position && position < s.To })
}

func TestAnArchiveKeepsEveryMomentThatItHasHadAndNamesTheOthers(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			opts, random := testOptions(vfs.NewMem()), rand.New(rand.NewPCG(seed, 0))
			opts.KeepHistory, opts.Archives = true, func() bool { return true }
			f := newFixture(t, opts, tinyLimits())
			f.origin.mayLack = true
			next := func() (string, chunktest.Commit) {
				name := fmt.Sprint(random.IntN(3))
				if f.origin.refs[branch(name)].Exists() && random.IntN(3) == 0 {
					return name, chunktest.Commit{Root: chunk.Addr{}}
				}
				return name, f.origin.Tree(chunktest.Shape{LeafSize: 20})
			}
			f.push(next())
			had := map[reflog.Position]bool{}
			for range 40 {
				switch random.IntN(7) {
				case 0:
					f.push(next())
				case 1:
					name, commit := next()
					f.showLacking(name, commit.Root, 0)
				case 2:
					for range 1 + random.IntN(5) {
						name, commit := next()
						f.origin.set(t, branch(name), commit.Root)
					}
					require.NoError(t, f.Replace(t.Context(), f.origin.head(), time.Time{}, f.origin.refs.all(), nil, nil))
				case 3:
					oldest := int(f.Oldest())
					require.NoError(t, f.Prepend(t.Context(), f.origin.records[max(0, oldest-random.IntN(8)):oldest], nil))
				case 4, 5:
					f.fillGap(reflog.Position(max(0, int(f.Head().Position)-random.IntN(8))))
				default:
					f.mustCollect(CollectOptions{Full: true})
					f.reopen()
				}
				for position := reflog.Position(1); position <= f.Head().Position; position++ {
					has := f.answersFor(position)
					require.True(t, has || !had[position], "position %d was lost", position)
					had[position] = has
					require.True(t, has || f.HasGap() || f.admitsToLacking(position), "position %d is not named", position)
				}
				for after := f.OldestEntry(); after < f.Head().Position; after++ {
					records, err := f.PastRecords(after, 0)
					require.NoError(t, err)
					require.Equal(t, f.origin.records[after].Entry, records[0].Entry)
				}
			}
			f.requireSound()
		})
	}
}

func TestAnArchiveOutlastsDamageToItsManifest(t *testing.T) {
	fs := vfs.NewMem()
	opts, isArchive := testOptions(fs), true
	opts.KeepHistory, opts.Archives = true, func() bool { return isArchive }
	f := newFixture(t, opts, roomyLimits())
	require.NoError(t, f.Apply(t.Context(), Batch{Record: f.origin.set(t, branch("import"), f.origin.Tree(smallTree).Root), MayLack: true}))
	st, head := f.Store, f.Head()
	reopenDamaged := func() (err error) {
		require.NoError(t, st.Close())
		file, err := fs.OpenReadWrite(fs.PathJoin(opts.Dir, manifestName), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("rot"), 40)
		require.NoError(t, errors.Join(err, file.Close()))
		st, err = Open(opts)
		return err
	}
	for range 2 {
		require.NoError(t, reopenDamaged())
		require.Equal(t, head, st.Head())
	}
	require.NoError(t, errors.Join(st.Close(), fs.Remove(fs.PathJoin(opts.Dir, manifestName))))
	st, err := Open(opts)
	require.NoError(t, err)
	require.Equal(t, head, st.Head())

	isArchive = false
	_, err = st.Collect(t.Context(), CollectOptions{Full: true})
	require.NoError(t, err)
	require.ErrorIs(t, reopenDamaged(), ErrCorrupt, "an outdated spare was used")
}
