package mirror

import (
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// The leader marks a mirror as stale once it has been paused, has failed again and again, or has waited for its source
// in vain, for longer than the bound. Every node then refuses its refs. A mirror that is busy copying is not stale, nor
// is one that waits for its own cluster. Time is counted in the leader's own ticks, so a leader that was frozen or
// starved does not blame the source.

// contact is how one job's source has answered lately. It is safe for concurrent use.
type contact struct {
	mu sync.Mutex
	// awaited counts the requests that are out, and silence is for how long some have been since the last answer.
	awaited int
	silence time.Duration
	// failing lasts from a round that failed until one gets further. failingFor is its age, and failedAfter was that at the
	// last failure: a long copy that follows a failure is no second one.
	failing                 bool
	failingFor, failedAfter time.Duration
}

func (c *contact) change(edit func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit()
}

// await counts a request until its outcome is given to the result.
func (c *contact) await() (done func(*error)) {
	c.change(func() { c.awaited++ })
	return func(err *error) {
		c.change(func() { c.awaited-- })
		if *err == nil {
			c.heard()
		}
	}
}

func (c *contact) heard() { c.change(func() { c.silence = 0 }) }

func (c *contact) isFailing() (failing bool) {
	c.change(func() { failing = c.failing })
	return failing
}

// ended takes the outcome of a round.
func (c *contact) ended(err error) {
	c.change(func() {
		switch {
		case err == nil:
			c.silence, c.failing, c.failingFor, c.failedAfter = 0, false, 0, 0
		case !isOwnFault(err):
			c.failing, c.failedAfter = true, c.failingFor
		}
	})
}

// isOwnFault reports whether a round failed for the state of this cluster, which has rules of its own for reads.
func isOwnFault(err error) bool {
	return slices.ContainsFunc([]error{repo.ErrStale, repo.ErrUnavailable, repo.ErrUnknownOutcome, syscall.ENOSPC},
		func(own error) bool { return errors.Is(err, own) })
}

// tick lets some time pass, and returns for how long the source has been of no use.
func (c *contact) tick(passed time.Duration) (lost time.Duration) {
	c.change(func() {
		if c.awaited > 0 {
			c.silence += passed
		}
		if c.failing {
			c.failingFor += passed
		}
		lost = max(c.silence, c.failedAfter)
	})
	return lost
}

// heardReader takes every part of a download as an answer, however slow the link.
type heardReader struct {
	io.Reader
	heard func()
}

func (r heardReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.heard()
	}
	return n, err
}
