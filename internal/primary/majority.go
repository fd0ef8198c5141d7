package primary

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// stragglerPatience is how long a voter that no write waits for has to take a shipment.
const stragglerPatience = 10 * time.Second

// askedVoters are the other members while they take chunks from this one. Each is asked again until it has them: a copy
// takes long enough for two voters to have a mishap each, though a majority was there all along.
type askedVoters struct {
	seat *seat
	// asking counts those that are still being asked. stopAsking lets each finish its try, and dismiss ends their connections.
	asking              sync.WaitGroup
	stopAsking, dismiss context.CancelFunc

	mu       sync.Mutex
	byName   map[string]askedVoter
	answered parallel.Signal
}

type askedVoter struct {
	// tries counts those that have ended.
	tries int
	has   bool
	// failure is set only between tries, so it says that the voter cannot take the chunks at this moment.
	failure error
}

func (sp *supply) askVoters(ask func(ctx context.Context, name string) error) *askedVoters {
	ctx, dismiss := context.WithCancel(sp.life)
	again, stopAsking := context.WithCancel(ctx)
	a := &askedVoters{seat: sp.seat, dismiss: dismiss, stopAsking: stopAsking, byName: map[string]askedVoter{}}
	for _, name := range sp.seat.standing().others() {
		a.note(name, askedVoter{})
		a.asking.Go(func() { a.keepAsking(again, name, func() error { return ask(ctx, name) }) })
	}
	return a
}

func (a *askedVoters) keepAsking(ctx context.Context, name string, ask func() error) {
	for tries := 1; ; tries++ {
		began, err := time.Now(), ask()
		if err == nil {
			a.note(name, askedVoter{tries: tries, has: true})
			return
		}
		took := time.Since(began)
		failed, pause := askedVoter{tries: tries, failure: fmt.Errorf("%s: %w", name, err)}, retryInterval
		if _, refused := errors.AsType[*peer.RemoteError](err); refused { // it may have thrown its download away
			pause = max(pause, took)
		} else if errors.Is(err, errBrokeOff) { // only a new dial can show that the voter is out of reach
			failed.failure = nil
		}
		a.note(name, failed)
		if !parallel.Sleep(ctx, pause) {
			return
		}
		a.note(name, askedVoter{tries: tries})
	}
}

func (a *askedVoters) note(name string, state askedVoter) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.byName[name] = state
	a.answered.Raise()
}

// dismissWhenDone lets the voters beyond the majority finish. A distant one takes many shipments at once, but would pull
// their commits one after another as it applies them, and so fall behind without end.
func (a *askedVoters) dismissWhenDone() {
	a.stopAsking()
	deadline := time.AfterFunc(stragglerPatience, a.dismiss)
	go func() {
		a.asking.Wait()
		deadline.Stop()
		a.dismiss()
	}()
}

// awaitMajority returns when a majority of the voters have the chunks, and the leader has them or has failed to.
// This only keeps the Raft log moving: each voter checks again before it acknowledges the entry.
func (a *askedVoters) awaitMajority(ctx context.Context, patience time.Duration) error {
	a.seat.spawn(func(life context.Context) { // the others may be a majority without this disk
		err := a.seat.store.SyncAdmitted(life)
		a.note(a.seat.name, askedVoter{tries: 1, has: err == nil, failure: err})
	})
	deadline := time.After(patience)
	for {
		answered, changed := a.answered.Next(), a.seat.changed.Next()
		if decided, err := a.verdict(a.seat.standing()); decided {
			return err
		}
		select {
		case <-answered:
		case <-changed:
		case <-deadline:
			return errors.New("no majority of the voters copied the commit in time")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (a *askedVoters) verdict(s standing) (decided bool, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	voters := s.Voters()
	var have int
	var failures []error
	for _, name := range voters {
		if voter := a.byName[name]; voter.has {
			have++
		} else if voter.failure != nil {
			failures = append(failures, voter.failure)
		}
	}
	if len(voters)-len(failures) <= len(voters)/2 {
		return true, errors.Join(errors.New("no majority of the voters could copy the commit"), errors.Join(failures...))
	}
	leader, asked := a.byName[s.Leader]
	return have > len(voters)/2 && (leader.tries > 0 || !asked), nil
}
