package primary

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

const (
	// rollPatience is how long a roll call waits for answers. The voter that asked waits for longer.
	rollPatience = readPatience - time.Second
	// maxRollCalls keeps routes small.
	maxRollCalls = 64
)

var errTooManyRollCalls = errors.New("too many read locks are being checked")

// rollCall is in the routes for as long as its caller waits.
type rollCall struct {
	repo.RollCall
	// clearSince has the answers, by node.
	clearSince map[string]time.Time
	answered   chan struct{}
}

// CallRoll implements repo.RollCaller. It fails as soon as the lead changes.
func (g *Group) CallRoll(ctx context.Context, order repo.RollOrder) (repo.Roll, error) {
	return g.calls.roll.askOneLeader(ctx, order)
}

// AnswerRoll hands the leader a node's answer.
func (g *Group) AnswerRoll(ctx context.Context, answer repo.RollAnswer) (counted bool, _ error) {
	return g.calls.rollAnswer.askOneLeader(ctx, answer)
}

func (l *leadership) callRoll(ctx context.Context, order repo.RollOrder) (roll repo.Roll, err error) {
	began, giveUp := time.Now().Add(-order.Age), time.Now().Add(rollPatience)
	if err := l.seat.checkCurrent(ctx); err != nil {
		return roll, err
	}
	call := &rollCall{order.RollCall, map[string]time.Time{}, make(chan struct{}, 1)}
	deposed := l.leading(func(t *term) {
		if len(t.rollCalls) == maxRollCalls {
			err = errTooManyRollCalls
		} else {
			t.rollCalls[call.ID] = call
		}
	})
	if err = cmp.Or(deposed, err); err != nil {
		return roll, err
	}
	defer func() { _ = l.leading(func(t *term) { delete(t.rollCalls, call.ID) }) }() // the next bulletin says so
	l.sendBulletin()
	for {
		var waits bool
		if err := l.leading(func(t *term) { roll, waits = t.countRoll(call, time.Since(began)) }); err != nil {
			return roll, err
		} else if !waits || time.Now().After(giveUp) {
			return roll, nil
		}
		if parallel.AwaitFor(ctx, call.answered, tidyInterval); ctx.Err() != nil {
			return roll, ctx.Err()
		}
	}
}

// countRoll also reports whether more answers are due. None is from a voter that has fallen silent.
func (t *term) countRoll(call *rollCall, age time.Duration) (roll repo.Roll, waits bool) {
	roll.Worst.ClearFor = repo.AlwaysClear
	for name, since := range call.clearSince {
		if clearFor := time.Since(since); clearFor < roll.Worst.ClearFor {
			roll.Worst = repo.RollAnswer{Node: name, ClearFor: clearFor}
		}
	}
	hasAnswered := func(name string) bool { return !call.clearSince[name].IsZero() }
	roll.Absent = slices.DeleteFunc(t.tracker.ServingSince(t.roster, t.now-age, t.now), func(name string) bool {
		_, isVoter := t.Find(name)
		return isVoter || hasAnswered(name)
	})
	for _, voter := range t.Members {
		if !hasAnswered(voter.Name) {
			roll.LacksVoter = true
			waits = waits || voter.Name == t.name || time.Since(cmp.Or(t.voters[voter.Name].at, t.began)) < protocol.Silence
		}
	}
	return roll, waits || len(roll.Absent) > 0
}

func (l *leadership) takeRollAnswer(_ context.Context, answer repo.RollAnswer) (counted bool, _ error) {
	err := l.leading(func(t *term) {
		if call := t.rollCalls[answer.Call]; call != nil && len(call.clearSince) < 2*roster.MaxMembers {
			call.clearSince[answer.Node] = time.Now().Add(-answer.ClearFor)
			counted = true
			parallel.Wake(call.answered)
		}
	})
	return counted, err
}

func (t *term) listRollCalls() (calls []repo.RollCall) {
	for _, id := range slices.Sorted(maps.Keys(t.rollCalls)) {
		calls = append(calls, t.rollCalls[id].RollCall)
	}
	return calls
}
