package vcs

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// PickOptions describes a revert or a cherry-pick.
type PickOptions struct {
	// Meta is for the new commits. An empty message gets the usual one.
	commit.Meta
	// KeepAuthor gives a cherry-pick the author of the commit that it copies.
	KeepAuthor bool
	AllowEmpty bool
	merge.Choices
}

// span is the change that a revision made to its first parent, or all that a range such as "a..b" changed.
type span struct {
	from, to *commit.Commit
	isMerge  bool
}

// Revert adds one commit for each revision or range, which undoes its change. It adds all or none.
func (t *Tx) Revert(ctx *sql.Context, at Name, specs []string, options PickOptions) (chunk.Addr, error) {
	if len(specs) > 1 && len(options.Pairings) > 0 {
		return chunk.Addr{}, errors.New("--column takes one revision or range, since a name may mean another column in each")
	}
	return t.pickEach(ctx, at, specs, func(c *change, head *commit.Commit, picked span) (*commit.Commit, error) {
		undoing, revert := options, serial.Undoes
		if undone, _ := splitMessage(picked.to); undoing.Message == "" {
			undoing.Message = revertPrefix + strconv.Quote(undone)
		}
		if picked.to.Notes.Revert == serial.Undoes {
			revert = serial.Redoes
		}
		return c.pick(ctx, folding{base: picked.to, ours: head, theirs: picked.from, revert: revert}, undoing)
	})
}

// CherryPick adds a commit that makes the change of a revision or a range.
func (t *Tx) CherryPick(ctx *sql.Context, at Name, spec string, options PickOptions) (chunk.Addr, error) {
	step := func(c *change, head *commit.Commit, picked span) (*commit.Commit, error) {
		if picked.isMerge {
			return nil, fmt.Errorf("%s is a merge, which cannot be cherry-picked", spec)
		}
		copying := options
		if copying.Message == "" {
			copying.Message, _ = splitMessage(picked.to)
		}
		if copying.KeepAuthor {
			copying.Author = picked.to.Author
		}
		return c.pick(ctx, folding{base: picked.from, ours: head, theirs: picked.to}, copying)
	}
	return t.pickEach(ctx, at, []string{spec}, step)
}

// pickStep makes the commit that follows head.
type pickStep func(c *change, head *commit.Commit, picked span) (*commit.Commit, error)

// pickEach resolves each revision once. If the branch moves meanwhile, HEAD still means the commit that the caller saw.
func (t *Tx) pickEach(ctx *sql.Context, at Name, specs []string, step pickStep) (made chunk.Addr, err error) {
	var picks []span
	err = t.apply(ctx, at.Database, func(c *change) error {
		ours, err := c.currentBranch(ctx, at)
		if err != nil {
			return err
		}
		for _, spec := range specs[len(picks):] {
			picked, err := c.findSpan(ctx, at, spec)
			if err != nil {
				return err
			}
			picks = append(picks, picked)
		}
		head := ours.Commit
		for _, picked := range picks {
			if head, err = step(c, head, picked); err != nil {
				return err
			}
		}
		made = head.Addr
		c.set(ours.Source, made, false)
		return nil
	})
	return made, err
}

func (c *change) findSpan(ctx *sql.Context, at Name, spec string) (span, error) {
	start, end, isRange := strings.Cut(spec, "..")
	if !isRange {
		end = spec
	} else if start == "" || end == "" {
		return span{}, fmt.Errorf("the range %s needs both of its ends", spec)
	}
	to, err := c.Resolve(ctx, at.Relative(end))
	if err != nil {
		return span{}, err
	}
	if !isRange {
		if len(to.Commit.Parents) == 0 {
			return span{}, fmt.Errorf("%s has no parent, so it is no change", spec)
		}
		parent, err := commit.Load(ctx, c.view, to.Commit.Parents[0])
		if err != nil {
			return span{}, err
		}
		owns, err := adopts(ctx, c.History(), to.Commit)
		return span{from: parent, to: to.Commit, isMerge: len(to.Commit.Parents) > 1 && !owns}, err
	}
	from, err := c.Resolve(ctx, at.Relative(start))
	if err != nil {
		return span{}, err
	}
	leads, err := c.reaches(ctx, to.Commit, from.Commit.Addr)
	if err == nil && !leads {
		err = fmt.Errorf("%s is not an ancestor of %s", start, end)
	}
	return span{from: from.Commit, to: to.Commit}, err
}

// pick makes the root value of a folding, and commits it.
func (c *change) pick(ctx *sql.Context, f folding, options PickOptions) (*commit.Commit, error) {
	if f.base.Root == f.theirs.Root && !options.AllowEmpty {
		return nil, errors.New("nothing to commit: that revision changes no table")
	}
	merged, err := c.merging().mergeOn(ctx, f.base, f.ours, f.theirs, options.Choices)
	if err != nil {
		return nil, refuseClash(err)
	}
	if f.root = merged.Root; f.root == f.ours.Root && !options.AllowEmpty {
		return nil, errors.New("no changes were made, nothing to commit")
	}
	return c.merging().fold(ctx, f, options.Meta)
}

func refuseClash(err error) error {
	if isRowClash(err) {
		return fmt.Errorf("%w: %w", ErrMergeRefused, err)
	}
	return err
}
