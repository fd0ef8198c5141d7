package commit

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

// MergeBases returns the common ancestors of a and b from which no other descends, the highest first. There are several
// after two branches have merged each other crosswise.
func MergeBases(ctx context.Context, source tree.Source, a, b *Commit) ([]*Commit, error) {
	highest, err := MergeBase(ctx, source, a, b)
	if err != nil {
		return nil, err
	}
	bases := []*Commit{highest}
	if highest.Addr == a.Addr || highest.Addr == b.Addr {
		return bases, nil
	}
	keys, err := commonBeside(ctx, source, highest, a, b)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Backward(keys) {
		covered, err := anyDescends(ctx, source, bases, key)
		if err != nil {
			return nil, err
		}
		if covered {
			continue
		}
		base, err := Load(ctx, source.Chunks, addrInKey(key))
		if err != nil {
			return nil, err
		}
		bases = append(bases, base)
	}
	return bases, nil
}

// commonBeside lists, lowest first, the keys of the common ancestors of a and b that are not base or its ancestors.
func commonBeside(ctx context.Context, source tree.Source, base, a, b *Commit) (keys [][]byte, _ error) {
	if a.Height > b.Height {
		a, b = b, a
	}
	known, err := base.ancestors(ctx, source)
	if err != nil {
		return nil, err
	}
	candidates, err := a.ancestors(ctx, source)
	if err != nil {
		return nil, err
	}
	for difference, err := range tree.Diff(ctx, known, candidates) {
		if err != nil {
			return nil, err
		}
		key := difference.To.Key
		if key == nil || slices.Equal(key, base.key()) {
			continue
		}
		common, err := anyDescends(ctx, source, []*Commit{b}, key)
		if err != nil {
			return nil, err
		}
		if common {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// anyDescends reports whether the commit with a key is among the ancestors of any of these.
func anyDescends(ctx context.Context, source tree.Source, commits []*Commit, key []byte) (bool, error) {
	for _, c := range commits {
		closure, err := c.ancestors(ctx, source)
		if err != nil {
			return false, err
		}
		if _, found, err := closure.Get(ctx, key); found || err != nil {
			return found, err
		}
	}
	return false, nil
}
