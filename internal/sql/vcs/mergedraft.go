package vcs

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// Most merges only bring rows that our side has left alone: see table.Merged. Such a merge lands as a transaction does,
// and so keeps no other writer waiting. Whenever its replay could differ from a new merge, it is made anew.

// maxQueuedMerges lets a merge lose once as a fast-forward, and once to a merge of the same source by another voter.
const maxQueuedMerges = 3

// mergeDraft is the part of a draft that makes its commit a merge.
type mergeDraft struct {
	// Ours and Theirs are the commits that were merged.
	Ours, Theirs chunk.Addr
	Source       mergeSource
}

// landMerge lands the change that a merge of two revisions brings to the first. It fails with a
// *reflog.ConflictError if the merge must be made anew.
func (c *change) landMerge(
	ctx *sql.Context, ours, theirs Revision, merged merge.Merged, meta commit.Meta,
) (chunk.Addr, error) {
	into, err := c.openRevision(ctx, ours)
	if err != nil {
		return chunk.Addr{}, err
	}
	d := c.draft(into, merged.Root)
	d.Meta, d.editBytes = meta, int64(merged.EditBytes)
	d.Merge = &mergeDraft{Ours: ours.Commit.Addr, Theirs: theirs.Commit.Addr, Source: sourceOf(theirs)}
	landed, err := lander{c.Tx}.landForOwner(ctx, into, &d)
	if isRowClash(err) {
		err = d.overtaken()
	}
	return landed.Head, err
}

func (d *draft) overtaken() error { return &reflog.ConflictError{Ref: d.Ref, Expected: d.Read} }

// followSource is mergeSource.follow. m may be nil.
func (m *mergeDraft) followSource(ctx context.Context, r *Repo, view repo.View, chunks chunk.Getter) error {
	if m == nil {
		return nil
	}
	return m.Source.follow(ctx, r, view, chunks)
}

// commitMerge writes the commit of a merge's draft that has been replayed on head.
func (r *Repo) commitMerge(ctx context.Context, d *draft, head *commit.Commit) (*commit.Commit, error) {
	theirs, err := r.head(ctx, d.chunks, d.Merge.Theirs)
	if err != nil {
		return nil, err
	}
	if head.Addr != d.Merge.Ours {
		ours, err := r.head(ctx, d.chunks, d.Merge.Ours)
		if err != nil {
			return nil, err
		}
		if alike, err := r.mergingOf(d).mergesAlike(ctx, ours, head, theirs); err != nil {
			return nil, err
		} else if !alike {
			return nil, d.overtaken()
		}
	}
	return r.write(ctx, d, d.Meta, head, theirs)
}

// mergesAlike reports whether history tells a merge of theirs into later just what it told one into ours.
func (m merging) mergesAlike(ctx context.Context, ours, later, theirs *commit.Commit) (bool, error) {
	if leads, err := commit.IsAncestor(ctx, m.source(), ours, later); !leads {
		return false, err
	}
	before, err := commit.MergeBases(ctx, m.source(), ours, theirs)
	if err != nil {
		return false, err
	}
	after, err := commit.MergeBases(ctx, m.source(), later, theirs)
	if err != nil || !slices.EqualFunc(before, after, func(a, b *commit.Commit) bool { return a.Addr == b.Addr }) {
		return false, err
	}
	if traces, err := m.tracesSince(ctx, ours, later); err != nil || traces.IsRoutine() {
		return err == nil, err
	}
	// That a table got its first rows, or was reverted, matters only on a side that has reshaped one.
	traces, err := m.tracesSince(ctx, before[0], later)
	return err == nil && len(before) == 1 && !traces.Reshape(), err
}
