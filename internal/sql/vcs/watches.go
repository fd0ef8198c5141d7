package vcs

import (
	"context"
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

// Watch protects the read of the refs that a pattern matches, if reads are protected. The view must be open.
func (t *Tx) Watch(database, pattern string) error {
	key := reflog.Ref{Database: database, Name: pattern}
	guards := func(c *Checkout) bool { return c.Database == database && c.Root.Guards() }
	if _, known := t.watches[key]; known || t.readMode < table.SerializableReads && !slices.ContainsFunc(t.checkouts, guards) {
		return nil
	}
	watch, err := reflog.NewWatch(t.view, database, pattern)
	if err != nil {
		return err
	} else if t.watches == nil {
		t.watches = make(map[reflog.Ref]reflog.Watch)
	}
	t.watches[key] = watch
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

// checkWatches fails with a clash if a watched ref has changed. It returns the watches for an entry of a database.
func (t *Tx) checkWatches(ctx context.Context, database string) (own []reflog.Watch, _ error) {
	if len(t.watches) == 0 {
		return nil, nil
	}
	view, err := t.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return nil, err
	}
	defer view.Release()
	for ref, watch := range t.watches {
		switch now, err := reflog.NewWatch(view, ref.Database, ref.Name); {
		case err != nil:
			return nil, err
		case now != watch:
			return nil, &table.ClashError{Clashes: []string{ref.String() + " has changed since it was read"}}
		case ref.Database == database:
			own = append(own, watch)
		case !strings.HasPrefix(ref.Name, refname.TagPrefix): // which no transaction moves
			return nil, errTwoDatabases(database, ref.Database)
		}
	}
	return own, nil
}
