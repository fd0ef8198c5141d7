package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// span is what became of a ref, from the first change that is to be undone.
type span struct {
	then, now reflog.State
	// editor is the first other user who changed the ref in this span, if only one user's changes are undone.
	editor string
}

// spellings follows the letter case of a database's name, which may differ from one life of the database to the next.
type spellings struct {
	first string
	last  reflog.Change
}

// note fails for two databases that lived at once, as those of the earliest releases could.
func (s *spellings) note(c reflog.Change) error {
	if s.first == "" {
		s.first = c.Ref.Database
	} else if c.Ref.Database != s.last.Ref.Database && (s.last.Kind != reflog.Delete || c.Kind != reflog.Create) {
		return fmt.Errorf("%q and %q both existed since then", s.last.Ref.Database, c.Ref.Database)
	}
	s.last = c
	return nil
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
		if err := u.readEvent(event); err != nil {
			return err
		}
	}
	u.read = view.Head().Position
	return u.spellDatabase(view)
}

func (u *undoing) readEvent(event reflog.Event) error {
	if event.Resync { // its changes are by name, and one life of a database must end before the next begins
		event.Changes = slices.Clone(event.Changes)
		slices.SortStableFunc(event.Changes, func(a, b reflog.Change) int { return int(b.Kind) - int(a.Kind) })
	}
	for _, c := range event.Changes {
		if !(reflog.Pattern{Database: u.database, Name: "*"}).Matches(c.Ref) {
			continue
		}
		if err := u.spellings.note(c); err != nil {
			return err
		}
		if !u.selects(c.Ref) {
			continue
		}
		if u.By != "" && event.Resync {
			return fmt.Errorf("this node was resynced from position %d to %d, and cannot tell who made those changes; "+
				"ask another primary", event.After, event.Position)
		}
		s, seen := u.spans[c.Ref.Name]
		byOther := u.By != "" && event.User != u.By
		switch {
		case !seen && byOther:
			continue
		case !seen:
			s.then = c.Before()
		case byOther && c.New == s.then.Target: // it has been undone
			delete(u.spans, c.Ref.Name)
			continue
		case byOther && s.editor == "":
			s.editor = cmp.Or(event.User, "the cluster")
		}
		s.now = c.After()
		u.spans[c.Ref.Name] = s
	}
	return nil
}

// selects reports whether a ref goes back. Of the properties only the default branch does, as it is a user's choice.
func (u *undoing) selects(ref reflog.Ref) bool {
	isDefault := ref.Name == string(property.DefaultBranch) && u.whole
	return (isDefault || !ref.IsProperty()) && u.Pattern.Matches(ref)
}

// spellDatabase keeps the spelling of a database that exists, since SQL ignores it and an entry has only one. A
// database that was dropped comes back as it was spelled then.
func (u *undoing) spellDatabase(view repo.View) error {
	if u.spellings.first == "" {
		return nil
	}
	u.database = u.spellings.last.Ref.Database
	for _, err := range view.Refs(u.database, "") {
		return err
	}
	u.database = u.spellings.first
	return nil
}
