package vcs

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A node has more log than the cluster keeps until it next collects, and less after a snapshot until it has filled
// that in. Neither may decide whether a commit exists, or two nodes would disagree.

var errBeforeLog = fmt.Errorf("%w: the transaction began before it had filled in its log", repo.ErrStale)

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
	has, floor := repo.Unbroken(t.view), t.repo.node.Floor()
	if has <= floor {
		return answer
	}
	filled, err := t.repo.node.Read(ctx, repo.Need{MaxStaleness: t.need.MaxStaleness, Log: true, LogAfter: floor})
	if err != nil {
		return err
	}
	defer filled.Release()
	if repo.Unbroken(filled) < has {
		return errBeforeLog
	}
	return answer
}
