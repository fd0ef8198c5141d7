package follower

import (
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// noteFeeders has the latest list of feeders, so that a node which starts while its upstreams are down can borrow another.
const noteFeeders = "follower.feeders"

// knownFeeders returns nothing if the note cannot be read. The next list then replaces it.
func knownFeeders(st *store.Store) (feeders []protocol.Feeder) {
	if cbor.Unmarshal(st.Note(noteFeeders), &feeders) != nil {
		return nil
	}
	return feeders
}

func (f *Follower) noteFeeders(ctx context.Context) {
	for noted := knownFeeders(f.store); ctx.Err() == nil; {
		route, changed := f.Route()
		if !slices.Equal(route.Feeders, noted) {
			note, err := cbor.Marshal(route.Feeders)
			if err == nil && f.store.Apply(ctx, store.Batch{Notes: map[string][]byte{noteFeeders: note}}) == nil {
				noted = route.Feeders
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
