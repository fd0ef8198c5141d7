package vcs

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// MergeOptions describes a merge. Meta is for its commit; an empty message gets the usual one.
type MergeOptions struct {
	commit.Meta
	NoFastForward, OnlyFastForward bool
	// Squash makes a commit whose only parent is ours.
	Squash bool
	merge.Choices
}

// mergePrefix begins the usual message of a merge, here and in Dolt.
const mergePrefix = "Merge branch '"

// Merge brings a revision into the branch at. It fails with ErrMergeRefused if rows or schemas clash.
func (t *Tx) Merge(ctx *sql.Context, at Name, spec string, options MergeOptions) (outcome Outcome, err error) {
	tries := 0
	var gate mergeGate
	defer gate.leave(t.repo)
	err = t.apply(ctx, at.Database, func(c *change) error {
		ours, err := c.currentBranch(ctx, at)
		if err != nil {
			return err
		}
		theirs, err := c.Resolve(ctx, at.Relative(spec))
		if err != nil {
			return err
		}
		if theirs.Commit, err = gate.enter(ctx, t, ours, theirs); err != nil {
			return err
		}
		if options.Message == "" {
			options.Message = fmt.Sprintf(mergePrefix+"%s' into %s", spec, ours.Branch)
		}
		if options.Mark = serial.Own; options.NoFastForward && !options.Squash && IsUnnamed(theirs.Commit) {
			if seemsToAdopt, err := commit.IsAncestor(ctx, c.History(), ours.Commit, theirs.Commit); err != nil {
				return err
			} else if seemsToAdopt {
				options.Mark = serial.OwnMerge
			}
		}
		var replayable *merge.Merged
		outcome, replayable, err = c.merge(ctx, ours.Commit, theirs.Commit, options)
		c.set(ours.Source, outcome.Head, false)
		c.mayQueueNextTime = outcome.FastForward
		c.beforeSubmit = func() error { return c.guardSource(ctx, theirs) }
		// With the turn of its source it must not wait in the branch's queue: turns are taken in the order of their refs.
		if tries++; replayable != nil && tries <= maxQueuedMerges && len(t.turns)+len(t.protected()) == 0 {
			c.queue = func() (err error) {
				outcome.Head, err = c.landMerge(ctx, ours, theirs, *replayable, options.Meta)
				return err
			}
		}
		return err
	})
	return outcome, err
}

// merge also returns the merged tables, if they can be replayed on a later head.
func (c *change) merge(
	ctx *sql.Context, ours, theirs *commit.Commit, options MergeOptions,
) (_ Outcome, replayable *merge.Merged, _ error) {
	base, err := commit.MergeBase(ctx, c.History(), ours, theirs)
	switch {
	case err != nil:
		return Outcome{}, nil, err
	case len(options.Pairings) > 0 && (base.Addr == ours.Addr || base.Addr == theirs.Addr):
		return Outcome{}, nil, options.Pairings[0].Unused()
	case base.Addr == theirs.Addr:
		return Outcome{Head: ours.Addr}, nil, nil
	case base.Addr == ours.Addr && !options.NoFastForward && !options.Squash:
		return Outcome{Head: theirs.Addr, Moved: true, FastForward: true}, nil, nil
	case options.OnlyFastForward:
		return Outcome{}, nil, fmt.Errorf("%w: it is not a fast-forward", ErrMergeRefused)
	}
	merged, err := c.merging().mergeRoots(ctx, ours, theirs, options.Choices)
	if err != nil {
		return Outcome{}, nil, refuseClash(err)
	}
	var made *commit.Commit
	switch {
	case !options.Squash && merged.Retagged:
		m := c.merging()
		made, err = commit.Write(ctx, m.chunks, m.store.Cache.Nodes(), merged.Root, options.Meta, ours, theirs)
	case !options.Squash:
		made, err = c.merging().commit(ctx, merged.Root, options.Meta, ours, theirs)
		if merged.Replayable {
			replayable = &merged
		}
	case merged.Root == ours.Root:
		return Outcome{Head: ours.Addr}, nil, nil
	default:
		made, err = c.merging().fold(ctx, folding{base: base, ours: ours, theirs: theirs, root: merged.Root}, options.Meta)
	}
	if err != nil {
		return Outcome{}, nil, err
	}
	return Outcome{Head: made.Addr, Moved: true}, replayable, nil
}
