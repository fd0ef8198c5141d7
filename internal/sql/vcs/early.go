package vcs

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/repo"
)

var errBehind = fmt.Errorf("%w: a change was confirmed just before the statement began", repo.ErrStale)

// ReadEarly fixes the position of a transaction that has none, without waiting to hear that it is the latest. It
// returns nil if the node cannot do that now. Nothing is submitted until the view is confirmed, and the caller must
// likewise tell the client nothing. If the view was behind, the caller uses ForgetEarly and starts again.
func (t *Tx) ReadEarly() repo.EarlyView {
	need := t.owner.Need()
	if t.view != nil || t.repo.sequencer == nil || need.MaxStaleness != 0 || t.repo.doubts.open(t.owner.Doubt()) {
		return nil
	}
	view := t.repo.sequencer.Early()
	if view == nil {
		return nil
	}
	rights, err := t.owner.Rights()
	if err != nil || view.Head().Position < need.MinPosition || need.Check(view.Head()) != nil {
		view.Release()
		return nil
	}
	t.view, t.rights = view, rights
	return view
}

// ForgetEarly drops all that the transaction has read and edited.
func (t *Tx) ForgetEarly() {
	t.forget()
	t.finished = false
}

// confirmEarly fails if the transaction's view is an early one that may lack confirmed changes.
func (t *Tx) confirmEarly(ctx context.Context) error {
	early, isEarly := t.view.(repo.EarlyView)
	if !isEarly {
		return nil
	}
	latest, err := early.Confirm(ctx)
	if err == nil && !latest {
		return errBehind
	}
	return err
}
