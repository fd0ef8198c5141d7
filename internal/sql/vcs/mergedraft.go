package vcs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Most merges only bring rows that our side has left alone: see table.Merged. Such a merge lands as a transaction does,
// and so keeps no other writer waiting. Whenever its replay could differ from a new merge, it is made anew.

const (
	// maxQueuedMerges lets a merge lose once as a fast-forward, and once to a writer of its source.
	maxQueuedMerges = 3
	// sourcePatience is how long a merge that is landing keeps the turn of its source. It has taken that one first, whatever
	// the order of the two, so another transaction may be waiting for it with the branch's own.
	sourcePatience = time.Second
)

// mergeDraft is the part of a draft that makes its commit a merge.
type mergeDraft struct {
	// Ours and Theirs are the commits that were merged.
	Ours, Theirs chunk.Addr
	// Source, if it exists, is the ref that named Theirs. It must stay where it is.
	Source reflog.LiveRef
}

// landMerge lands the change that a merge of two revisions brings to the first. It fails with a
// *reflog.ConflictError if the merge must be made anew.
func (c *change) landMerge(
	ctx *sql.Context, ours, theirs Revision, merged table.Merged, meta commit.Meta,
) (chunk.Addr, error) {
	into, err := c.openRevision(ctx, ours)
	if err != nil {
		return chunk.Addr{}, err
	}
	d := c.draft(into, merged.Root)
	d.Meta, d.editBytes = meta, int64(merged.EditBytes)
	d.Merge = &mergeDraft{Ours: ours.Commit.Addr, Theirs: theirs.Commit.Addr, Source: theirs.Source}
	defer c.yieldSource()()
	landed, err := c.landForOwner(ctx, into, &d)
	if isRowClash(err) {
		err = d.overtaken()
	}
	return landed.Head, err
}

// yieldSource takes the turns from a transaction that is about to land a merge. They end with done, or after sourcePatience.
func (t *Tx) yieldSource() (done func()) {
	held := t.turns
	t.turns = nil
	releaseSource := sync.OnceFunc(func() { release(held) })
	timer := time.AfterFunc(sourcePatience, releaseSource)
	return func() {
		timer.Stop()
		releaseSource()
	}
}

func (d *draft) overtaken() error { return &reflog.ConflictError{Ref: d.Ref, Expected: d.Read} }

// expectations is for the proposal. m may be nil.
func (m *mergeDraft) expectations() []reflog.Update {
	if m == nil || !m.Source.Exists() {
		return nil
	}
	return []reflog.Update{{Name: m.Source.Name, Expect: m.Source.State, Target: m.Source.Target}}
}

// checkSource fails if the proposal would. m may be nil.
func (m *mergeDraft) checkSource(view repo.View) error {
	if m == nil || !m.Source.Exists() {
		return nil
	}
	found, err := view.Ref(m.Source.Ref)
	if err == nil && found != m.Source.State {
		return &reflog.ConflictError{Ref: m.Source.Ref, Expected: m.Source.State, Found: found}
	}
	return err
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
	if traces, err := m.tracesSince(ctx, ours, later); err != nil || !traces.IsRoutine() {
		return false, err
	}
	before, err := commit.MergeBases(ctx, m.source(), ours, theirs)
	if err != nil {
		return false, err
	}
	after, err := commit.MergeBases(ctx, m.source(), later, theirs)
	return slices.EqualFunc(before, after, func(a, b *commit.Commit) bool { return a.Addr == b.Addr }), err
}
