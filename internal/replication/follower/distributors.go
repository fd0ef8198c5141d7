package follower

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// noteDistributors names the store's note with the latest list of distributors. It lets a node borrow an upstream
	// even if it starts while its own are down.
	noteDistributors = "follower.feeders"
	// noteUpstreams has the upstreams that the node listed then, and noteSaver its name.
	noteUpstreams = "follower.upstreams"
	noteSaver     = "follower.name"
)

// knownDistributors reads the saved list. It returns nil if the note is unreadable, and the next list then replaces it.
//
// In a seed or another node's data, the list counts only beside one of the upstreams by which it came. Without any, this may
// be a backup on trial, which must not find the living cluster.
func knownDistributors(st *store.Store, name string, upstreams []string) (distributors []protocol.Distributor) {
	isOwn := !st.IsSeed() && cmp.Or(string(st.Note(noteSaver)), name) == name
	if then := []string(nil); !isOwn && cbor.Unmarshal(st.Note(noteUpstreams), &then) == nil {
		isOwn = slices.ContainsFunc(then, func(address string) bool { return slices.Contains(upstreams, address) })
	}
	if !isOwn || cbor.Unmarshal(st.Note(noteDistributors), &distributors) != nil {
		return nil
	}
	return distributors
}

// saveDistributors updates the notes whenever a route to the leader makes them differ.
func (f *Follower) saveDistributors(ctx context.Context) {
	var noted []protocol.Distributor
	var notedUpstreams []string
	for ctx.Err() == nil {
		route, changed := f.Route()
		f.mu.Lock()
		upstreams := f.opts.Upstreams
		f.mu.Unlock()
		isNews := !slices.Equal(route.Distributors, noted) || !slices.Equal(upstreams, notedUpstreams)
		if isNews && len(route.Path) > 0 && len(route.Distributors) > 0 && f.writeDistributors(ctx, route.Distributors, upstreams) == nil {
			noted, notedUpstreams = route.Distributors, upstreams
		}
		_ = parallel.Await(ctx, changed) // the loop checks ctx
	}
}

func (f *Follower) writeDistributors(ctx context.Context, distributors []protocol.Distributor, upstreams []string) error {
	list, listErr := cbor.Marshal(distributors)
	listed, err := cbor.Marshal(upstreams)
	if err = errors.Join(listErr, err); err != nil {
		return err
	}
	return f.store.Apply(ctx, store.Batch{Notes: map[string][]byte{
		noteDistributors: list, noteUpstreams: listed, noteSaver: []byte(f.opts.Self.Name),
	}})
}
