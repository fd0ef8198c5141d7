package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A node has more log than the cluster keeps until it next collects, and less after a snapshot until it has filled
// that in. Neither may decide whether a commit exists, or two nodes would disagree.

var errBeforeLog = fmt.Errorf("%w: the transaction began before it had filled in its log; try again", repo.ErrStale)

// WantsNewView reports whether a new transaction could answer what has failed with err.
func WantsNewView(err error) bool {
	return errors.Is(err, ErrBeforeTime) || errors.Is(err, errBeforeLog)
}

// floor stays as it was first seen, so that no commit goes while the transaction reads it.
func (t *Tx) floor() reflog.Position {
	if t.firstFloor == nil {
		t.firstFloor = new(min(t.repo.node.Floor(), t.view.Head().Position))
	}
	return *t.firstFloor
}

// keptLog is the position after which the view has the log that the cluster keeps.
func (t *Tx) keptLog() reflog.Position {
	if repo.Unbroken(t.view) <= t.floor() {
		return t.floor()
	}
	return t.view.OldestEvent()
}

// unlessFilling returns an answer that rests on what the view's log lacks, unless the node can get more of the log.
func (t *Tx) unlessFilling(ctx context.Context, answer error) error {
	return cmp.Or(t.CheckLog(ctx, 0), answer)
}

// CheckLog fails with repo.ErrStale if the view, which must be open, lacks log after a position that the node has yet
// to fill in. It first waits for that, so that a new transaction has it.
func (t *Tx) CheckLog(ctx context.Context, after reflog.Position) error {
	has, after := repo.Unbroken(t.view), max(after, t.repo.node.Floor())
	if has <= after {
		return nil
	}
	filled, err := t.repo.node.Read(ctx, repo.Need{MaxStaleness: t.need.MaxStaleness, Log: true, LogAfter: after})
	if err != nil {
		return err
	}
	defer filled.Release()
	if repo.Unbroken(filled) < has {
		return errBeforeLog
	}
	return nil
}
