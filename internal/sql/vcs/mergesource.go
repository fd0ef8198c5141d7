package vcs

import (
	"context"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A merge takes its source as it read it, and the source's writers go on meanwhile. It lands only if the source still has
// that commit in its history. journal/merging-a-moving-source.md has the figures.

// mergeSource is the ref from which a merge has its other side. It does not exist in a merge by hash.
type mergeSource struct {
	Read reflog.LiveRef
	// Latest is the last target that was seen to reach the one that was read. The voter looks for it only near the head.
	Latest chunk.Addr
}

func sourceOf(theirs Revision) mergeSource { return mergeSource{theirs.Source, theirs.Source.Target} }

// follow fails with a *reflog.ConflictError if the source has been deleted or rewritten in a view.
func (s *mergeSource) follow(ctx context.Context, r *Repo, view repo.View, chunks chunk.Getter) error {
	if !s.Read.Exists() {
		return nil
	}
	found, err := view.Ref(s.Read.Ref)
	if err != nil {
		return err
	}
	hasGrown := found.Incarnation == s.Read.Incarnation
	if hasGrown && found.Target != s.Latest {
		if hasGrown, err = s.leadsTo(ctx, r, chunks, found.Target); err != nil {
			return err
		}
	}
	if !hasGrown {
		return &reflog.ConflictError{Ref: s.Read.Ref, Expected: s.Read.State, Found: found}
	}
	s.Latest = found.Target
	return nil
}

func (s *mergeSource) leadsTo(ctx context.Context, r *Repo, chunks chunk.Getter, target chunk.Addr) (bool, error) {
	if !s.isBranch() {
		return false, nil
	}
	read, err := r.head(ctx, chunks, s.Read.Target)
	if err != nil {
		return false, err
	}
	head, err := r.head(ctx, chunks, target)
	if err != nil {
		return false, err
	}
	return commit.IsAncestor(ctx, tree.Source{Chunks: chunks, Cache: r.nodes}, read, head)
}

func (s *mergeSource) isBranch() bool { return strings.HasPrefix(s.Read.Name, refname.BranchPrefix) }

// guard makes a proposal that merges a commit depend on the source, which reaches that.
func (s *mergeSource) guard(p *reflog.Proposal, merged chunk.Addr) {
	if s.Read.Exists() {
		own := reflog.Guard{Name: s.Read.Name, Incarnation: s.Read.Incarnation, Reaches: s.Latest}
		p.Guards, p.Merged = append(p.Guards, own), merged
	}
}

// guardSource is for a merge that is submitted outside the queue.
func (c *change) guardSource(ctx context.Context, theirs Revision) error {
	view, err := c.repo.progress.Applied(ctx, c.Position())
	if err != nil {
		return err
	}
	defer view.Release()
	source := sourceOf(theirs)
	if err := source.follow(ctx, c.repo, view, chunk.Either(view, c.view)); err != nil {
		return err
	}
	source.guard(&c.proposal, theirs.Commit.Addr)
	return nil
}
