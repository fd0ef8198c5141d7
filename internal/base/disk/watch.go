package disk

import (
	"errors"
	"sync"
	"time"
)

// A disk that hangs gives no error, and nothing interrupts a call to it. See journal/a-disk-that-hangs.md.

const (
	stuckAfter = 2 * time.Second
	// HangsAfter is far longer than a busy disk takes for one call.
	HangsAfter = 5 * time.Second
	// mostPatience is what even the slowest disk gets.
	mostPatience = 10 * time.Second
	// slownessLasts is how long, at least, one slow call makes the disk count as slow. At most it is twice that.
	slownessLasts = time.Minute
)

// ErrHung ends work that has waited for the disk in vain.
var ErrHung = errors.New("the disk hangs: a write has not ended in " + mostPatience.String())

// Watch knows whether a node's disk hangs, from the writes and syncs that are under way. Asking takes no I/O. The zero value is ready.
type Watch struct {
	mu sync.Mutex
	// began has the starts of the calls that are under way, and zero in the places that are free.
	began []time.Time
	// periods has the present one first.
	periods [2]period
}

// period has what the slowest call took that ended within slownessLasts of a time.
type period struct {
	began   time.Time
	slowest time.Duration
}

// Call makes a call that writes to the disk.
func (w *Watch) Call(call func() error) error {
	defer w.end(w.begin())
	return call()
}

func (w *Watch) begin() (place int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for place < len(w.began) && !w.began[place].IsZero() {
		place++
	}
	if place == len(w.began) {
		w.began = append(w.began, time.Time{})
	}
	w.began[place] = time.Now()
	return place
}

func (w *Watch) end(place int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if took := time.Since(w.began[place]); took > stuckAfter/2 {
		if time.Since(w.periods[0].began) > slownessLasts {
			w.periods = [2]period{{began: time.Now()}, w.periods[0]}
		}
		w.periods[0].slowest = max(w.periods[0].slowest, took)
	}
	w.began[place] = time.Time{}
}

// slowness is called under mu.
func (w *Watch) slowness() (slowest time.Duration) {
	for _, p := range w.periods {
		if time.Since(p.began) < 2*slownessLasts {
			slowest = max(slowest, p.slowest)
		}
	}
	return slowest
}

// Longest is the age of the oldest call that is under way.
func (w *Watch) Longest() (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, began := range w.began {
		if !began.IsZero() {
			longest = max(longest, time.Since(began))
		}
	}
	return longest
}

// IsStuck says that nobody else should wait for this node's disk.
func (w *Watch) IsStuck() bool { return w.outlasts(stuckAfter) }

// Hangs says that the node should leave its work to others.
func (w *Watch) Hangs() bool { return w.outlasts(HangsAfter) }

// outlasts allows more to a disk that is known to be slow, since that can still finish its work.
func (w *Watch) outlasts(least time.Duration) bool {
	longest := w.Longest()
	if longest <= least {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return longest > min(2*w.slowness(), mostPatience)
}

// Check fails with ErrHung once a call has taken longer than any disk should.
func (w *Watch) Check() error {
	if w.Longest() > mostPatience {
		return ErrHung
	}
	return nil
}

// Await runs work for somebody who must not wait for ever. It fails as Check does, before or during the work. That then
// goes on by itself, so the caller must leave alone all that it uses.
func (w *Watch) Await(work func() error) error {
	if err := w.Check(); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- work() }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
			if err := w.Check(); err != nil {
				return err
			}
		}
	}
}

// Tidy runs work that only cleans up, and waits for it unless the disk hangs.
func (w *Watch) Tidy(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for !w.Hangs() {
		select {
		case <-done:
			return
		case <-time.After(time.Second):
		}
	}
}
