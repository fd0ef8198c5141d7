package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// rollRetry is the pause before an answer that did not reach the leader is sent again.
const rollRetry = 100 * time.Millisecond

// answerRollCalls answers each call in the route, until that succeeds or the call is gone.
func (i *instance) answerRollCalls(ctx context.Context) {
	var answers sync.WaitGroup
	defer answers.Wait()
	open := map[string]context.CancelFunc{}
	for {
		route, changed := i.Route()
		for id, end := range open {
			if !slices.ContainsFunc(route.RollCalls, func(call repo.RollCall) bool { return call.ID == id }) {
				end()
				delete(open, id)
			}
		}
		for _, call := range route.RollCalls {
			if open[call.ID] == nil {
				ctx, end := context.WithCancel(ctx)
				open[call.ID] = end
				answers.Go(func() { i.answerRollCall(ctx, call) })
			}
		}
		if parallel.Await(ctx, changed) != nil {
			return
		}
	}
}

func (i *instance) answerRollCall(ctx context.Context, call repo.RollCall) {
	for {
		made := time.Now()
		counted, err := i.AnswerRoll(ctx, repo.RollAnswer{Call: call.ID, Node: i.config.Load().Name, ClearFor: i.readers.Answer(call)})
		if err == nil && counted {
			i.readers.Counted(call, made)
		}
		if err == nil || !parallel.Sleep(ctx, rollRetry) {
			return
		}
	}
}
