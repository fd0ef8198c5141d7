package primary

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// leaderCall is a question that any voter may be asked and only the leader can answer.
type leaderCall[Request, Reply any] struct {
	*surroundings
	seat   *seat
	links  *links
	method peer.Method[Request, Reply]
	answer func(context.Context, Request) (Reply, error)
}

// leaderCalls has all of them.
type leaderCalls struct {
	join       leaderCall[protocol.Join, uint64]
	cluster    leaderCall[struct{}, status.Cluster]
	prefetched leaderCall[prefetchWait, prefetchCount]
	lock       leaderCall[repo.LockNote, repo.LockNews]
	roll       leaderCall[repo.RollOrder, repo.Roll]
	rollAnswer leaderCall[repo.RollAnswer, bool]
	vouch      leaderCall[struct{}, struct{}]
}

// serveCall has server answer a question for the other voters.
func serveCall[Request, Reply any](
	g *Group, server *peer.Server, name string, answer func(context.Context, Request) (Reply, error),
) leaderCall[Request, Reply] {
	method := peer.Method[Request, Reply]{
		Name: name, Servers: peer.Voters, Callers: peer.Voters,
		Refusals: append([]error{errNotLeader}, protocol.JoinRefusals...),
	}
	method.Handle(server, func(ctx context.Context, _ peer.Identity, request Request) (Reply, error) {
		return answer(ctx, request)
	})
	return leaderCall[Request, Reply]{g.surroundings, g.seat, g.links, method, answer}
}

// ask waits out an election.
func (c leaderCall[Request, Reply]) ask(ctx context.Context, request Request) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for {
		switch leader := c.seat.standing().Leader; leader {
		case "":
			err = fmt.Errorf("%s knows of no leader", c.name)
		case c.name:
			if reply, err = c.answer(ctx, request); !errors.Is(err, errNotLeader) {
				return reply, err
			}
		default:
			reply, err = c.method.Call(ctx, c.opts.Credentials, c.links.address(leader), request)
			_, answered := errors.AsType[*peer.RemoteError](err)
			if err == nil || answered && !errors.Is(err, errNotLeader) {
				return reply, err
			}
		}
		if !parallel.Sleep(ctx, redialInterval) || c.life.Err() != nil {
			return reply, err
		}
	}
}
