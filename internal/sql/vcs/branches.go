package vcs

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// The operations here finish the transaction, which must have no edits. In each, at is the session's place: its
// database, and what HEAD means.

func checkRefName(kind, name string) error {
	if _, notHash := chunk.ParseAddr(name); notHash == nil || strings.EqualFold(name, "HEAD") ||
		strings.HasPrefix(name, "refs/") {
		return fmt.Errorf("%q is not a valid name for a %s: it would be read as another kind of revision", name, kind)
	}
	return refname.Check(name)
}

// newBranch finds the ref for a branch that may exist only if force is set.
func (c *change) newBranch(name string, force bool) (reflog.LiveRef, error) {
	if err := checkRefName("branch", name); err != nil {
		return reflog.LiveRef{}, err
	}
	branch, err := c.lookUp(refname.Branch(name))
	if err == nil && branch.Exists() && !force {
		err = fmt.Errorf("a branch named '%s' %w", name, ErrExists)
	}
	return branch, err
}

func (c *change) existing(kind, name, ref string) (reflog.LiveRef, error) {
	live, err := c.lookUp(ref)
	if err == nil && !live.Exists() {
		err = fmt.Errorf("%s %w: %s", kind, ErrNotFound, name)
	}
	return live, err
}

// currentBranch resolves at, which has to be a branch.
func (c *change) currentBranch(ctx context.Context, at Name) (Revision, error) {
	current, err := c.resolve(ctx, at)
	if err == nil && current.Branch == "" {
		err = fmt.Errorf("%s/%s is read-only: %w", at.Database, at.Revision, ErrNotBranch)
	}
	return current, err
}

// CreateBranch makes a branch at a revision. With force it may move one that exists.
func (t *Tx) CreateBranch(ctx context.Context, at Name, name, start string, force bool) error {
	return t.apply(ctx, at.Database, func(c *change) error {
		branch, err := c.newBranch(name, force)
		if err != nil {
			return err
		}
		from, err := c.resolve(ctx, at.Relative(start))
		if err != nil {
			return err
		}
		return c.point(ctx, branch, from.Commit)
	})
}

// RenameBranch deletes one branch and creates another, in one entry. With force it may move one that exists.
func (t *Tx) RenameBranch(ctx context.Context, at Name, oldName, newName string, force bool) error {
	return t.apply(ctx, at.Database, func(c *change) error {
		old, err := c.existing("branch", oldName, refname.Branch(oldName))
		if err != nil {
			return err
		}
		branch, err := c.newBranch(newName, force)
		if err != nil {
			return err
		}
		head, err := commit.Load(ctx, c.view, old.Target)
		if err != nil {
			return err
		}
		c.set(old, chunk.Addr{}, false)
		return c.point(ctx, branch, head)
	})
}

// DeleteBranches deletes all the branches or none. Without force, each must be merged into at, or into
// the default branch if at is a bare commit.
func (t *Tx) DeleteBranches(ctx context.Context, at Name, names []string, force bool) error {
	return t.apply(ctx, at.Database, func(c *change) error {
		current, err := c.Resolve(ctx, at)
		if err != nil && (!force || !IsNotFound(err)) {
			return err
		}
		into := at
		isSource := func(name string) bool { return refname.Branch(name) == current.Source.Name }
		if !current.Source.Exists() || slices.ContainsFunc(names, isSource) { // no ref would be left to keep it
			into.Revision = ""
		}
		for _, name := range names {
			branch, err := c.existing("branch", name, refname.Branch(name))
			if err != nil {
				return err
			}
			if at.Revision != "" && current.Branch == name {
				return fmt.Errorf("cannot delete the checked out branch '%s'", name)
			}
			if !force {
				if err := c.checkMerged(ctx, into, name, branch); err != nil {
					return err
				}
			}
			c.set(branch, chunk.Addr{}, false)
		}
		return nil
	})
}

// SetDefaultBranch chooses the branch that the database's bare name means.
func (t *Tx) SetDefaultBranch(ctx context.Context, database, name string) error {
	return t.apply(ctx, database, func(c *change) error {
		branch, err := c.existing("branch", name, refname.Branch(name))
		if err != nil {
			return err
		}
		return defaultbranch.Set(ctx, c.view, c.stage, &c.proposal, branch, c.rights)
	})
}

func (c *change) checkMerged(ctx context.Context, at Name, name string, branch reflog.LiveRef) error {
	current, err := c.resolve(ctx, at)
	if err != nil {
		return err
	}
	merged, err := c.reaches(ctx, current.Commit, branch.Target)
	if err == nil && !merged {
		err = fmt.Errorf("branch '%s' is not fully merged; use -D to delete it", name)
	}
	return err
}

// Reset points the branch at to a revision.
func (t *Tx) Reset(ctx context.Context, at Name, spec string) error {
	return t.apply(ctx, at.Database, func(c *change) error {
		current, err := c.currentBranch(ctx, at)
		if err != nil {
			return err
		}
		to, err := c.resolve(ctx, at.Relative(spec))
		if err != nil {
			return err
		}
		return c.point(ctx, current.Source, to.Commit)
	})
}

// CreateTag names a revision.
func (t *Tx) CreateTag(ctx context.Context, at Name, name, spec string, meta commit.Meta) error {
	if err := checkRefName("tag", name); err != nil {
		return err
	}
	return t.apply(ctx, at.Database, func(c *change) error {
		ref, err := c.lookUp(refname.Tag(name))
		if err != nil {
			return err
		}
		if ref.Exists() {
			return fmt.Errorf("a tag named '%s' %w", name, ErrExists)
		}
		of, err := c.resolve(ctx, at.Relative(spec))
		if err != nil {
			return err
		}
		tag := serial.Tag{
			Commit: of.Commit.Addr, Tagger: meta.Author, Message: meta.Message, Written: meta.Committer.Time,
		}
		addr, err := c.stage.Put(ctx, tag.Encode())
		c.set(ref, addr, false)
		return err
	})
}

// DeleteTags deletes all the tags or none.
func (t *Tx) DeleteTags(ctx context.Context, at Name, names []string) error {
	return t.apply(ctx, at.Database, func(c *change) error {
		for _, name := range names {
			tag, err := c.existing("tag", name, refname.Tag(name))
			if err != nil {
				return err
			}
			c.set(tag, chunk.Addr{}, false)
		}
		return nil
	})
}
