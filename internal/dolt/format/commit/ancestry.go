package commit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// ErrUnrelated means that two commits have no ancestor in common.
var ErrUnrelated = errors.New("the commits have no common ancestor")

// key is how a closure, the set of a commit's ancestors, lists c: its height and then its address.
func (c *Commit) key() []byte {
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, serial.ClosureKeySize), c.Height), c.Addr[:]...)
}

func (c *Commit) ancestors(ctx context.Context, source tree.Source) (tree.Tree, error) {
	if c.Closure.IsZero() && len(c.Parents) > 0 {
		return tree.Tree{}, fmt.Errorf("%w: commit %s has parents but no list of ancestors",
			serial.ErrMalformed, c.Addr)
	}
	return source.Load(ctx, tree.Closure(), c.Closure)
}

// IsAncestor reports whether descendant is ancestor or descends from it. It costs one tree lookup.
func IsAncestor(ctx context.Context, source tree.Source, ancestor, descendant *Commit) (bool, error) {
	if ancestor.Height >= descendant.Height {
		return ancestor.Addr == descendant.Addr, nil
	}
	closure, err := descendant.ancestors(ctx, source)
	if err != nil {
		return false, err
	}
	_, found, err := closure.Get(ctx, ancestor.key())
	return found, err
}

// MergeBase returns the highest commit that both a and b are or descend from, as Dolt chooses it, or ErrUnrelated.
func MergeBase(ctx context.Context, source tree.Source, a, b *Commit) (*Commit, error) {
	if a.Height > b.Height {
		a, b = b, a
	}
	if found, err := IsAncestor(ctx, source, a, b); found || err != nil {
		return a, err
	}
	ours, err := a.ancestors(ctx, source)
	if err != nil {
		return nil, err
	}
	theirs, err := b.ancestors(ctx, source)
	if err != nil {
		return nil, err
	}
	candidate, err := ours.Last(ctx)
	for ; err == nil && candidate.Valid(); err = candidate.Prev(ctx) {
		if _, found, err := theirs.Get(ctx, candidate.Key()); err != nil {
			return nil, err
		} else if found {
			return Load(ctx, source.Chunks, addrInKey(candidate.Key()))
		}
	}
	if err == nil {
		err = ErrUnrelated
	}
	return nil, err
}

// First returns the address of the commit with which c's history began, or the least address if there are several. Two
// histories that began alike have the same one.
func First(ctx context.Context, source tree.Source, c *Commit) (chunk.Addr, error) {
	closure, err := c.ancestors(ctx, source)
	if err != nil {
		return chunk.Addr{}, err
	}
	for entry, err := range closure.All(ctx) {
		if err != nil {
			return chunk.Addr{}, err
		}
		return addrInKey(entry.Key), nil
	}
	return c.Addr, nil
}
