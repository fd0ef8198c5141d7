package vcs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A write that another has overtaken tries again with turns, and then seldom loses. If it goes on losing, as it does when it
// cannot keep them, it gives up, since each try keeps the other writers waiting in vain.

const (
	// A transaction gives up after fewLosses once its lost tries have had turns for maxWasted, and else after maxLosses.
	fewLosses = 4
	maxWasted = 4 * time.Second
	maxLosses = 1000
)

// losses are the tries of one transaction, and of all runs of its statement, that have been overtaken.
type losses struct {
	count  int
	wasted time.Duration
	// heldSince is when the present try first had turns, or zero.
	heldSince time.Time
	// lags says that a voter has given it no turn, since its node is too far behind to use one.
	lags bool
	// shippedSlowly says that it has lost its turns by that once.
	shippedSlowly bool
}

// note counts the present try, and fails if no other may follow.
func (l *losses) note() error {
	if l.count++; !l.heldSince.IsZero() {
		l.wasted, l.heldSince = l.wasted+time.Since(l.heldSince), time.Time{}
	}
	switch {
	case l.lags:
		return fmt.Errorf("%w: it lags too far to take its turn on a busy branch", repo.ErrStale)
	case l.count >= maxLosses || l.count > fewLosses && l.wasted >= maxWasted:
		return &table.ClashError{Clashes: []string{"other writers came first again and again, and could not be kept waiting"}}
	}
	return nil
}

// tryAgain ends a try that has been overtaken. It lists the refs whose turns the next is to have.
type tryAgain []reflog.Ref

func (tryAgain) Error() string { return "the write must be tried again" }

// persist calls try until that ends otherwise than with a tryAgain.
func (t *Tx) persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		refs, again := errors.AsType[tryAgain](err)
		if !again {
			return err
		}
		if err := t.holdAfterLoss(ctx, refs...); err != nil {
			return err
		}
	}
}

// holdAfterLoss comes before each further try or run, and takes the turns of any refs.
func (t *Tx) holdAfterLoss(ctx context.Context, refs ...reflog.Ref) error {
	if err := ctx.Err(); err != nil {
		return err
	} else if err := t.losses.note(); err != nil || len(refs) == 0 {
		return err
	}
	_, err := t.holdTurn(ctx, refs[0], refs[1:]...)
	return err
}
