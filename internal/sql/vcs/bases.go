package vcs

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// merging is where a merge reads, and puts what it makes.
type merging struct {
	chunks chunk.ReadWriter
	store  table.Store
	walks  *[]*walk
	// inFull has the walks read routine commits too.
	inFull bool
	joins  joins
}

func (c *change) merging() merging {
	m := merging{chunks: c.staged(), store: c.store(c.proposal.Database), walks: &c.walks, joins: joins{shared: c.repo.joins}}
	m.store.Chunks = m.chunks // the base or a side may have just been made
	return m
}

func (m merging) source() tree.Source {
	return tree.Source{Chunks: m.chunks, Cache: m.store.Cache.Nodes()}
}

// mergeRoots merges the tables of two commits. If they have several bases, no one of those is what both started from:
// against it, undoing a change of another would look like no change. So the bases are merged first, as git does.
func (m merging) mergeRoots(ctx *sql.Context, ours, theirs *commit.Commit, choices merge.Choices) (merge.Merged, error) {
	if err := ctx.Err(); err != nil {
		return merge.Merged{}, err
	}
	bases, err := commit.MergeBases(ctx, m.source(), ours, theirs)
	if err != nil {
		return merge.Merged{}, err
	}
	base, err := m.joinBases(ctx, bases)
	if isRowClash(err) {
		return m.mergeOnEach(ctx, bases, ours, theirs, choices)
	} else if err != nil {
		return merge.Merged{}, err
	}
	return m.mergeOn(ctx, base, ours, theirs, choices)
}

func (m merging) mergeOn(
	ctx *sql.Context, base, ours, theirs *commit.Commit, choices merge.Choices,
) (merge.Merged, error) {
	branches, err := m.branches(ctx, base, ours, theirs)
	if err != nil {
		return merge.Merged{}, err
	}
	return choices.Merge(ctx, m.store, branches)
}

// mergeOnEach is for bases that clash with each other. It succeeds only if the choice among them makes no difference.
func (m merging) mergeOnEach(
	ctx *sql.Context, bases []*commit.Commit, ours, theirs *commit.Commit, choices merge.Choices,
) (merge.Merged, error) {
	var agreed chunk.Addr
	for i, base := range bases {
		merged, err := m.mergeOn(ctx, base, ours, theirs, choices)
		if err != nil {
			return merge.Merged{}, err
		}
		if i == 0 {
			agreed = merged.Root
		}
		if same, err := merge.SameRoots(ctx, m.store, agreed, merged.Root); err != nil {
			return merge.Merged{}, err
		} else if !same {
			clash := "the result depends on whether " + bases[0].Addr.String() + " or " + base.Addr.String() +
				" is taken as the common ancestor, and those two clash"
			return merge.Merged{}, &table.ClashError{Clashes: []string{clash}}
		}
	}
	return merge.Merged{Root: agreed}, nil
}
