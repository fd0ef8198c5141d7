package primary

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// trouble names a part of the voter that can fail and recover.
type trouble string

const (
	troubleClock      trouble = "clock"
	troubleLog        trouble = "log"
	troubleTidy       trouble = "tidy"
	troubleApply      trouble = "apply"
	troubleRoom       trouble = "room"
	troubleHistory    trouble = "history"
	troubleOldCommits trouble = "old commits"
	troubleFiles      trouble = "files"
	troubleDamagedLog trouble = "damaged log"
)

// troubles has the parts that are failing now. No other lock is taken under its own.
type troubles struct {
	mu      sync.Mutex
	byPart  map[trouble]failure
	logging rate.Sometimes
}

type failure struct {
	status.Problem
	cause error
}

// set ends a trouble if err is nil.
func (ts *troubles) set(part trouble, kind status.ProblemKind, err error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if err == nil {
		delete(ts.byPart, part)
	} else {
		ts.byPart[part] = failure{status.Problem{Kind: kind, Detail: err.Error()}, err}
	}
}

func (ts *troubles) of(part trouble) (_ status.Problem, found bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	problem, found := ts.byPart[part]
	return problem.Problem, found
}

func (ts *troubles) list() (problems []status.Problem) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, part := range slices.Sorted(maps.Keys(ts.byPart)) {
		problems = append(problems, ts.byPart[part].Problem)
	}
	return problems
}

// damage is that of the store as a whole, or that of a chunk which holds the voter up and which no repair has mended yet.
func (v *seat) damage() error {
	if damage := v.store.Stats().Damage; damage != nil {
		return damage
	}
	v.troubles.mu.Lock()
	defer v.troubles.mu.Unlock()
	for _, failing := range v.troubles.byPart {
		if errors.Is(failing.cause, store.ErrCorrupt) {
			return failing.cause
		}
	}
	return nil
}

// failed records how an attempt went, and reports whether it must be repeated. That goes for damage too, since each try is
// another repair. Package room says when to give up and copy afresh.
func (v *seat) failed(part trouble, kind status.ProblemKind, err error) bool {
	if errors.Is(err, store.ErrCorrupt) && v.standing().isOnlyVoter() {
		err = fmt.Errorf("%w; start a relay that has the chunk, or else promote a follower or this node", err)
	}
	v.troubles.set(part, kind, err)
	if err != nil {
		v.complain("the voter is held up, and will keep trying", err)
	}
	return err != nil
}

// retryOnDisk repeats a write until it succeeds, and reports whether that came before ctx ended.
func (v *seat) retryOnDisk(ctx context.Context, part trouble, write func() error) bool {
	for v.failed(part, status.Disk, write()) {
		if !parallel.Sleep(ctx, retryInterval) {
			return false
		}
	}
	return true
}

func (v *seat) complain(message string, err error) {
	if v.life.Err() == nil {
		v.troubles.logging.Do(func() { v.opts.Logger.Warn(message, "error", err) })
	}
}
