package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/pack"
)

func TestAHistoryOfScriptsTakesAboutTheRoomOfOneOfDeltas(t *testing.T) {
	room := func(asScripts bool) (bytes uint32) {
		s := &scripted{fixture: newFixture(t, testOptions(vfs.NewMem()), defaultLimits())}
		s.origin.namesLeaves = asScripts
		commit := s.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 48000})
		s.push("main", commit)
		versions := []chunk.Addr{commit.Chunks[0].Addr}
		for range 6 * pack.MaxCost {
			if commit = s.origin.Scatter(commit.Root, commit.Root); asScripts {
				s.show(s.origin.set(t, branch("main"), commit.Root))
			} else {
				s.push("main", commit)
			}
			require.NoError(t, s.Sync(t.Context()))
			versions = append(versions, commit.Chunks[0].Addr)
		}
		s.mustCollect(CollectOptions{Floor: s.Head().Position, Full: true})
		s.requireSound()
		for _, leaf := range versions {
			bytes += s.entry(leaf).Length
		}
		return bytes
	}
	ofScripts, ofDeltas := room(true), room(false)
	knownbug.Open(t, "rush-inflates-followers", "whole versions stay", func(t require.TestingT) {
		require.Less(t, ofScripts, 2*ofDeltas, "whole versions stay")
	})
}

func TestAFullDiskGetsBackAnImportThatOnlyScriptsLeanOn(t *testing.T) {
	// Each leaf of main has so many of the import's among its sources, as if most of their rows had been deleted.
	const leaves, thinning = 16, 4
	leftOfImport := func(isFull bool) (left int) {
		opts := testOptions(disktest.Small(vfs.NewMem(), 16<<20))
		s := &scripted{fixture: newFixture(t, opts, defaultLimits())}
		s.root = s.push("main", s.origin.Tree(chunktest.Shape{Depth: 1, Fanout: leaves, LeafSize: 16000}))
		imported := s.origin.Tree(chunktest.Shape{Depth: 1, Fanout: leaves * thinning, LeafSize: 16000})
		s.push("import", imported)
		sources := imported.Chunks[:leaves*thinning]

		thinned := s.origin.Scatter(s.root)
		packed := s.origin.namedBundle(t, s.root, thinned.Root)
		opening, err := bundle.Open(opts.Format, s.origin, packed, bundle.Sum(packed))
		require.NoError(t, err)
		made, err := opening.Finish()
		require.NoError(t, err)
		require.Len(t, made.Leaves, leaves)
		for i, leaf := range made.Leaves {
			script := slices.Concat([]byte{1 + thinning}, leaf.Script[1:][:chunk.AddrSize])
			for _, source := range sources[i*thinning:][:thinning] {
				script = append(script, source.Addr[:]...)
			}
			s.store(leaf.Addr, append(script, leaf.Script[1+chunk.AddrSize:]...))
		}
		s.push("main", chunktest.Commit{Root: thinned.Root, Chunks: thinned.Chunks[leaves:]})
		s.drop("import")
		require.NoError(t, s.Sync(t.Context()))

		if isFull {
			filler, err := opts.FS.Create(opts.Dir + "/filler")
			require.NoError(t, err)
			_, err = filler.Write(make([]byte, s.Room().Spare))
			require.NoError(t, errors.Join(err, filler.Close()))
			require.Less(t, s.Room().Spare, int64(4096))
		}
		s.mustCollect(CollectOptions{Floor: s.Head().Position, Full: true})
		s.requireSound()
		for _, source := range sources {
			if s.has(source.Addr) {
				left++
			}
		}
		return left
	}
	require.Zero(t, leftOfImport(false))
	left := leftOfImport(true)
	knownbug.Open(t, "scripts-keep-deleted-import", "the import stays", func(t require.TestingT) {
		require.Zero(t, left, "the import stays")
	})
}
