package follower

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// Read opens a view if the node can prove that it meets need.
func (f *Follower) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.Latest || need.MinPosition > 0 && need.MinPosition > f.store.Head().Position {
		if err := f.await(ctx, need); err != nil {
			return nil, err
		}
	}
	var view repo.View
	var err error
	if need.MaxStaleness == 0 {
		view, err = f.readWithinOwnBound()
	} else {
		view, err = f.readWithin(ctx, need)
	}
	if errors.Is(err, repo.ErrStale) && need.MaxOutdated > 0 && f.provenWithin(need.MaxOutdated) {
		return repo.Outdate(f.view(), err), nil
	}
	if err == nil && need.History {
		return f.withHistory(view, need.HistoryAfter), nil
	}
	return view, err
}

// readWithin applies a read's own bound. The node asks for proofs only as often as its max_staleness needs, so a node
// that is otherwise current asks for one more to meet a tighter bound.
func (f *Follower) readWithin(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.Latest || f.provenWithin(need.MaxStaleness) {
		return f.view(), nil
	}
	if f.opts.Clock() <= time.Duration(f.currentUntil.Load()) {
		if err := f.await(ctx, repo.Need{Latest: true}); err != nil {
			return nil, err
		}
		return f.view(), nil
	}
	return nil, refusal(f.Status(), fmt.Sprintf("this read's bound of %s", need.MaxStaleness))
}

// provenWithin is false until the first proof, whatever the bound.
func (f *Follower) provenWithin(bound time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.core.Freshness().Within(f.opts.Clock(), bound)
}
