package vcs

import (
	"context"
	"iter"

	"github.com/dolthub/go-mysql-server/sql"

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
	if b.ByUs, b.ToOurs, b.ForeignToUs, err = m.between(ctx, base, ours); err == nil {
		b.ByThem, b.ToTheirs, b.ForeignToThem, err = m.between(ctx, base, theirs)
	}
	return b, err
}

// between is branches for one side.
func (m merging) between(
	ctx context.Context, base, side *commit.Commit,
) (traces merge.Traces, _ *merge.Lineage, foreign merge.ForeignSteps, _ error) {
	p, err := m.partingOf(ctx, base, side)
	if err != nil {
		return traces, nil, nil, err
	} else if !p.isKnown() {
		leg := unknownLeg(base, side)
		traces, err = merge.TracesOf(ctx, m.historyStore(), leg.Step, leg.Origins...)
		return traces, m.lineage(p, traces), nil, err
	}
	for _, s := range p.segments() {
		found, err := m.tracesSince(ctx, s.since, s.head)
		if err != nil {
			return traces, nil, nil, err
		}
		traces.Add(found)
	}
	if traces.MayHideDrops {
		foreign = m.foreignSteps(p.segments())
	}
	return traces, m.lineage(p, traces), foreign, nil
}

// historyStore only reads.
func (m merging) historyStore() table.Store {
	return table.Store{Cache: m.store.Cache, Chunks: m.chunks}
}

// commit writes one that has nothing to tell.
func (m merging) commit(
	ctx context.Context, root chunk.Addr, meta commit.Meta, parents ...*commit.Commit,
) (*commit.Commit, error) {
	return m.commitWith(ctx, notes{}, root, meta, parents...)
}

// commitWith writes a commit, which is routine unless it leaves a trace that every merge across it must see.
func (m merging) commitWith(
	ctx context.Context, n notes, root chunk.Addr, meta commit.Meta, parents ...*commit.Commit,
) (*commit.Commit, error) {
	write := commit.Write
	if meta.Mark != serial.OwnMerge {
		meta = n.onto(meta)
	}
	// A commit whose tables cannot be read is a landmark, and it is for a merge to fail on it.
	own, unread := ownTraces(ctx, m.historyStore(), root, parents, account{notes: n})
	if unread == nil && own.IsRoutine() && meta.Notes.Bytes == 0 {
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
	told, err := m.accountOf(ctx, c, parents)
	if err != nil {
		return merge.Traces{}, err
	}
	own, err := ownTraces(ctx, m.historyStore(), c.Root, parents, told)
	own.MayHideDrops = len(parents) == 1 && (len(told.doubts) > 0 || (c.IsForeign() || told.mayRevert) && c.Root != parents[0].Root)
	return own, err
}

// foreignSteps yields the commits that may have dropped and added again a column or a table without a trace, or that stand
// for ones that may.
func (m merging) foreignSteps(segments []segment) merge.ForeignSteps {
	for i, s := range segments {
		way := func(ctx *sql.Context) (merge.Way, error) { return m.wayfinder().past(ctx, s.head) }
		segments[i].past = &merge.Past{Way: way, Steps: m.foreignStepsIn(segment{head: s.head})}
	}
	return m.foreignStepsIn(segments...)
}

func (m merging) foreignStepsIn(segments ...segment) merge.ForeignSteps {
	return func(ctx context.Context) iter.Seq2[merge.ForeignStep, error] {
		return func(yield func(merge.ForeignStep, error) bool) {
			for _, s := range segments {
				for c, err := range commit.Landmarks(ctx, m.source(), []*commit.Commit{s.head}, s.excluded()) {
					var step *merge.ForeignStep
					if err == nil {
						step, err = m.foreignStep(ctx, c, s.past)
					}
					if err != nil {
						yield(merge.ForeignStep{}, err)
						return
					} else if step != nil && !yield(*step, nil) {
						return
					}
				}
			}
		}
	}
}

// foreignStep gives nil for a commit that is none.
func (m merging) foreignStep(ctx context.Context, c *commit.Commit, past *merge.Past) (*merge.ForeignStep, error) {
	if len(c.Parents) != 1 || !isUnvouched(c) && c.Notes.Bytes == 0 {
		return nil, nil
	}
	parents, err := commit.LoadParents(ctx, m.chunks, c)
	if err != nil {
		return nil, err
	}
	told, err := m.accountOf(ctx, c, parents)
	step := &merge.ForeignStep{Step: told.stepOver(c.Root, parents[0]), IsUntold: c.IsForeign(), Doubts: told.doubts}
	if told.mayRevert {
		step.Past = past
	}
	return step, err
}

func ownTraces(
	ctx context.Context, store table.Store, root chunk.Addr, parents []*commit.Commit, told account,
) (own merge.Traces, _ error) {
	for i, parent := range parents {
		found, err := merge.TracesOf(ctx, store, told.stepOver(root, parent), told.origins...)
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

func (a account) stepOver(root chunk.Addr, parent *commit.Commit) table.Step {
	return table.Step{From: parent.Root, To: root, IsRevert: a.revert != serial.NoRevert}
}
