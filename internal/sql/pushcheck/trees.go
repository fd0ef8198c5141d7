package pushcheck

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// checkTrees is for every new commit, and not only for a ref's target: any of them can be read, or begin a branch.
func (p push) checkTrees(ctx context.Context, c *commit.Commit) error {
	parents, err := commit.LoadParents(ctx, p.store.Chunks, c)
	if err != nil {
		return err
	}
	roots := make([]chunk.Addr, len(parents))
	for i, parent := range parents {
		roots[i] = parent.Root
	}
	err = table.Arrival{Store: p.store, Root: c.Root, Parents: roots, Earlier: p.store}.Vet(ctx)
	if errors.Is(err, table.ErrUnsound) {
		return fmt.Errorf("%w: commit %s: %w. Make that index again in the clone, squash the commits that have it as it is, and push again",
			reflog.ErrInvalid, c.Addr, err)
	}
	return err
}

func (p push) checkEditedTrees(ctx context.Context, committed table.Store, base, root chunk.Addr) error {
	err := table.Arrival{Store: p.store, Root: root, Parents: []chunk.Addr{base}, Earlier: committed}.Vet(ctx)
	if errors.Is(err, table.ErrUnsound) {
		return fmt.Errorf("%w: %w", reflog.ErrInvalid, err)
	}
	return err
}
