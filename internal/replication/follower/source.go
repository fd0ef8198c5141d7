// Package follower runs the protocol over real links: a Follower takes the log from upstream, Serve passes it on.
package follower

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// Source is a distributor's way to the leader: the primary group on a voter, the Follower on a relay.
type Source interface {
	// Route returns the present route, and a channel that is closed when it changes.
	Route() (protocol.Route, <-chan struct{})
	// Prove returns the head that the leader had at some moment after the call began. Concurrent calls share the work.
	Prove(ctx context.Context) (reflog.Mark, error)
	// Report passes reports on. It does not block, and may lose them.
	Report(reports []protocol.Report)
	// Join returns a start number, or an error that wraps one of protocol.JoinRefusals, or another.
	Join(ctx context.Context, join protocol.Join) (uint64, error)
	// Cluster returns the leader's picture of the cluster.
	Cluster(ctx context.Context) (status.Cluster, error)
}
