package follower

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// settleMethod takes a time in Unix microseconds.
var settleMethod = peer.Method[upward[int64], repo.Settled]{
	Name: "relaychain.settle.1", Servers: peer.Distributors, Callers: followService.Callers,
}

// Settle implements repo.Node. Only a voter can answer.
func (f *Follower) Settle(ctx context.Context, when time.Time) (repo.Settled, error) {
	return callUp(ctx, f, settleMethod, when.UnixMicro())
}

func serveSettling(server *peer.Server, source Source) {
	settleMethod.Handle(server, func(ctx context.Context, _ peer.Identity, call upward[int64]) (repo.Settled, error) {
		return source.Settle(withHops(ctx, call.Hops), time.UnixMicro(call.Request))
	})
}
