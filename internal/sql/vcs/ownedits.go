package vcs

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

// BeforeOwnEdits returns the last commit of the run that c adopts, if c has edits on top of it, or else nil.
// Only releases up to db34dfc made such commits.
func BeforeOwnEdits(ctx context.Context, history tree.Source, c *commit.Commit) (*commit.Commit, error) {
	if owns, err := adopts(ctx, history, c); !owns || err != nil {
		return nil, err
	}
	last, err := commit.Load(ctx, history.Chunks, c.Parents[1])
	if err != nil || last.Root == c.Root {
		return nil, err
	}
	return last, nil
}
