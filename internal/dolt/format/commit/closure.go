package commit

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// maxWalked is how many commits of a merged line are found by a walk, which for each costs far more than a diff does.
const maxWalked = 256

// writeClosure adds to the highest parent's ancestors the parents, and what only the others descend from. A tree does
// not depend on the order of its edits, so this is the one that Dolt makes from the first parent's.
func writeClosure(ctx context.Context, out chunk.ReadWriter, cache *tree.Cache, parents []*Commit) (chunk.Addr, error) {
	source := tree.Source{Chunks: out, Cache: cache}
	highest := slices.MaxFunc(parents, byHeight)
	base, err := highest.ancestors(ctx, source)
	if err != nil {
		return chunk.Addr{}, err
	}
	var keys [][]byte
	for _, parent := range parents {
		if keys = append(keys, parent.key()); parent == highest {
			continue
		}
		own, err := keysBeside(ctx, source, parent, highest)
		if err != nil {
			return chunk.Addr{}, err
		}
		keys = append(keys, own...)
	}
	slices.SortFunc(keys, tree.CompareClosureKeys)
	editor := base.Edit(out)
	for _, key := range slices.CompactFunc(keys, slices.Equal) {
		if err := editor.Put(ctx, key, nil); err != nil {
			return chunk.Addr{}, err
		}
	}
	closure, err := editor.Finish(ctx)
	if err != nil {
		return chunk.Addr{}, err
	}
	return closure.PutRoot(ctx, out)
}

// keysBeside lists the ancestors of low that high lacks, and perhaps low itself. If they are few, that costs the same
// however many high has of its own.
func keysBeside(ctx context.Context, source tree.Source, low, high *Commit) (keys [][]byte, _ error) {
	for c, err := range LogExcept(ctx, source, []*Commit{low}, []*Commit{high}) {
		if err != nil {
			return nil, err
		} else if len(keys) == maxWalked {
			return diffClosures(ctx, source, low, high)
		}
		keys = append(keys, c.key())
	}
	return keys, nil
}

// diffClosures is keysBeside for many commits. It costs what either has of its own up to the height of low.
func diffClosures(ctx context.Context, source tree.Source, low, high *Commit) (keys [][]byte, _ error) {
	known, err := high.ancestors(ctx, source)
	if err != nil {
		return nil, err
	}
	other, err := low.ancestors(ctx, source)
	if err != nil {
		return nil, err
	}
	end := low.key()
	for difference, err := range tree.Diff(ctx, known, other) {
		if err != nil || tree.CompareClosureKeys(difference.Key(), end) > 0 {
			return keys, err
		}
		if difference.To.Key != nil {
			keys = append(keys, difference.To.Key)
		}
	}
	return keys, nil
}
