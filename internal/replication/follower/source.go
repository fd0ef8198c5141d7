// Package follower runs the replication protocol over real links. A Follower takes the log from its upstreams, and
// Serve passes a node's log on to the followers below it.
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
	// Join asks the leader for a start number. If the leader refuses, the error wraps one of protocol.JoinRefusals.
	Join(ctx context.Context, join protocol.Join) (uint64, error)
	// Cluster returns the leader's picture of the cluster.
	Cluster(ctx context.Context) (status.Cluster, error)
}
