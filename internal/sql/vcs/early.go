package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// ErrBehind finishes a transaction whose early view may have lacked a confirmed change. It has written nothing.
var ErrBehind = fmt.Errorf("%w: the transaction may have missed a change that was confirmed just before it began", repo.ErrStale)

// ReadEarly fixes the position of a transaction that has none, without waiting to hear that it is the latest. It
// reports false if the node cannot do that now. No write lands unless the view was the latest, and until one has, or
// ConfirmEarly has passed, the caller shows the client no data. After ErrBehind it may use ForgetEarly and start again.
func (t *Tx) ReadEarly(ctx context.Context, scope repo.EarlyScope) bool {
	need := t.owner.Need()
	if t.view != nil || t.repo.sequencer == nil || need.MaxStaleness != 0 || t.repo.doubts.open(t.owner.Doubt()) {
		return false
	}
	if need.Latest && scope == repo.ForTransaction {
		return false
	}
	view := t.repo.sequencer.Early(ctx, scope)
	if view == nil {
		return false
	}
	rights, err := t.owner.Rights()
	if err != nil || view.Head().Position < need.MinPosition || need.Check(view.Head()) != nil {
		view.Release()
		return false
	}
	t.view, t.rights, t.need = view, rights, need
	return true
}

// ForgetEarly drops all that the transaction has read and edited. Its AUTO_INCREMENT values go too, since they were drawn
// without the keys that the view lacked.
func (t *Tx) ForgetEarly() {
	t.forgetRun()
	t.spare, t.finished = nil, false
}

// ConfirmEarly fails, and finishes the transaction, if its view is an early one that may lack confirmed changes. If
// ctx ends first, the view only stays unconfirmed.
func (t *Tx) ConfirmEarly(ctx context.Context) error {
	early, isEarly := t.view.(repo.EarlyView)
	if !isEarly {
		return nil
	}
	latest, err := early.Confirm(ctx)
	if latest {
		return nil
	}
	if err != nil && errors.Is(err, ctx.Err()) {
		return err
	}
	t.finished = true
	return cmp.Or(err, ErrBehind)
}

// IsUnconfirmed reports whether the transaction's view is an early one that its commit can still confirm.
func (t *Tx) IsUnconfirmed() bool { return t.premise() != reflog.Premise{} }

func (t *Tx) premise() reflog.Premise {
	if early, isEarly := t.view.(repo.EarlyView); isEarly {
		return early.Premise()
	}
	return reflog.Premise{}
}

// onPremise runs a write that is fenced so. Either its landing confirms an early view, or that is confirmed first.
func (t *Tx) onPremise(ctx context.Context, fencing *reflog.Fencing, write func() error) error {
	if fencing.Premise = t.premise(); fencing.Premise != (reflog.Premise{}) {
		if err := write(); !errors.Is(err, reflog.ErrFalsePremise) {
			return t.confirmUnlessMoved(ctx, err == nil, err)
		}
	}
	if err := t.ConfirmEarly(ctx); err != nil {
		return err
	}
	fencing.Premise = reflog.Premise{}
	return write()
}

// confirmUnlessMoved passes on the end of a commit. One that is refused or changes nothing tells of the data, and so needs a
// confirmed view. So does a clash, since the next try is held to the branch's incarnation in this view.
func (t *Tx) confirmUnlessMoved(ctx context.Context, moved bool, err error) error {
	if moved || errors.Is(err, repo.ErrUnknownOutcome) {
		return err
	}
	return cmp.Or(t.ConfirmEarly(ctx), err)
}
