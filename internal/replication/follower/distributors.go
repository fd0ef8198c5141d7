package follower

import (
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// noteDistributors has the latest list of distributors, so that a node which starts while its upstreams are down can
// borrow another.
const noteDistributors = "follower.feeders"

// knownDistributors returns nothing if the note cannot be read. The next list then replaces it.
func knownDistributors(st *store.Store) (distributors []protocol.Distributor) {
	if cbor.Unmarshal(st.Note(noteDistributors), &distributors) != nil {
		return nil
	}
	return distributors
}

func (f *Follower) noteDistributors(ctx context.Context) {
	for noted := knownDistributors(f.store); ctx.Err() == nil; {
		route, changed := f.Route()
		if !slices.Equal(route.Distributors, noted) {
			note, err := cbor.Marshal(route.Distributors)
			if err == nil && f.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteDistributors: note}}) == nil {
				noted = route.Distributors
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
