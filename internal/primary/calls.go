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
	joinCall    = leaderCall[protocol.Join, uint64]{"relaychain.leader.join.1", (*Group).admit}
	clusterCall = leaderCall[struct{}, status.Cluster]{"relaychain.leader.cluster.1", (*Group).describe}
)

func (c leaderCall[Request, Reply]) method() peer.Method[Request, Reply] {
	return peer.Method[Request, Reply]{
		Name: c.name, Servers: peer.Voters, Callers: peer.Voters,
		Refusals: append([]error{errNotLeader}, protocol.JoinRefusals...),
	}
}

// handle passes on the call of a voter that cannot reach the leader. That cannot circle, since a voter that has ceased
// to lead can name only the leader of a later term.
func (c leaderCall[Request, Reply]) handle(g *Group, server *peer.Server) {
	c.method().Handle(server, func(ctx context.Context, _ peer.Identity, request Request) (Reply, error) {
		if s := g.standing(); s.Leader != "" && s.Leader != g.name && s.towardsLeader() == s.Leader {
			reply, err := c.method().Call(ctx, g.opts.Credentials, g.links.address(s.Leader), request)
			if _, answered := errors.AsType[*peer.RemoteError](err); err != nil && !answered {
				err = errNotLeader // the caller tries again
			}
			return reply, err
		}
		return c.answer(g, ctx, request)
	})
}

// ask waits out an election.
func (c leaderCall[Request, Reply]) ask(ctx context.Context, g *Group, request Request) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for {
		switch leader := g.standing().towardsLeader(); leader {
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
