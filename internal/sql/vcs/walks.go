package vcs

import (
	"cmp"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// A transaction often needs the traces of nearly the same commits again: when its merge is tried once more, and for each
// commit of a revert. It may be keeping other writers off its branch, so it reads only the commits that are new to it.

const (
	// maxWalks leaves room for the short ones that come between two uses of a long one.
	maxWalks = 8
	// maxSteps bounds the commits whose traces a walk keeps apart.
	maxSteps = 1 << 15
)

// walk has the traces of the commits that head reaches and since does not.
type walk struct {
	since, head *commit.Commit
	traces      merge.Traces
	// inFull says that it has read routine commits too.
	inFull bool
	// steps are the commits that have any, unless there are too many.
	steps   []step
	tooMany bool
}

type step struct {
	commit *commit.Commit
	traces merge.Traces
}

func (w *walk) add(s step) {
	w.traces.Add(s.traces)
	if w.tooMany = w.tooMany || len(w.steps) == maxSteps; w.tooMany {
		w.steps = nil
	} else {
		w.steps = append(w.steps, s)
	}
}

// tracesSince gives those of the commits that head reaches and since does not. They are valid until the next call.
func (m merging) tracesSince(ctx context.Context, since, head *commit.Commit) (traces merge.Traces, _ error) {
	if none, err := commit.IsAncestor(ctx, m.source(), head, since); none || err != nil {
		return traces, err
	}
	w, err := m.takeWalk(ctx, since, head)
	if err == nil && since.Height < w.since.Height {
		err = m.read(ctx, w, w.since, since)
		w.since = since
	}
	if err == nil {
		err = m.read(ctx, w, head, w.since, w.head)
		w.head = head
	}
	if err != nil {
		return traces, err
	}
	*m.walks = slices.Insert((*m.walks)[:min(len(*m.walks), maxWalks-1)], 0, w)
	if w.since.Addr == since.Addr {
		return w.traces, nil
	}
	for _, s := range w.steps {
		if before, err := commit.IsAncestor(ctx, m.source(), s.commit, since); err != nil {
			return traces, err
		} else if !before {
			traces.Add(s.traces)
		}
	}
	return traces, nil
}

// takeWalk removes the longest walk that can be made to reach from since to head, or else begins one.
func (m merging) takeWalk(ctx context.Context, since, head *commit.Commit) (*walk, error) {
	longerFirst := func(a, b *walk) int { return cmp.Compare(b.head.Height+a.since.Height, a.head.Height+b.since.Height) }
	for _, w := range slices.SortedFunc(slices.Values(*m.walks), longerFirst) {
		line := []*commit.Commit{w.since, since, w.head, head}
		switch {
		case w.inFull != m.inFull:
			continue
		case since.Addr == w.since.Addr:
			line = line[2:]
		case since.Height < w.since.Height:
			line[0], line[1] = since, w.since
		case w.tooMany:
			continue
		}
		if fits, err := m.isLine(ctx, line); err != nil {
			return nil, err
		} else if fits {
			*m.walks = slices.DeleteFunc(*m.walks, func(other *walk) bool { return other == w })
			return w, nil
		}
	}
	return &walk{since: since, head: since, inFull: m.inFull}, nil
}

// isLine reports whether each commit is an ancestor of the next, or that commit itself.
func (m merging) isLine(ctx context.Context, commits []*commit.Commit) (leads bool, err error) {
	leads = true
	for i := 1; i < len(commits) && leads && err == nil; i++ {
		leads, err = commit.IsAncestor(ctx, m.source(), commits[i-1], commits[i])
	}
	return leads, err
}

// read adds to a walk the commits that head reaches and none of the excluded does.
func (m merging) read(ctx context.Context, w *walk, head *commit.Commit, excluded ...*commit.Commit) error {
	peek := func(ctx context.Context, c *commit.Commit) error {
		_, err := m.tracesOf(ctx, c)
		return err
	}
	log := commit.Landmarks
	if m.inFull {
		log = commit.LogExcept
	}
	commits := log(ctx, m.source(), []*commit.Commit{head}, excluded)
	for c, err := range chunk.Prefetching(ctx, m.chunks, commits, peek) {
		if err != nil {
			return err
		}
		if own, err := m.tracesOf(ctx, c); err != nil {
			return err
		} else if !own.IsEmpty() {
			w.add(step{c, own})
		}
	}
	return nil
}
