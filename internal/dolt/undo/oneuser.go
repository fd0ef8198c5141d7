package undo

import (
	"context"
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
	drop, err := u.drops.latest(view, u.database)
	if err != nil {
		return nil, err
	}
	for name, s := range spans {
		if s.from < drop.position && !s.now.Exists() {
			leave(name, drop.user+" has dropped its database since")
		} else if s.from < drop.position {
			s.then = reflog.State{}
			spans[name] = s
		}
	}
	policy, err := new(access.Policies).At(view)
	if err != nil {
		return nil, err
	}
	for name, s := range spans {
		if barred, err := isBarred(policy, view, reflog.Ref{Database: u.database, Name: name}, s); err != nil {
			return nil, err
		} else if barred {
			leave(name, "a protection keeps it from going back")
		}
	}
	for name, s := range u.spans {
		if s.editor != "" && s.then.Exists() {
			left = append(left, Left{displayName(name), fmt.Sprintf("%s has built on a change of %s", s.editor, u.By)})
		}
	}
	givers, err := u.spread.givers(ctx, view, u.database)
	if err != nil {
		return nil, err
	}
	gift := "%s has given it a commit of %s"
	if u.spread.origins.lacksOne {
		gift = "%s may have given it a commit of %s; since a promotion, this node lacks some of those and cannot tell"
	}
	for name, giver := range givers {
		if u.spans[name].editor == "" {
			left = append(left, Left{name, fmt.Sprintf(gift, giver, u.By)})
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
	slices.SortFunc(left, func(a, b Left) int { return strings.Compare(a.Ref+" "+a.Reason, b.Ref+" "+b.Reason) })
	return left, err
}

// isBarred reports whether a protection keeps a ref from going back. One that was deleted can, unless it would then
// share its name with a protected tag.
func isBarred(policy *access.Policy, view repo.View, ref reflog.Ref, s span) (bool, error) {
	if s.now.Exists() {
		return policy.RequireUnprotected(ref, "") != nil, nil
	}
	rival, refusal := policy.Rival(ref)
	if refusal == nil {
		return false, nil
	}
	state, err := view.Ref(rival)
	return state.Exists(), err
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
func (u *undoing) lateChanges(ctx context.Context, entry reflog.Position) (late []Left, _ error) {
	view, err := u.node.Read(ctx, repo.Need{MinPosition: entry})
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
