package vcs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// A way follows one line of commits. What a merge on it has brought from its other parent is one leg, as if it had been
// squashed: the ways to the merge's own two sides give its origins.

// wayfinder works out the leg of each merge only once, however many ways cross it.
type wayfinder struct {
	merging
	// brought is keyed by a merge and the parent from which it is seen.
	brought map[[2]chunk.Addr][]merge.Origin
	// known has the commits that the transaction's walks know, so that each of many reverts need not read the others again.
	known map[chunk.Addr]*step
}

// lineage takes the traces between the two commits.
func (m merging) lineage(p parting, traces merge.Traces) *merge.Lineage {
	return merge.NewLineage(func(ctx *sql.Context, inFull bool) (merge.Way, merge.Way, error) {
		if !inFull && !traces.Reshape() {
			return merge.DirectWays(p.base.Root, p.side.Root)
		}
		return m.wayfinder().waysFrom(ctx, p, inFull)
	})
}

// fullLineage is for commits whose traces are not known.
func (m merging) fullLineage(base, side *commit.Commit) *merge.Lineage {
	return merge.NewLineage(func(ctx *sql.Context, inFull bool) (merge.Way, merge.Way, error) {
		return m.wayfinder().ways(ctx, base, side, inFull)
	})
}

// Lineage relates the tables of two commits. The transaction must have resolved a name already.
func (t *Tx) Lineage(from, to *commit.Commit) *merge.Lineage {
	return merge.NewLineage(func(ctx *sql.Context, inFull bool) (merge.Way, merge.Way, error) {
		store := t.Committed()
		m := merging{chunks: &scratch{under: store.Chunks}, store: store, walks: new([]*walk)}
		return m.wayfinder().ways(ctx, from, to, inFull)
	})
}

func (m merging) wayfinder() wayfinder {
	f := wayfinder{merging: m, brought: map[[2]chunk.Addr][]merge.Origin{}, known: map[chunk.Addr]*step{}}
	for _, w := range *m.walks {
		for i := range w.steps {
			f.known[w.steps[i].commit.Addr] = &w.steps[i]
		}
	}
	f.walks = new([]*walk)
	return f
}

func (f wayfinder) ways(ctx *sql.Context, base, side *commit.Commit, inFull bool) (behind, ahead merge.Way, _ error) {
	p, err := f.partingOf(ctx, base, side)
	if err != nil {
		return behind, ahead, err
	}
	return f.waysFrom(ctx, p, inFull)
}

func (f wayfinder) waysFrom(ctx *sql.Context, p parting, inFull bool) (behind, ahead merge.Way, _ error) {
	if f.inFull = inFull; !p.isKnown() {
		return merge.DirectWays(p.base.Root, p.side.Root, unknownLeg(p.base, p.side))
	}
	behind, behindErr := f.way(ctx, p.underBase, p.base)
	ahead, aheadErr := f.way(ctx, p.underSide, p.side)
	ahead.MayRetell = p.mayRetell
	if err := cmp.Or(behindErr, aheadErr); err != nil || len(behind.Legs) == 0 || len(ahead.Legs) == 0 || p.underBase != p.underSide {
		return behind, ahead, err
	}
	forks, err := commit.MergeBases(ctx, f.source(), p.base, p.side)
	ahead.Overlaps = len(forks) > 1
	return behind, ahead, err
}

// unknownLeg is for commits that nothing relates.
func unknownLeg(from, to *commit.Commit) merge.Leg {
	return merge.Leg{Step: table.Step{From: from.Root, To: to.Root}, Origins: []merge.Origin{{Kind: merge.StepsUnknown}}}
}

// way leads from a commit to one of its descendants.
func (f wayfinder) way(ctx *sql.Context, from, to *commit.Commit) (merge.Way, error) {
	way := merge.Way{From: from.Root}
	from, fromErr := f.leap(ctx, from)
	at, err := f.leap(ctx, to)
	for err = cmp.Or(fromErr, err); err == nil && at.Height > from.Height; {
		var leg *merge.Leg
		if leg, at, err = f.stepBack(ctx, at, from); leg != nil {
			way.Legs = append(way.Legs, *leg)
		}
		if err = cmp.Or(err, ctx.Err()); err == nil {
			at, err = f.leap(ctx, at)
		}
	}
	slices.Reverse(way.Legs)
	return way, err
}

// maxPast bounds the landmarks that are read for the past of a revert.
const maxPast = 4096

// past leads to a commit from the first of its history, or from maxPast landmarks before it.
func (f wayfinder) past(ctx *sql.Context, to *commit.Commit) (merge.Way, error) {
	f.inFull = false
	from := to
	for i := 0; i < maxPast && len(from.Parents) > 0; i++ {
		parent, err := commit.Load(ctx, f.chunks, from.Parents[0])
		if err == nil {
			from, err = f.leap(ctx, parent)
		}
		if err != nil {
			return merge.Way{}, err
		}
	}
	return f.way(ctx, from, to)
}

func (f wayfinder) leap(ctx context.Context, c *commit.Commit) (*commit.Commit, error) {
	if f.inFull {
		return c, nil
	}
	return c.NearestLandmark(ctx, f.source())
}

// stepBack gives a parent of c that descends from an ancestor, and the leg from it unless that is routine.
func (f wayfinder) stepBack(ctx *sql.Context, c, ancestor *commit.Commit) (*merge.Leg, *commit.Commit, error) {
	parents, err := f.parentsOf(ctx, c)
	if err != nil || len(parents) == 0 {
		return nil, ancestor, err
	}
	var leg merge.Leg
	if len(parents) == 1 {
		var told account
		told, err = f.accountOf(ctx, c, parents)
		leg.Step, leg.Origins, leg.Undoes = told.stepOver(c.Root, parents[0]), told.origins, told.revert == serial.Undoes
		leg.TellsAll, leg.IsUnmarked = told.tellsAll, !told.tellsAll
		leg.MayBeSeveral = c.Mark != serial.Noted && !IsUnnamed(c)
	} else if err = f.sortParents(ctx, parents, ancestor); err == nil {
		leg.Step = table.Step{From: parents[0].Root, To: c.Root}
		leg.Origins, err = f.broughtBy(ctx, c, parents[0], parents[1])
	}
	if err != nil {
		return nil, nil, err
	}
	var traces merge.Traces
	if known := f.known[c.Addr]; known != nil && len(parents) == 1 {
		traces = known.traces
	} else {
		traces, err = merge.TracesOf(ctx, f.historyStore(), leg.Step, leg.Origins...)
	}
	if leg.OnlyRows = traces.OnlyRows(); traces.IsRoutine() {
		return nil, parents[0], err
	}
	return &leg, parents[0], err
}

func (f wayfinder) parentsOf(ctx context.Context, c *commit.Commit) ([]*commit.Commit, error) {
	if len(c.Parents) == 1 && f.known[c.Parents[0]] != nil {
		return []*commit.Commit{f.known[c.Parents[0]].commit}, nil
	}
	return commit.LoadParents(ctx, f.chunks, c)
}

// sortParents puts first the one to follow: a descendant of ancestor, and if possible of the other parents too.
func (f wayfinder) sortParents(ctx context.Context, parents []*commit.Commit, ancestor *commit.Commit) error {
	for i := 1; i < len(parents); i++ {
		leads, leadsErr := commit.IsAncestor(ctx, f.source(), ancestor, parents[0])
		isBehind, behindErr := commit.IsAncestor(ctx, f.source(), parents[0], parents[i])
		if err := cmp.Or(leadsErr, behindErr); err != nil {
			return err
		} else if !leads || isBehind {
			parents[0], parents[i] = parents[i], parents[0]
		}
	}
	return nil
}

// broughtBy gives the origins of what a merge has brought to ours.
func (f wayfinder) broughtBy(ctx *sql.Context, merged, ours, theirs *commit.Commit) ([]merge.Origin, error) {
	key := [2]chunk.Addr{merged.Addr, ours.Addr}
	if origins, known := f.brought[key]; known {
		return origins, nil
	}
	f.inFull = false
	shown, shownErr := merge.TracesOf(ctx, f.historyStore(), table.Step{From: ours.Root, To: merged.Root})
	traces, err := f.tracesSince(ctx, ours, theirs)
	if err = cmp.Or(shownErr, err); err != nil || !shown.Reshape() && !traces.Reshape() {
		return nil, err
	}
	base, err := commit.MergeBase(ctx, f.source(), ours, theirs)
	if errors.Is(err, commit.ErrUnrelated) {
		return unknownLeg(ours, merged).Origins, nil
	} else if err != nil {
		return nil, err
	}
	to := func(side *commit.Commit) *merge.Lineage {
		return merge.NewLineage(func(ctx *sql.Context, inFull bool) (merge.Way, merge.Way, error) {
			return f.ways(ctx, base, side, inFull)
		})
	}
	b := merge.Branches{Base: base.Root, Ours: ours.Root, Theirs: theirs.Root, ToOurs: to(ours), ToTheirs: to(theirs)}
	f.brought[key], err = b.Origins(ctx, f.historyStore(), merged.Root)
	return f.brought[key], err
}
