package vcs

import (
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/commit"
	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// PickOptions describes a revert or a cherry-pick.
type PickOptions struct {
	// Meta is for the new commits. An empty message gets the usual one.
	commit.Meta
	// KeepAuthor gives a cherry-pick the author of the commit that it copies.
	KeepAuthor bool
	AllowEmpty bool
	Winners    table.Winners
}

// Revert adds one commit for each revision, which undoes what that changed from its first parent. It adds all or none.
func (t *Tx) Revert(ctx *sql.Context, at Name, specs []string, options PickOptions) (chunk.Addr, error) {
	return t.pickEach(ctx, at, specs, func(c *change, head, picked, parent *commit.Commit) (*commit.Commit, error) {
		undoing := options
		if undoing.Message == "" {
			undoing.Message = fmt.Sprintf("Revert %q", picked.Message)
		}
		return c.pick(ctx, head, picked, parent, undoing)
	})
}

// CherryPick adds a commit that makes the change that a revision made.
func (t *Tx) CherryPick(ctx *sql.Context, at Name, spec string, options PickOptions) (chunk.Addr, error) {
	step := func(c *change, head, picked, parent *commit.Commit) (*commit.Commit, error) {
		if len(picked.Parents) > 1 {
			return nil, fmt.Errorf("%s is a merge, which cannot be cherry-picked", spec)
		}
		copying := options
		if copying.Message == "" {
			copying.Message = picked.Message
		}
		if copying.KeepAuthor {
			copying.Author = picked.Author
		}
		return c.pick(ctx, head, parent, picked, copying)
	}
	return t.pickEach(ctx, at, []string{spec}, step)
}

// pickStep makes the commit that follows head.
type pickStep func(c *change, head, picked, parent *commit.Commit) (*commit.Commit, error)

// pickEach resolves each revision once. If the branch moves meanwhile, HEAD still means the commit that the caller saw.
func (t *Tx) pickEach(ctx *sql.Context, at Name, specs []string, step pickStep) (made chunk.Addr, err error) {
	var picks []*commit.Commit
	err = t.apply(ctx, at.Database, func(c *change) error {
		ours, err := c.currentBranch(ctx, at)
		if err != nil {
			return err
		}
		for _, spec := range specs[len(picks):] {
			revision, err := c.Resolve(ctx, at.Relative(spec))
			if err != nil {
				return err
			} else if len(revision.Commit.Parents) == 0 {
				return fmt.Errorf("%s has no parent, so it is no change", spec)
			}
			picks = append(picks, revision.Commit)
		}
		head := ours.Commit
		for _, picked := range picks {
			parent, err := commit.Load(ctx, c.view, picked.Parents[0])
			if err != nil {
				return err
			}
			if head, err = step(c, head, picked, parent); err != nil {
				return err
			}
		}
		made = head.Addr
		c.set(ours.Source, made, false)
		return nil
	})
	return made, err
}

// pick commits on head the change that leads from one commit to another.
func (c *change) pick(ctx *sql.Context, head, from, to *commit.Commit, options PickOptions) (*commit.Commit, error) {
	root, err := c.merging().mergeOn(ctx, from, head, to, options.Winners)
	if err != nil {
		return nil, refuseClash(err)
	}
	if root == head.Root && !options.AllowEmpty {
		return nil, errors.New("no changes were made, nothing to commit")
	}
	return commit.Write(ctx, c.staged(), c.repo.nodes, root, options.Meta, head)
}

func refuseClash(err error) error {
	if _, clash := errors.AsType[*table.ClashError](err); clash {
		return fmt.Errorf("%w: %w", ErrMergeRefused, err)
	}
	return err
}
