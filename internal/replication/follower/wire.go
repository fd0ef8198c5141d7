package follower

import (
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// followService is a link: protocol.Up messages go up, and the other kinds come down.
var followService = peer.Service{
	Name: "relaychain.follow.1", Servers: peer.Distributors, Callers: []status.Role{status.Relay, status.Replica},
	Refusals: []error{protocol.ErrForgotten},
}

const (
	kindUp peer.Kind = iota + 1
	kindOffer
	kindProof
	kindRecord
)

// upward is a call that each relay hands on to its own upstream.
type upward[T any] struct {
	Request T
	// Hops ends a call that goes round while routes are changing.
	Hops int
}

const maxHops = 32

var (
	joinMethod = peer.Method[upward[protocol.Join], uint64]{
		Name: "relaychain.join.1", Servers: peer.Distributors, Callers: followService.Callers,
		Refusals: protocol.JoinRefusals,
	}
	clusterMethod = peer.Method[upward[struct{}], status.Cluster]{Name: "relaychain.cluster.1", Servers: peer.Distributors, Callers: followService.Callers}
)
