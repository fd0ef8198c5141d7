package vcs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/ledger"
)

// A writer on another voter can win a branch only while no commit from this one is under way. So after a streak of
// commits, a queue stands still for as long as pauseCommits of them took. Streaks are short while such a writer is known.
const (
	longStreak   = 48
	shortStreak  = 8
	pauseCommits = 3
	maxPause     = 50 * time.Millisecond
)

// queues lets the writers of a branch on this node take turns, first come first served, so that each builds its commit
// once. They are only for speed and fairness: the log's compare-and-swap is what keeps a branch right.
type queues struct {
	mu     sync.Mutex
	active map[ledger.Ref]*queue
}

type queue struct {
	ref     ledger.Ref
	members int // guarded by queues.mu
	turn    chan struct{}

	// The rest belongs to whoever has the turn. latest is the branch as the last commit left it, at position.
	latest      ledger.State
	position    ledger.Position
	streak      int
	streakBegan time.Time
	// contested means that another voter has moved the branch since the last pause.
	contested bool
}

func (qs *queues) join(ref ledger.Ref) *queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.active[ref]
	if q == nil {
		if qs.active == nil {
			qs.active = make(map[ledger.Ref]*queue)
		}
		q = &queue{ref: ref, turn: make(chan struct{}, 1), streakBegan: time.Now()}
		qs.active[ref] = q
	}
	q.members++
	return q
}

func (qs *queues) leave(q *queue) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if q.members--; q.members == 0 {
		delete(qs.active, q.ref)
	}
}

// takeTurn waits until the transaction has its turn on ref, besides those it had. Turns are taken in the order of
// their refs, so no two transactions wait for each other.
func (t *Tx) takeTurn(ctx context.Context, ref ledger.Ref) (*queue, error) {
	refs := []ledger.Ref{ref}
	for _, q := range t.turns {
		if q.ref == ref {
			return q, nil
		}
		refs = append(refs, q.ref)
	}
	t.leaveQueues()
	slices.SortFunc(refs, ledger.Ref.Compare)
	for _, ref := range refs {
		q := t.repo.queues.join(ref)
		select {
		case q.turn <- struct{}{}:
			t.turns = append(t.turns, q)
			q.yield()
		case <-ctx.Done():
			t.repo.queues.leave(q)
			return nil, ctx.Err()
		}
	}
	return t.turns[slices.Index(refs, ref)], nil
}

func (q *queue) yield() {
	if q.streak >= longStreak || q.contested && q.streak >= shortStreak {
		time.Sleep(min(time.Since(q.streakBegan)*pauseCommits/time.Duration(q.streak), maxPause))
		q.streak, q.streakBegan, q.contested = 0, time.Now(), false
	}
	q.streak++
}

func (t *Tx) leaveQueues() {
	for _, q := range t.turns {
		<-q.turn
		t.repo.queues.leave(q)
	}
	t.turns = nil
}
