package vcs

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// HidesTraces reports whether a commit from elsewhere would have merges or the log leap over itself, or over an ancestor,
// though they must read that one.
func HidesTraces(ctx context.Context, store table.Store, c *commit.Commit) (bool, error) {
	if c.Landmark.Addr.IsZero() && c.Landmark.Height == 0 {
		return false, nil
	}
	parents, err := commit.LoadParents(ctx, store.Chunks, c)
	if err != nil {
		return false, err
	}
	if covers, err := c.CoversLandmarks(ctx, tree.Source{Chunks: store.Chunks, Cache: store.Cache.Nodes()}, parents); !covers {
		return true, err
	}
	own, err := ownTraces(ctx, store, c.Root, parents, account{})
	return !own.ShowAcrossLeaps(), err
}
