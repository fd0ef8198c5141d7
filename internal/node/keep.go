package node

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// keeper takes up changes of `keep` apart from the other settings. Such a change waits for a collection to end, which
// must not delay the removal of a user.
type keeper struct {
	apply   func(context.Context, reflog.Selection) error
	failed  func(error)
	wanted  atomic.Pointer[reflog.Selection]
	changed chan struct{}
}

func newKeeper(apply func(context.Context, reflog.Selection) error, failed func(error)) *keeper {
	return &keeper{apply: apply, failed: failed, changed: make(chan struct{}, 1)}
}

// want applies the first selection at once, and leaves later ones to run.
func (k *keeper) want(keeps reflog.Selection) error {
	if k.wanted.Swap(&keeps) == nil {
		return k.apply(context.Background(), keeps)
	}
	parallel.Wake(k.changed)
	return nil
}

func (k *keeper) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.changed:
			if err := k.apply(ctx, *k.wanted.Load()); err != nil && ctx.Err() == nil {
				k.failed(err)
			}
		}
	}
}

// describeKeep keeps the text short, since it travels in every report.
func describeKeep(patterns []string) string {
	const most = 4
	if len(patterns) > most {
		return fmt.Sprintf("%s and %d more", describeKeep(patterns[:most]), len(patterns)-most)
	}
	return fmt.Sprintf("%.80q", patterns)
}
