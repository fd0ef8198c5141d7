package follower

import (
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// noteDistributors names the store's note with the latest list of distributors. It lets a node borrow an upstream even
// if it starts while its own are down.
const noteDistributors = "follower.feeders"

// knownDistributors reads the saved list. It returns nil if the note is unreadable, and the next list then replaces it.
func knownDistributors(st *store.Store) (distributors []protocol.Distributor) {
	if cbor.Unmarshal(st.Note(noteDistributors), &distributors) != nil {
		return nil
	}
	return distributors
}

// saveDistributors updates the note whenever the route brings a different list.
func (f *Follower) saveDistributors(ctx context.Context) {
	for noted := knownDistributors(f.store); ctx.Err() == nil; {
		route, changed := f.Route()
		if !slices.Equal(route.Distributors, noted) {
			note, err := cbor.Marshal(route.Distributors)
			if err == nil && f.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteDistributors: note}}) == nil {
				noted = route.Distributors
			}
		}
		_ = parallel.Await(ctx, changed) // the loop checks ctx
	}
}
