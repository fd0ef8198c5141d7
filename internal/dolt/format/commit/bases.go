package commit

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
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
	others, err := commonBeside(ctx, source, highest, a, b)
	if err != nil {
		return nil, err
	}
	for _, other := range slices.Backward(others) {
		covered, err := isAncestorOfAny(ctx, source, other, bases)
		if err != nil {
			return nil, err
		}
		if covered {
			continue
		}
		base, err := Load(ctx, source.Chunks, other.Addr)
		if err != nil {
			return nil, err
		}
		bases = append(bases, base)
	}
	return bases, nil
}

// commonBeside lists, lowest first, the common ancestors of a and b that are not base or its ancestors.
// They are not loaded, and have only their addresses and heights.
func commonBeside(ctx context.Context, source tree.Source, base, a, b *Commit) (common []*Commit, _ error) {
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
		candidate := &Commit{Addr: addrInKey(key), Commit: serial.Commit{Height: binary.LittleEndian.Uint64(key)}}
		shared, err := IsAncestor(ctx, source, candidate, b)
		if err != nil {
			return nil, err
		}
		if shared {
			common = append(common, candidate)
		}
	}
	return common, nil
}
