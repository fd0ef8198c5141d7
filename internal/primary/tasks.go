package primary

import (
	"context"
	"sync"
)

// tasks are the goroutines of a voter. None starts before started is closed, or once life has ended.
type tasks struct {
	life    context.Context
	end     context.CancelCauseFunc
	started chan struct{}

	// mu keeps a task from starting once wait has begun to wait. No other lock is taken under it.
	mu      sync.Mutex
	running sync.WaitGroup
}

func newTasks() *tasks {
	t := &tasks{started: make(chan struct{})}
	t.life, t.end = context.WithCancelCause(context.Background())
	return t
}

// spawn starts a task, and reports whether the voter is running.
func (t *tasks) spawn(task func(context.Context)) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-t.started:
	default:
		return false
	}
	if t.life.Err() != nil {
		return false
	}
	t.running.Go(func() { task(t.life) })
	return true
}

// wait returns once life has ended, and so have all tasks.
func (t *tasks) wait() {
	<-t.life.Done()
	t.spawn(nil) // it starts nothing now, but waits for a call that began earlier
	t.running.Wait()
}

// handleEach returns a task that handles the items of a queue, one at a time.
func handleEach[T any](queue <-chan T, handle func(context.Context, T)) func(context.Context) {
	return func(ctx context.Context) {
		for {
			select {
			case item := <-queue:
				handle(ctx, item)
			case <-ctx.Done():
				return
			}
		}
	}
}
