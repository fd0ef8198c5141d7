package vcs

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/commit"
	"github.com/relaychain/relaychain/internal/dolt/tree"
	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// mergeRoots merges the tables of two commits. If they have several bases, no one of those is what both started from:
// against it, undoing a change of another would look like no change. So the bases are merged first, as git does.
func (c *change) mergeRoots(ctx *sql.Context, ours, theirs *commit.Commit) (chunk.Addr, error) {
	if err := ctx.Err(); err != nil {
		return chunk.Addr{}, err
	}
	bases, err := commit.MergeBases(ctx, tree.Source{Chunks: c.staged(), Cache: c.repo.nodes}, ours, theirs)
	if err != nil {
		return chunk.Addr{}, err
	}
	base, err := c.joinBases(ctx, bases)
	if _, clash := errors.AsType[*table.ClashError](err); clash {
		return c.mergeOnEach(ctx, bases, ours, theirs)
	} else if err != nil {
		return chunk.Addr{}, err
	}
	return c.mergeOn(ctx, base, ours, theirs)
}

func (c *change) mergeOn(ctx *sql.Context, base, ours, theirs *commit.Commit) (chunk.Addr, error) {
	return table.Merge(ctx, c.store(c.proposal.Database), table.MergeBranches, base.Root, ours.Root, theirs.Root)
}

// joinBases makes a commit that no ref will reach.
func (c *change) joinBases(ctx *sql.Context, bases []*commit.Commit) (*commit.Commit, error) {
	joined := bases[0]
	for _, base := range bases[1:] {
		root, err := c.mergeRoots(ctx, joined, base)
		if err != nil {
			return nil, err
		}
		meta := commit.Meta{Author: base.Author}
		if joined, err = commit.Write(ctx, c.staged(), c.repo.nodes, root, meta, joined, base); err != nil {
			return nil, err
		}
	}
	return joined, nil
}

// mergeOnEach is for bases that clash with each other. It succeeds only if the choice among them makes no difference.
func (c *change) mergeOnEach(
	ctx *sql.Context, bases []*commit.Commit, ours, theirs *commit.Commit,
) (chunk.Addr, error) {
	var agreed chunk.Addr
	for i, base := range bases {
		root, err := c.mergeOn(ctx, base, ours, theirs)
		if err != nil {
			return chunk.Addr{}, err
		}
		if i > 0 && root != agreed {
			clash := "the result depends on whether " + bases[0].Addr.String() + " or " + base.Addr.String() +
				" is taken as the common ancestor, and those two clash"
			return chunk.Addr{}, &table.ClashError{Clashes: []string{clash}}
		}
		agreed = root
	}
	return agreed, nil
}
