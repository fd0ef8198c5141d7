package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	// from is the position of the entry before which, or after which, the ref was as in then.
	from reflog.Position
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
	for event, err := range view.Events(max(u.read, u.Position)) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("an undo can go back as far as min_history or an archive keeps the log: %w", err)
		}
		if u.By != "" && event.Resync {
			return fmt.Errorf("%w: this node was resynced from position %d to %d, and cannot tell who made those "+
				"changes; ask another primary", repo.ErrBeyondLog, event.After, event.Position)
		}
		if err := u.noteEvent(event); err != nil {
			return err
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

func (u *undoing) noteEvent(event reflog.Event) error {
	var renamed map[string]span
	if u.By != "" {
		changes := slices.DeleteFunc(slices.Clone(event.Changes), func(c reflog.Change) bool {
			return c.Ref.IsProperty() || !strings.EqualFold(c.Ref.Database, u.database)
		})
		u.drops.note(event.Position, actor(event.User), event.User != u.By, changes)
		for _, c := range changes {
			u.spread.origins.note(c, event, event.User == u.By && u.selects(c.Ref))
		}
		if event.User != u.By {
			renamed = u.renamedSpans(event, changes)
		}
	}
	u.noteCounters(event)
	for _, c := range event.Changes {
		if u.canNeverFit() {
			return errNoRoom
		} else if u.selects(c.Ref) {
			u.note(c, event.Position, event.User)
		}
	}
	maps.Copy(u.spans, renamed)
	return nil
}

// renamedSpans returns the span of the new name, if another user's entry renames a ref that has a change of the user.
func (u *undoing) renamedSpans(event reflog.Event, changes []reflog.Change) map[string]span {
	named := slices.DeleteFunc(slices.Clone(changes), func(c reflog.Change) bool { return c.Kind == reflog.Delete })
	if len(named) != 1 {
		return nil
	}
	for _, c := range changes {
		s, seen := u.spans[c.Ref.Name]
		if seen && c.Kind == reflog.Delete && c.Old == named[0].New && (s.editor != "" || c.Old != s.clean) {
			s.then, s.now, s.from = named[0].After(), named[0].After(), event.Position
			s.editor = cmp.Or(s.editor, actor(event.User))
			return map[string]span{named[0].Ref.Name: s}
		}
	}
	return nil
}

func actor(user string) string { return cmp.Or(user, "the cluster") }

func (u *undoing) note(c reflog.Change, position reflog.Position, user string) {
	u.firstSpelling = cmp.Or(u.firstSpelling, c.Ref.Database)
	s, seen := u.spans[c.Ref.Name]
	byOther := u.By != "" && user != u.By
	user = actor(user)
	if u.By != "" {
		u.spread.note(c, user, byOther)
	}
	switch {
	case !seen && byOther:
		return
	case !seen:
		s.then, s.from, s.clean = c.Before(), position, c.Old
	case byOther && s.isTakenBackBy(c):
		delete(u.spans, c.Ref.Name)
		return
	case byOther:
		s.then, s.from, s.editor = c.After(), position, cmp.Or(s.editor, user)
	}
	s.now = c.After()
	u.spans[c.Ref.Name] = s
}
