package vcs

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
)

// Each commit of a queue is made from the one before it. So while writers wait, one goroutine does their work in turn:
// it has that commit in its processor's cache, and no thread must wake between two turns.

type errands struct {
	mu      sync.Mutex
	waiting []*errand
	running bool
}

type errand struct {
	work func() error
	// The rest may be read once done is closed.
	done     chan struct{}
	err      error
	panicked error
}

// inTurn has work done in the queue's turn, and waits for it. If ctx ends first, the work is not begun.
func (q *queue) inTurn(ctx context.Context, work func() error) error {
	e := q.takeOrWait(work)
	if e == nil {
		defer q.pass()
		return work()
	}
	select {
	case <-e.done:
	case <-ctx.Done():
		if q.errands.withdraw(e) {
			return ctx.Err()
		}
		<-e.done
	}
	if e.panicked != nil {
		panic(e.panicked)
	}
	return e.err
}

// takeOrWait returns nil if nobody had the turn or was waiting for it. The caller then has it.
func (q *queue) takeOrWait(work func() error) *errand {
	es := &q.errands
	es.mu.Lock()
	defer es.mu.Unlock()
	if !es.running {
		select {
		case q.turn <- struct{}{}:
			return nil
		default:
			es.running = true
			go q.runErrands()
		}
	}
	e := &errand{work: work, done: make(chan struct{})}
	es.waiting = append(es.waiting, e)
	return e
}

// runErrands gives the turn up after each errand, so that a transaction which wants to hold it is not kept waiting.
func (q *queue) runErrands() {
	for more := true; more; q.pass() {
		q.turn <- struct{}{}
		e := q.errands.next()
		if more = e != nil; more {
			e.run()
		}
	}
}

// next returns nil if there is no errand left, and then the caller must run no more.
func (es *errands) next() (e *errand) {
	es.mu.Lock()
	defer es.mu.Unlock()
	if es.running = len(es.waiting) > 0; es.running {
		e = es.waiting[0]
		es.waiting = slices.Delete(es.waiting, 0, 1)
	}
	return e
}

// withdraw fails if the errand has begun.
func (es *errands) withdraw(e *errand) bool {
	es.mu.Lock()
	defer es.mu.Unlock()
	i := slices.Index(es.waiting, e)
	if i >= 0 {
		es.waiting = slices.Delete(es.waiting, i, i+1)
	}
	return i >= 0
}

// run hands a panic to the writer, whose statement it then fails.
func (e *errand) run() {
	defer close(e.done)
	defer func() {
		if cause := recover(); cause != nil {
			e.panicked = fmt.Errorf("%v\n\n%s", cause, debug.Stack())
		}
	}()
	e.err = e.work()
}
