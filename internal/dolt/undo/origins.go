package undo

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// origins finds the commits with which the user's changes begin. A commit is that of whoever first brought it to the
// database, whatever committer it names.
type origins struct {
	// before has the target that each changed ref had at the position, and since is the time of the first change.
	before map[string]chunk.Addr
	since  time.Time
	// arrivals are those that have yet to be traced, in order.
	arrivals []arrival

	// old is nil until it is needed. It has what the refs reached at the position.
	old   *ancestry
	seen  map[chunk.Addr]bool
	edits edits
	// partial has the user's commits of which edits lacks some, and undecided those of others that may repeat just these.
	partial   []step
	undecided map[*commit.Commit][]step
	// starts has the root values on which the user's changes of each ref begin.
	starts map[chunk.Addr]bool
	// firsts are those from which the rest descend: about one for each ref. latest has the last of each ref.
	firsts []*commit.Commit
	latest map[string][]*commit.Commit
	// lacksOne says that a promotion has given up a commit of the user, so that its copies cannot be told from other commits.
	lacksOne bool
}

// arrival is a change that may have brought new commits.
type arrival struct {
	ref      string
	from, to chunk.Addr
	// undone says that it is one of the user's that are taken back.
	undone bool
}

// note takes every change of the database, selected or not.
func (o *origins) note(c reflog.Change, in reflog.Event, undone bool) {
	if o.before == nil {
		*o = origins{
			before: map[string]chunk.Addr{}, since: in.Time, seen: map[chunk.Addr]bool{}, edits: newEdits(),
			latest: map[string][]*commit.Commit{}, undecided: map[*commit.Commit][]step{}, starts: map[chunk.Addr]bool{},
		}
	}
	if _, changed := o.before[c.Ref.Name]; !changed {
		o.before[c.Ref.Name], o.seen[c.Old] = c.Old, true
	}
	if c.Kind != reflog.Delete {
		o.arrivals = append(o.arrivals, arrival{c.Ref.Name, c.Old, c.New, undone})
	}
}

// tracing is the work of origins in one view.
type tracing struct {
	*origins
	view     repo.View
	source   tree.Source
	database string
}

func (t tracing) firstCommits(ctx context.Context) ([]*commit.Commit, error) {
	for ; len(t.arrivals) > 0; t.arrivals = t.arrivals[1:] {
		a := t.arrivals[0]
		brought, err := t.newCommits(ctx, a)
		if err != nil {
			return nil, err
		}
		for _, c := range brought {
			if err := t.judge(ctx, a, c); err != nil {
				return nil, err
			}
		}
	}
	err := t.decideRest(ctx)
	return t.firsts, err
}

func (t tracing) decideRest(ctx context.Context) error {
	rest, err := t.edits.relearn(ctx, t.source, t.partial, slices.Concat(slices.Collect(maps.Values(t.undecided))...))
	if rest == nil {
		return err
	}
	for c, steps := range t.undecided {
		if recurs, err := rest.recurIn(ctx, t.source, steps...); err != nil {
			return err
		} else if recurs {
			t.firsts = append(t.firsts, c)
		}
	}
	clear(t.undecided)
	return nil
}

// newCommits returns those that an arrival has brought, the lowest first.
func (t tracing) newCommits(ctx context.Context, a arrival) (brought []*commit.Commit, _ error) {
	for waiting := []chunk.Addr{a.to}; len(waiting) > 0; waiting = waiting[1:] {
		if t.seen[waiting[0]] {
			continue
		}
		c, err := commitIfPresent(ctx, t.view, waiting[0])
		if err != nil {
			return nil, err
		} else if c == nil || t.seen[c.Addr] { // a tag has led to it
			t.lacksOne = t.lacksOne || c == nil && a.undone
			continue
		}
		t.seen[c.Addr] = true
		if isOld, err := t.isOld(ctx, c); err != nil {
			return nil, err
		} else if !isOld {
			brought, waiting = append(brought, c), append(waiting, c.Parents...)
		}
	}
	slices.SortFunc(brought, func(a, b *commit.Commit) int { return cmp.Compare(a.Height, b.Height) })
	return brought, ctx.Err()
}

// isOld reports whether a ref reached a commit at the position.
func (t tracing) isOld(ctx context.Context, c *commit.Commit) (bool, error) {
	if c.Committer.Time.After(t.since) {
		return false, nil
	}
	if t.old == nil {
		targets := map[chunk.Addr]bool{}
		for target := range maps.Values(t.before) {
			targets[target] = true
		}
		for live, err := range t.view.Refs(t.database, "refs/") {
			if err != nil {
				return false, err
			} else if _, changed := t.before[live.Name]; !changed {
				targets[live.Target] = true
			}
		}
		var heads []*commit.Commit
		for target := range targets {
			if head, err := commitIfPresent(ctx, t.view, target); err != nil {
				return false, err
			} else if head != nil {
				heads = append(heads, head)
			}
		}
		t.old = newAncestry(heads)
	}
	return t.old.has(ctx, t.source, c)
}

// judge counts a new commit if it is the user's, or a copy of one. What may be the copy of a commit that is lacking
// stands in for that. It may come long after the promotion, from a clone.
func (t tracing) judge(ctx context.Context, a arrival, c *commit.Commit) error {
	isPlainWrite := c.Message == commit.UnnamedMessage && c.Author.Name == c.Committer.Name &&
		slices.Equal(c.Parents, []chunk.Addr{a.from})
	mayBeCopy := !a.undone && len(c.Parents) <= 1 && !isPlainWrite
	counts := a.undone || mayBeCopy && t.lacksOne
	if !counts && (!mayBeCopy || len(t.firsts) == 0) {
		return nil
	}
	steps, err := t.stepsTo(ctx, c, counts)
	if err != nil {
		return err
	}
	if !counts {
		if counts, err = t.edits.recurIn(ctx, t.source, steps...); !counts && len(t.partial) > 0 {
			t.undecided[c] = steps
		}
	} else if len(steps) > 0 {
		var isPartial bool
		if isPartial, err = t.edits.learn(ctx, t.source, steps[0]); isPartial {
			t.partial = append(t.partial, steps[0])
		}
	}
	if !counts || err != nil {
		return err
	}
	descends, err := descendsFromAny(ctx, t.source, c, t.latest[a.ref])
	if !descends {
		t.firsts, t.latest[a.ref] = append(t.firsts, c), []*commit.Commit{c}
		if a.undone && len(steps) > 0 {
			t.starts[steps[0].from] = true
		}
	}
	return err
}

// stepsTo gives that from a commit's first parent. Another's commit that has tables and no parent, as a first publication
// has, is compared with what the user began on. That shows deletes too, and costs only as much as has changed since.
func (t tracing) stepsTo(ctx context.Context, c *commit.Commit, isUsers bool) (steps []step, _ error) {
	if len(c.Parents) > 0 {
		parent, err := commit.Load(ctx, t.view, c.Parents[0])
		if err != nil {
			return nil, err
		}
		return []step{{parent.Root, c.Root}}, nil
	}
	root, err := commit.LoadRoot(ctx, t.source, c.Root)
	if err != nil || isUsers || root.Tables.Count() == 0 {
		return nil, err
	}
	for start := range t.starts {
		steps = append(steps, step{start, c.Root})
	}
	return steps, nil
}
