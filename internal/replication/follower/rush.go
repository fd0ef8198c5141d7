package follower

import (
	"context"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// A record that is there within rushGap of the end of the one before was already waiting.
	rushGap = 40 * time.Microsecond
	// rushLength bounds the records that are rehearsed ahead.
	rushLength = 16
)

// rush takes over a link's short records while they come faster than one core applies them. The link then reads on, other cores
// rehearse their bundles, and one goroutine applies them in order. At any other time the link applies them itself, which
// spares the wake-ups. Only the link's goroutine calls receive and drain.
type rush struct {
	f *Follower
	// hangUp ends the link's read after a failure.
	hangUp func()
	// waited is how long the link waited for its last message.
	waited  time.Duration
	queue   chan rushed
	running sync.WaitGroup

	mu sync.Mutex
	// unapplied counts the records that were taken. The goroutine runs while there are any.
	unapplied int
	failure   error
}

func newRush(f *Follower, hangUp func()) *rush {
	return &rush{f: f, hangUp: hangUp, queue: make(chan rushed, rushLength)}
}

type rushed struct {
	arrival
	rehearse func() bundle.Rehearsal
}

// receive is Follower.receive, which may return before the record is applied.
func (r *rush) receive(ctx context.Context, next arrival) error {
	if r.take(ctx, next) {
		return nil
	} else if err := r.drain(); err != nil {
		return err
	}
	return r.f.receive(ctx, next)
}

func (r *rush) take(ctx context.Context, next arrival) bool {
	if len(next.Entry.Changes) != 1 || !bundle.IsShort(next.Bundle) || next.Entry.Position <= r.f.store.Head().Position {
		return false
	}
	r.mu.Lock()
	takes := r.failure == nil && (r.unapplied > 0 || r.waited < rushGap)
	if takes {
		if r.unapplied++; r.unapplied == 1 {
			r.running.Go(func() { r.applyAll(ctx) })
		}
	}
	r.mu.Unlock()
	if takes {
		rehearse := sync.OnceValue(func() bundle.Rehearsal { return r.f.rehearse(ctx, next) })
		r.running.Go(func() { rehearse() })
		r.queue <- rushed{next, rehearse}
	}
	return takes
}

func (f *Follower) rehearse(ctx context.Context, next arrival) bundle.Rehearsal {
	view, change := f.store.View(), next.Entry.Changes[0]
	defer view.Release()
	return bundle.Rehearse(ctx, f.opts.Format, view, next.Bundle, change.Ref, change.Old)
}

// applyRehearsed reports whether it has applied a record. If not, it has changed nothing.
func (f *Follower) applyRehearsed(ctx context.Context, next arrival) bool {
	view := f.store.View()
	defer view.Release()
	contents, ok := next.rehearsal.Finish(ctx, view)
	if !ok || f.store.HasGap() || !f.store.Keeps().Touches(next.Entry.Changes) || f.store.ClaimRoom(contents.Chunks) != nil {
		return false
	}
	return f.store.Apply(ctx, store.Batch{Record: next.Record, Chunks: contents.Chunks, Edits: contents.Edits}) == nil
}

// applyAll drops the records after one that fails.
func (r *rush) applyAll(ctx context.Context) {
	var err error
	for more := true; more; {
		if next := <-r.queue; err == nil {
			next.rehearsal = next.rehearse()
			err = r.f.receive(ctx, next.arrival)
		}
		r.mu.Lock()
		r.unapplied--
		r.failure, more = err, r.unapplied > 0
		r.mu.Unlock()
	}
	if err != nil {
		r.hangUp()
	}
}

// drain waits for all that was taken, and returns the error with which the link should end, if any.
func (r *rush) drain() error {
	r.running.Wait()
	return r.failure
}
