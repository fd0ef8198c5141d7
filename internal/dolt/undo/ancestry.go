package undo

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// maxKnownCommits bounds the memory of an ancestry.
const maxKnownCommits = 1 << 20

// ancestry is the set of commits that some heads reach: the known ones, and the ancestors of its edge. Each search of the
// edge also moves that down by one commit, so thousands of short branches soon give way to the few lines that they left.
type ancestry struct {
	known map[chunk.Addr]bool
	edge  []*commit.Commit
}

func newAncestry(heads []*commit.Commit) *ancestry {
	a := &ancestry{known: make(map[chunk.Addr]bool, len(heads)), edge: heads}
	for _, head := range heads {
		a.known[head.Addr] = true
	}
	return a
}

func (a *ancestry) has(ctx context.Context, source tree.Source, c *commit.Commit) (bool, error) {
	if a.known[c.Addr] {
		return true, nil
	} else if err := a.descend(ctx, source.Chunks, c.Height); err != nil {
		return false, err
	}
	for _, top := range a.edge {
		if reaches, err := commit.IsAncestor(ctx, source, c, top); reaches || err != nil {
			return reaches, err
		}
	}
	return false, ctx.Err()
}

// descend replaces the commits of the edge that are above a height by their unknown parents.
func (a *ancestry) descend(ctx context.Context, chunks chunk.Getter, height uint64) error {
	var next []*commit.Commit
	for _, top := range a.edge {
		if top.Height <= height || len(a.known) >= maxKnownCommits {
			next = append(next, top)
			continue
		}
		for _, addr := range top.Parents {
			if a.known[addr] {
				continue
			}
			parent, err := commit.Load(ctx, chunks, addr)
			if err != nil {
				return err
			}
			a.known[addr], next = true, append(next, parent)
		}
	}
	a.edge = next
	return ctx.Err()
}
