package vcs

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A diff, a log or a hash depends on where a ref points, and not on rows. So under protection the transaction watches that
// ref, and commits only if it has stayed.

// refWatch is of the refs that match a pattern, and that the user may read.
type refWatch struct {
	reflog.Watch
	// No entry up to passed has changed one of them. unseenAfter is as in a rivalCheck.
	passed, unseenAfter reflog.Position
}

// Watch protects the read of the refs that a pattern matches, if reads are protected. The view must be open.
func (t *Tx) Watch(database, pattern string) error {
	key := reflog.Ref{Database: database, Name: pattern}
	guards := func(c *Checkout) bool { return c.Database == database && c.Root.Guards() }
	if _, known := t.watches[key]; known || t.readMode < table.SerializableReads && !slices.ContainsFunc(t.checkouts, guards) {
		return nil
	}
	if !strings.Contains(pattern, "*") && !t.rights.Reads(key) {
		return nil // for this user it never exists
	}
	watch, err := reflog.NewWatch(t.rights.Filter(t.view), database, pattern)
	if err != nil {
		return err
	} else if t.watches == nil {
		t.watches = make(map[reflog.Ref]*refWatch)
	}
	t.watches[key] = &refWatch{Watch: watch, passed: t.Position()}
	return nil
}

// WatchSource is Watch for the ref from which a revision was found, if any.
func (t *Tx) WatchSource(revision Revision) error {
	if revision.Source.Exists() {
		return t.Watch(revision.Source.Database, revision.Source.Name)
	}
	for _, branch := range t.checkouts {
		if branch.readAsOf && branch.Commit.Addr == revision.Commit.Addr {
			if err := t.WatchSource(branch.Revision); err != nil {
				return err
			}
		}
	}
	return nil
}

// watchFixed protects the read of the rows of a tag or an ancestor, which are other rows once its ref has moved.
func (t *Tx) watchFixed(revision Revision) error {
	if revision.Branch != "" || !revision.Source.Exists() || t.readMode < table.SerializableReads {
		return nil
	}
	return t.WatchSource(revision)
}

// ResolveHistory is Resolve for a caller that reads more of the commit than the rows that it has.
func (t *Tx) ResolveHistory(ctx context.Context, name Name) (Revision, error) {
	revision, err := t.Resolve(ctx, name)
	if err != nil {
		return revision, err
	}
	return revision, t.WatchSource(revision)
}

// watchedBranches lists those that are watched by their names.
func (t *Tx) watchedBranches() []reflog.Ref {
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.watches)), func(ref reflog.Ref) bool {
		return !strings.HasPrefix(ref.Name, refname.BranchPrefix) || strings.Contains(ref.Name, "*")
	})
}

// WatchesPattern reports whether the transaction depends on refs that no turn keeps still.
func (t *Tx) WatchesPattern() bool {
	for ref := range t.watches {
		if strings.Contains(ref.Name, "*") {
			return true
		}
	}
	return false
}

// checkWatches fails with a clash if a watched ref has changed, up to a view. Unless the write to the database is
// repeatable, it does so even if the ref is again as it was.
func (t *Tx) checkWatches(view repo.View, database string, repeatable bool) error {
	for ref, watch := range t.watches {
		switch now, err := reflog.NewWatch(t.rights.Filter(view), ref.Database, ref.Name); {
		case err != nil:
			return err
		case now != watch.Watch:
			return changedWatch(ref)
		case ref.Database != database && !strings.HasPrefix(ref.Name, refname.TagPrefix):
			return errTwoDatabases(database, ref.Database)
		}
	}
	if repeatable || len(t.watches) == 0 {
		return nil
	}
	return t.checkWatchedLog(view)
}

func changedWatch(ref reflog.Ref) error {
	return &table.ClashError{Clashes: []string{ref.String() + " has changed since it was read"}}
}

func (t *Tx) checkWatchedLog(view repo.View) error {
	unread := stretch{view.Head().Position, view.Head().Position}
	for _, watch := range t.watches {
		unread.after = min(unread.after, watch.passed)
	}
	var clash error
	err := readChanges(view, unread, func(event reflog.Event, c reflog.Change) {
		for ref, watch := range t.watches {
			if ref.Database == c.Ref.Database && event.Position > watch.passed && watch.Matches(c.Ref.Name) &&
				t.rights.Reads(c.Ref) {
				clash = changedWatch(ref)
			}
		}
	})
	if clash != nil || err != nil && !errors.Is(err, errLogGap) {
		return cmp.Or(clash, err)
	}
	for _, watch := range t.watches {
		if err != nil {
			watch.unseenAfter = earliest(watch.unseenAfter, watch.passed)
		}
		watch.passed = unread.until
	}
	return nil
}
