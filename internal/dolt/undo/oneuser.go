package undo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// An undo of one user's changes runs while the others work. So it leaves out what it cannot do, and does the rest.

// Left is a ref that keeps a change of the user.
type Left struct {
	Ref    string `json:"ref"`
	Reason string `json:"reason"`
}

// leaveOut removes from spans the refs that must stay as they are, and lists them.
func (u *undoing) leaveOut(ctx context.Context, view repo.View, spans map[string]span) (left []Left, _ error) {
	leave := func(name, reason string) {
		delete(spans, name)
		left = append(left, Left{Ref: displayName(name), Reason: reason})
	}
	protections, err := access.ReadProtections(view, u.database)
	if err != nil {
		return nil, err
	}
	for name, s := range spans {
		if s.editor != "" {
			leave(name, s.editor+" has changed it since")
		} else if pattern := protections.Of(name); pattern != "" {
			stopped, err := u.stoppedByProtection(view, name, s)
			if err != nil {
				return nil, err
			} else if stopped {
				leave(name, fmt.Sprintf("it is protected by %q", pattern))
			}
		}
	}
	const choice = string(property.DefaultBranch)
	if s, chosen := spans[choice]; chosen {
		if stays, err := u.oldDefaultStays(ctx, view, spans, s.then); err != nil {
			return nil, err
		} else if !stays {
			leave(choice, "the earlier one is gone")
		}
	}
	current, err := defaultbranch.Find(ctx, view, u.database)
	_, chosen := spans[choice]
	if s, changed := spans[current.Name]; changed && !chosen && !s.then.Exists() {
		leave(current.Name, "it is the default branch")
	}
	slices.SortFunc(left, func(a, b Left) int { return strings.Compare(a.Ref, b.Ref) })
	return left, err
}

// stoppedByProtection reports whether a protected ref cannot go back. One that was deleted can, unless it hides a tag.
func (u *undoing) stoppedByProtection(view repo.View, name string, s span) (bool, error) {
	if s.now.Exists() {
		return true, nil
	}
	restore := reflog.Proposal{Database: u.database, Updates: []reflog.Update{{Name: name, Target: s.then.Target}}}
	err := defaultbranch.KeepTags(view, &restore)
	if errors.Is(err, access.ErrDenied) {
		return true, nil
	}
	return false, err
}

// oldDefaultStays reports whether the branch that an earlier choice of the default names will exist after the undo.
func (u *undoing) oldDefaultStays(
	ctx context.Context, view repo.View, spans map[string]span, choice reflog.State,
) (bool, error) {
	if !choice.Exists() {
		return true, nil
	}
	holder, err := commit.Load(ctx, view, choice.Target)
	if err != nil {
		return false, err
	}
	if s, changed := spans[holder.Message]; changed {
		return s.then.Exists(), nil
	}
	state, err := view.Ref(reflog.Ref{Database: u.database, Name: holder.Message})
	return state.Exists(), err
}

// lateChanges lists the refs that the user changed between the plan and its entry. A watch would rule these out, but
// every write of another user would then defeat the undo.
func (u *undoing) lateChanges(ctx context.Context, node repo.Node, entry reflog.Position) (late []Left, _ error) {
	view, err := node.Read(ctx, repo.Need{MinPosition: entry})
	if err != nil {
		return nil, err
	}
	defer view.Release()
	for event, err := range view.Events(u.read) {
		if err != nil || event.Position >= entry {
			return late, err
		}
		for _, c := range event.Changes {
			if event.User == u.By && u.selects(c.Ref) {
				late = append(late, Left{displayName(c.Ref.Name), u.By + " changed it during the undo; run that again"})
			}
		}
	}
	return late, nil
}
