package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// span is what became of a ref, from the first change that is to be undone.
type span struct {
	then, now reflog.State
	// editor is the first user who built on a change of the one whose changes are undone. The span then begins after
	// the last change that is not that one's, and clean is where the ref was before the first that is.
	editor string
	clean  chunk.Addr
}

// isTakenBackBy reports whether nothing is left of the user's changes after a change by another. A delete need not end
// a ref that others have built on, since an undo may bring it back.
func (s span) isTakenBackBy(c reflog.Change) bool {
	if s.editor == "" {
		return c.Old == s.clean || c.New == s.clean
	}
	return c.New == s.clean && c.Kind != reflog.Delete
}

// readLog brings spans up to the view's position.
func (u *undoing) readLog(ctx context.Context, view repo.View) (err error) {
	if u.read == 0 && !u.Time.IsZero() {
		if u.Position, err = repo.PositionAt(ctx, view, u.Time); err != nil {
			return err
		}
	}
	if head := view.Head().Position; u.Position > head {
		return fmt.Errorf("position %d is in the future: the log ends at %d", u.Position, head)
	}
	if err := view.Head().CheckKept(u.Position); err != nil {
		return err
	}
	for event, err := range withShortJumps(view, max(u.read, u.Position)) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("an undo can go back as far as min_history or an archive keeps the log: %w", err)
		}
		if u.By != "" && event.Resync && u.archive == nil {
			return fmt.Errorf("%w: this node was resynced from position %d to %d, and cannot tell who made those "+
				"changes; ask another primary", repo.ErrBeyondLog, event.After, event.Position)
		}
		for _, c := range event.Changes {
			u.note(c, event)
		}
	}
	u.read = view.Head().Position
	// An entry must spell the name as the database does, which may have been created again in another letter case.
	names, err := view.Databases()
	if i := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, u.database) }); i >= 0 {
		u.database = names[i]
	} else {
		u.database = cmp.Or(u.firstSpelling, u.database)
	}
	return err
}

// selects reports whether a ref goes back. Of the properties only the default branch does, as it is a user's choice.
func (u *undoing) selects(ref reflog.Ref) bool {
	isDefault := ref.Name == string(property.DefaultBranch) && u.whole
	return (isDefault || !ref.IsProperty()) && u.Pattern.Matches(ref)
}

func (u *undoing) noteCeiling(c reflog.Change) {
	if u.whole && strings.HasPrefix(c.Ref.Name, property.CounterPrefix) && u.Pattern.Matches(c.Ref) {
		if delete(u.ceilings, c.Ref.Name); c.Kind == reflog.Delete {
			u.ceilings[c.Ref.Name] = c.Old
		}
	}
}

func (u *undoing) note(c reflog.Change, event reflog.Event) {
	u.noteCeiling(c)
	if u.By != "" && strings.EqualFold(c.Ref.Database, u.database) {
		u.arrivals.note(c, event.User)
	}
	if !u.selects(c.Ref) {
		return
	}
	u.firstSpelling = cmp.Or(u.firstSpelling, c.Ref.Database)
	if u.By != "" && event.Resync {
		u.noteUnattributed(c, event)
	} else {
		u.extendSpan(c, event.User)
	}
}

// noteUnattributed keeps a ref from going back beyond a change that may be anyone's.
func (u *undoing) noteUnattributed(c reflog.Change, jump reflog.Event) {
	u.unattributed[c.Ref.Name] = repo.Jump{After: jump.After, Last: jump.Position}
	delete(u.spread.others, c.Ref.Name)
	if s, seen := u.spans[c.Ref.Name]; seen {
		s.then, s.now = c.After(), c.After()
		u.spans[c.Ref.Name] = s
	}
}

func (u *undoing) extendSpan(c reflog.Change, user string) {
	s, seen := u.spans[c.Ref.Name]
	byOther := u.By != "" && user != u.By
	user = cmp.Or(user, "the cluster")
	if u.By != "" {
		u.spread.note(c, user, byOther)
	}
	switch {
	case !seen && byOther:
		return
	case !seen:
		s.then, s.clean = c.Before(), c.Old
	case byOther && s.isTakenBackBy(c):
		delete(u.spans, c.Ref.Name)
		return
	case byOther:
		s.then, s.editor = c.After(), cmp.Or(s.editor, user)
	}
	s.now = c.After()
	u.spans[c.Ref.Name] = s
}
