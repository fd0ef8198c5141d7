package ingest

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// foundation gathers the chunks that a write does not bring, because the node has them. No ref need reach them, so the
// other voters may not.
type foundation struct {
	stage repo.Stage

	mu       sync.Mutex
	unspread map[chunk.Addr]struct{}
}

func (f *foundation) add(ctx context.Context, addr chunk.Addr) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unspread == nil {
		f.unspread = map[chunk.Addr]struct{}{}
	}
	f.unspread[addr] = struct{}{}
	if len(f.unspread) < repo.MaxSpread {
		return nil
	}
	return f.spread(ctx)
}

// spread must not run beside add.
func (f *foundation) spread(ctx context.Context) error {
	roots := slices.Collect(maps.Keys(f.unspread))
	clear(f.unspread)
	return f.stage.Spread(ctx, roots)
}
