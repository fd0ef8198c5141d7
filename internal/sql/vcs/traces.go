package vcs

import (
	"cmp"
	"context"
	"iter"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// branches reads what a merge must know of the commits between its base and its sides.
func (m merging) branches(ctx context.Context, base, ours, theirs *commit.Commit) (b merge.Branches, err error) {
	b = merge.Branches{Base: base.Root, Ours: ours.Root, Theirs: theirs.Root}
	if !m.inFull {
		thorough := m
		thorough.inFull = true
		b.InFull = func(ctx context.Context) (merge.Branches, error) { return thorough.branches(ctx, base, ours, theirs) }
	}
	if b.ByUs, err = m.tracesBetween(ctx, base, ours); err == nil {
		b.ByThem, err = m.tracesBetween(ctx, base, theirs)
	}
	b.ToOurs, b.ToTheirs = m.lineage(base, ours, b.ByUs), m.lineage(base, theirs, b.ByThem)
	b.ForeignToUs, b.ForeignToThem = m.foreignSteps(base, ours, b.ByUs), m.foreignSteps(base, theirs, b.ByThem)
	return b, err
}

// tracesBetween looks both ways, since the base of a revert or a cherry-pick need not be an ancestor.
func (m merging) tracesBetween(ctx context.Context, base, side *commit.Commit) (both merge.Traces, _ error) {
	ahead, aheadErr := m.tracesSince(ctx, base, side)
	both.Add(ahead)
	behind, behindErr := m.tracesSince(ctx, side, base)
	both.Add(behind)
	return both, cmp.Or(aheadErr, behindErr)
}

// historyStore also reads the commits that are only staged.
func (m merging) historyStore() table.Store {
	return table.Store{Cache: m.store.Cache, Chunks: m.chunks}
}

// commit writes one. It is routine unless it leaves a trace that every merge across it must see.
func (m merging) commit(
	ctx context.Context, root chunk.Addr, meta commit.Meta, parents ...*commit.Commit,
) (*commit.Commit, error) {
	write := commit.Write
	meta.Mark = max(meta.Mark, serial.Own)
	// A commit whose tables cannot be read is a landmark, and it is for a merge to fail on it.
	own, unread := m.tracesOver(ctx, serial.Commit{Root: root, Message: meta.Message}, parents)
	if unread == nil && own.IsRoutine() && !hasDoubts(meta.Message) {
		write = commit.WriteRoutine
	}
	return write(ctx, m.chunks, m.store.Cache.Nodes(), root, meta, parents...)
}

// tracesOf gives those that a commit made itself, and did not take from one of its parents.
func (m merging) tracesOf(ctx context.Context, c *commit.Commit) (merge.Traces, error) {
	parents, err := commit.LoadParents(ctx, m.chunks, c)
	if err != nil {
		return merge.Traces{}, err
	}
	own, err := m.tracesOver(ctx, c.Commit, parents)
	if err != nil || !mayHideDrops(c) {
		return own, err
	}
	step, err := m.foreignStep(ctx, c, parents[0])
	own.MayHideDrops = step.IsUntold && step.From != step.To || len(step.Doubts) > 0
	return own, err
}

// mayHideDrops reports whether a commit may have dropped and added again a column or a table without a trace, or stands
// for one that may.
func mayHideDrops(c *commit.Commit) bool {
	return len(c.Parents) == 1 && (c.IsForeign() || hasDoubts(c.Message))
}

// foreignStep takes a commit that mayHideDrops. Earlier releases did not mark their reverts either. So one is searched only
// if it names nothing that it has made anew, and the commit whose change it may undo or redo may be Dolt's too.
func (m merging) foreignStep(ctx context.Context, c, parent *commit.Commit) (merge.ForeignStep, error) {
	step := merge.ForeignStep{Step: stepOf(c.Commit, parent), IsUntold: c.IsForeign(), Doubts: doubtsIn(c.Message)}
	if !step.IsUntold || !step.IsRevert {
		return step, nil
	}
	origins, undoes := foldedIn(c.Message)
	step.IsUntold, step.Undoes = len(origins) == 0 && parent.IsForeign(), undoes
	if !step.IsUntold || undoes || len(parent.Parents) == 0 {
		return step, nil
	}
	redone, err := commit.Load(ctx, m.chunks, parent.Parents[0])
	step.IsUntold = err == nil && redone.IsForeign()
	return step, err
}

// foreignSteps takes the traces between the two commits, and like those looks both ways.
func (m merging) foreignSteps(base, side *commit.Commit, traces merge.Traces) merge.ForeignSteps {
	if !traces.MayHideDrops {
		return nil
	}
	return func(ctx context.Context) iter.Seq2[merge.ForeignStep, error] {
		return func(yield func(merge.ForeignStep, error) bool) {
			for _, ends := range [][]*commit.Commit{{side, base}, {base, side}} {
				for c, err := range commit.Landmarks(ctx, m.source(), ends[:1], ends[1:]) {
					var parent *commit.Commit
					if err == nil && mayHideDrops(c) {
						parent, err = commit.Load(ctx, m.chunks, c.Parents[0])
					}
					if err != nil {
						yield(merge.ForeignStep{}, err)
						return
					} else if parent == nil {
						continue
					}
					if step, err := m.foreignStep(ctx, c, parent); !yield(step, err) || err != nil {
						return
					}
				}
			}
		}
	}
}

func (m merging) tracesOver(ctx context.Context, c serial.Commit, parents []*commit.Commit) (merge.Traces, error) {
	origins, _ := foldedIn(c.Message)
	return ownTraces(ctx, m.historyStore(), c, parents, origins)
}

func ownTraces(
	ctx context.Context, store table.Store, c serial.Commit, parents []*commit.Commit, origins []merge.Origin,
) (own merge.Traces, _ error) {
	for i, parent := range parents {
		found, err := merge.TracesOf(ctx, store, stepOf(c, parent), origins...)
		if err != nil {
			return own, err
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

func stepOf(c serial.Commit, parent *commit.Commit) table.Step {
	return table.Step{From: parent.Root, To: c.Root, IsRevert: isRevert(c.Message)}
}
