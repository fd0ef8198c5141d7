package primary

import (
	"context"
	"errors"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A voter whose own link to the leader has failed has its question passed on by the other voters.

// repeatable is a question for the leader of Term or of a later one.
type repeatable struct {
	Term uint64
	Body []byte
}

var (
	repeatableCall = leaderCall[repeatable, []byte]{"relaychain.leader.question.1", (*Group).answerRepeatable}
	passOnMethod   = peer.Method[repeatable, []byte]{
		Name: "relaychain.passon.1", Servers: peer.Voters, Callers: peer.Voters,
	}
)

func (g *Group) handleRepeatables(server *peer.Server) {
	repeatableCall.handle(g, server)
	passOnMethod.Handle(server, func(ctx context.Context, _ peer.Identity, q repeatable) ([]byte, error) {
		return repeatableCall.ask(ctx, g, q)
	})
}

func (g *Group) answerRepeatable(ctx context.Context, q repeatable) ([]byte, error) {
	answerer := g.answerer.Load()
	if s := g.standing(); s.Leader != g.name || s.Term < q.Term || answerer == nil {
		return nil, errNotLeader
	}
	body, release := (*answerer)(ctx, repo.Question{Body: q.Body}, nil)
	if release != nil {
		release()
	}
	return body, nil
}

// ReachLeader implements repo.Sequencer. It tries all ways at once, and takes the first answer.
func (g sequencer) ReachLeader(ctx context.Context, term uint64, question []byte) (_ []byte, failures error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	type result struct {
		body []byte
		err  error
	}
	q, others := repeatable{term, question}, g.standing().others()
	results := make(chan result, 1+len(others))
	go func() {
		body, err := repeatableCall.ask(ctx, g.Group, q)
		results <- result{body, err}
	}()
	for _, other := range others {
		go func() {
			body, err := passOnMethod.Call(ctx, g.opts.Credentials, g.links.address(other), q)
			results <- result{body, err}
		}()
	}
	for range cap(results) {
		r := <-results
		if r.err == nil {
			return r.body, nil
		}
		failures = errors.Join(failures, r.err)
	}
	return nil, failures
}
