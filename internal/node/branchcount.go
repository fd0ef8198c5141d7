package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// A recount follows a change within recountInterval, unless it would then take more than one part in recountRest of a core.
const (
	recountInterval = time.Second
	recountRest     = 200
)

// branchCount counts branches and tags. The store counts all refs, and so also the properties: users, tokens and the like.
// Those are few, and are counted here.
type branchCount struct{ properties atomic.Uint64 }

func (b *branchCount) among(refs uint64) uint64 { return refs - min(refs, b.properties.Load()) }

func (b *branchCount) run(ctx context.Context, st *store.Store) {
	for {
		changed, began := st.Changed(), time.Now()
		if count, err := countProperties(st); err == nil { // the store reports its own damage
			b.properties.Store(count)
		}
		if !parallel.Sleep(ctx, max(recountInterval, min(recountRest*time.Since(began), time.Minute))) ||
			parallel.Await(ctx, changed) != nil {
			return
		}
	}
}

func countProperties(st *store.Store) (count uint64, _ error) {
	view := st.View()
	defer view.Release()
	databases, err := view.Databases()
	if err != nil {
		return 0, err
	}
	for _, database := range append(databases, reflog.ClusterDatabase) {
		for _, err := range view.Refs(database, reflog.PropertyPrefix) {
			if err != nil {
				return 0, err
			}
			count++
		}
	}
	return count, nil
}
