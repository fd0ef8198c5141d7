package primary

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// leaderCall is a question that any voter may be asked and only the leader can answer.
type leaderCall[Request, Reply any] struct {
	name   string
	answer func(*Group, context.Context, Request) (Reply, error)
}

var (
	joinCall       = leaderCall[protocol.Join, uint64]{"leader.join", (*Group).admit}
	clusterCall    = leaderCall[struct{}, status.Cluster]{"leader.cluster", (*Group).describe}
	prefetchedCall = leaderCall[uint64, prefetchCount]{"leader.staged", (*Group).countPrefetched}
	vouchCall      = leaderCall[struct{}, struct{}]{"leader.vouch", (*Group).takeVouch}
)

func (c leaderCall[Request, Reply]) method() peer.Method[Request, Reply] {
	return peer.Method[Request, Reply]{
		Name: c.name, Servers: peer.Voters, Callers: peer.Voters,
		Refusals: append([]error{errNotLeader}, protocol.JoinRefusals...),
	}
}

func (c leaderCall[Request, Reply]) handle(g *Group, server *peer.Server) {
	c.method().Handle(server, func(ctx context.Context, _ peer.Identity, request Request) (Reply, error) {
		return c.answer(g, ctx, request)
	})
}

// ask waits out an election.
func (c leaderCall[Request, Reply]) ask(ctx context.Context, g *Group, request Request) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for {
		switch leader := g.standing().Leader; leader {
		case "":
			err = fmt.Errorf("%s knows of no leader", g.name)
		case g.name:
			if reply, err = c.answer(g, ctx, request); !errors.Is(err, errNotLeader) {
				return reply, err
			}
		default:
			reply, err = c.method().Call(ctx, g.opts.Credentials, g.links.address(leader), request)
			_, answered := errors.AsType[*peer.RemoteError](err)
			if err == nil || answered && !errors.Is(err, errNotLeader) {
				return reply, err
			}
		}
		if !parallel.Sleep(ctx, redialInterval) || g.life.Err() != nil {
			return reply, err
		}
	}
}
