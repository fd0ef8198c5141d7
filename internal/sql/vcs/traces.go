package vcs

import (
	"cmp"
	"context"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// branches reads what a merge must know of the commits between its base and its sides.
func (m merging) branches(ctx context.Context, base, ours, theirs *commit.Commit) (b table.Branches, err error) {
	b = table.Branches{Base: base.Root, Ours: ours.Root, Theirs: theirs.Root}
	if b.ByUs, err = m.tracesBetween(ctx, base, ours); err == nil {
		b.ByThem, err = m.tracesBetween(ctx, base, theirs)
	}
	return b, err
}

// tracesBetween looks both ways, since the base of a revert or a cherry-pick need not be an ancestor.
func (m merging) tracesBetween(ctx context.Context, base, side *commit.Commit) (table.Traces, error) {
	ahead, aheadErr := m.tracesSince(ctx, base, side)
	behind, behindErr := m.tracesSince(ctx, side, base)
	return table.Across(ahead, behind), cmp.Or(aheadErr, behindErr)
}

// walk has the traces of the commits that head reaches and since does not.
type walk struct {
	since, head *commit.Commit
	traces      table.Traces
}

// tracesSince goes on from an earlier walk if it can. A merge that is tried again keeps other writers off its branch,
// and so reads only the commits that overtook it.
func (m merging) tracesSince(ctx context.Context, since, head *commit.Commit) (traces table.Traces, _ error) {
	excluded := []*commit.Commit{since}
	if earlier, err := m.walkToContinue(ctx, since, head); err != nil {
		return traces, err
	} else if earlier != nil {
		traces.Add(earlier.traces)
		excluded = append(excluded, earlier.head)
	}
	peek := func(ctx context.Context, c *commit.Commit) error {
		_, err := m.tracesOf(ctx, c)
		return err
	}
	commits := commit.LogExcept(ctx, m.source(), []*commit.Commit{head}, excluded)
	for c, err := range chunk.Prefetching(ctx, m.chunks, commits, peek) {
		if err != nil {
			return traces, err
		}
		own, err := m.tracesOf(ctx, c)
		if err != nil {
			return traces, err
		}
		traces.Add(own)
	}
	*m.walks = append(*m.walks, &walk{since, head, traces})
	return traces, nil
}

// walkToContinue finds the latest walk from the same commit to an ancestor of head, or nil.
func (m merging) walkToContinue(ctx context.Context, since, head *commit.Commit) (found *walk, _ error) {
	for _, earlier := range *m.walks {
		if earlier.since.Addr != since.Addr {
			continue
		}
		if leads, err := commit.IsAncestor(ctx, m.source(), earlier.head, head); err != nil {
			return nil, err
		} else if leads {
			found = earlier
		}
	}
	return found, nil
}

// historyStore also reads the commits that are only staged.
func (m merging) historyStore() table.Store {
	return table.Store{Cache: m.store.Cache, Chunks: m.chunks}
}

// tracesOf gives those that a commit made itself, and did not take from one of its parents.
func (m merging) tracesOf(ctx context.Context, c *commit.Commit) (own table.Traces, _ error) {
	store := m.historyStore()
	addedAgain, undone := foldedIn(c.Message)
	for i, addr := range c.Parents {
		parent, err := commit.Load(ctx, m.chunks, addr)
		if err != nil {
			return own, err
		}
		step := table.Step{
			From: parent.Root, To: c.Root, Height: c.Height, IsRevert: strings.HasPrefix(c.Message, revertPrefix+`"`),
		}
		found, err := table.TracesOf(ctx, store, step)
		if err != nil {
			return own, err
		}
		step.IsRevert = undone
		for _, column := range addedAgain {
			if err := cmp.Or(found.NoteAddedAgain(ctx, store, step, column), ctx.Err()); err != nil {
				return own, err
			}
		}
		if i > 0 {
			found.KeepCommon(own)
		}
		if own = found; own.IsEmpty() {
			break
		}
	}
	return own, nil
}
