package transfer

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// Archive reads what this node has pruned from another that still has it. Nothing is stored.
type Archive struct {
	x       *Exchange
	address string
	extent  historyExtent
}

// Archive asks the node at address how far its log goes back. Only a voter can.
func (x *Exchange) Archive(ctx context.Context, address string) (Archive, error) {
	a := Archive{x: x, address: address}
	conn, extent, err := a.ask(ctx, historyRequest{})
	if err == nil {
		conn.Close()
		a.extent = extent
	}
	return a, err
}

func (a Archive) ask(ctx context.Context, request historyRequest) (*peer.Conn, historyExtent, error) {
	conn, err := dialAndAsk(ctx, a.x.opts.Credentials, a.address, historyService, request)
	if err != nil {
		return nil, historyExtent{}, err
	}
	extent, err := peer.ReceiveValue[historyExtent](conn, kindHeader)
	if err != nil {
		conn.Close()
	}
	return conn, extent, err
}

// OldestEvent is the position after which its log begins.
func (a Archive) OldestEvent() reflog.Position { return a.extent.OldestEvent }

// Jumps returns its resyncs that begin before this node's own log.
func (a Archive) Jumps() []repo.Jump {
	return slices.DeleteFunc(slices.Clone(a.extent.Jumps), func(j repo.Jump) bool { return j.After >= a.x.store.Oldest() })
}

// Events yields the log from after a position until it reaches this node's own. Only a sequence that ends without an
// error is verified.
func (a Archive) Events(ctx context.Context, after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		request := historyRequest{After: after, Last: a.x.store.Oldest()}
		if request.After >= request.Last {
			return
		} else if err := a.read(ctx, request, yield); err != nil {
			yield(reflog.Event{}, err)
		}
	}
}

func (a Archive) read(ctx context.Context, request historyRequest, yield func(reflog.Event, error) bool) error {
	conn, _, err := a.ask(ctx, request)
	if err != nil {
		return err
	}
	defer conn.Close()
	t := trail{signer: reflog.NewSigner(a.x.opts.Credentials.GroupSecret)}
	for t.position < request.Last {
		item, err := receiveItem(conn, request)
		if err != nil {
			return err
		}
		event := item.Event()
		if t.last == nil && event.After > request.After {
			return &reflog.PrunedError{After: request.After, Oldest: event.After}
		} else if err := t.extend(item); err != nil {
			return err
		} else if event.Position > request.After && !yield(event, nil) {
			return nil
		}
	}
	return t.leadsTo(a.x.store)
}

// Supplier gives a stage the chunks that the archive has itself.
func (a Archive) Supplier() chunk.Supplier {
	p := &pull{fetcher: fetcher{Exchange: a.x, addresses: []string{a.address}, hops: maxHops}, began: time.Now()}
	return chunk.Supplier{Fetch: p.fetch, Batches: pullBatches, BatchSize: pullBatchSize}
}

// Get implements chunk.Getter.
func (a Archive) Get(ctx context.Context, addr chunk.Addr) (data []byte, _ error) {
	err := a.Supplier().Fetch(ctx, []chunk.Addr{addr}, func(c chunk.Chunk, _ chunk.Packed) error {
		data = slices.Clone(c.Data)
		return nil
	})
	return data, err
}
