package primary

import (
	"cmp"
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A voter whose link to the leader is cut or far too slow asks by way of a third voter, as Raft's messages go. That one
// passes the frames of askService on, pings included, and so keeps nothing itself.
var detourService = peer.Service{Name: "detour", Servers: peer.Voters, Callers: peer.Voters}

func (g *Group) serveDetour(ctx context.Context, asker *peer.Conn) error {
	asker.Patience = linkPatience
	kind, term, _, err := receiveNumbered(asker)
	if err != nil {
		return err
	} else if kind != kindTerm {
		return asker.Unexpected(kind)
	}
	s := g.standing()
	if s.Term != term || s.Leader == "" {
		return fmt.Errorf("%s knows no leader of term %d", g.name, term)
	}
	leader, err := g.links.dial(ctx, s.Leader, askService)
	if err != nil {
		return err
	}
	leader.Patience = linkPatience
	ended := make(chan error, 2)
	go func() { ended <- passFrames(asker, leader) }()
	go func() {
		err := sendNumbered(leader, kindTerm, term)
		if err == nil {
			err = passFrames(leader, asker)
		}
		ended <- err
	}()
	err = <-ended
	leader.Close()
	asker.Close()
	return cmp.Or(err, <-ended)
}

func passFrames(to, from *peer.Conn) error {
	for {
		kind, body, err := from.Receive()
		if err == nil {
			err = to.Send(kind, body)
		}
		if err != nil {
			return err
		}
	}
}
