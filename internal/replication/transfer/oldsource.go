package transfer

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// oldChunksService is the only way in which a node of release 1252a5d gives chunks, and it is used while such a node
// awaits its upgrade. A request is 8 zero bytes and up to oldBatchSize addresses. The answer is frames of packed chunks
// in that order, each with its length in front, which is zero for one that the server lacks.
var oldChunksService = peer.Service{Name: "relaychain.chunks.1", Servers: peer.Distributors, Callers: peer.Everyone}

const oldBatchSize = 512

// getFromOldRelease is session.get for such a node, on a connection of its own.
func (x *Exchange) getFromOldRelease(
	ctx context.Context, address string, addrs []chunk.Addr, take func(int, chunk.Packed) error,
) error {
	failed := func(err error) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return outage(address, err)
	}
	conn, err := x.opts.Credentials.Dial(ctx, address, oldChunksService)
	if err != nil {
		return failed(err)
	}
	defer conn.Close()
	conn.Patience, conn.Limit = sessionPatience+x.opts.Credentials.Slack(address), frameSize+2*chunk.MaxSize
	next := 0
	for batch := range slices.Chunk(addrs, oldBatchSize) {
		request := make([]byte, 8)
		for _, addr := range batch {
			request = append(request, addr[:]...)
		}
		if err := conn.Send(kindRequest, request); err != nil {
			return failed(err)
		}
		for end := next + len(batch); next < end; {
			_, body, err := conn.Receive()
			if err != nil {
				return failed(err)
			}
			x.received.Add(uint64(len(body)))
			r := codec.NewReader(body)
			for ; r.More() && next < end; next++ {
				if packed := r.Bytes(); len(packed) > 0 {
					if err := take(next, packed); err != nil {
						return err
					}
				}
			}
			if r.Close() != nil || len(body) == 0 {
				return failed(codec.ErrMalformed)
			}
		}
	}
	return nil
}
