package undo

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// ancestryCacheBytes holds the lists of ancestors, which the heads of a database mostly share.
const ancestryCacheBytes = 16 << 20

// arrivals tells whose a commit is: the login's whose entry first made a ref of the database reach it. The names in a
// commit count for nothing, since one that is pushed can have any.
type arrivals struct {
	// start has the target of each changed ref before its first change.
	start   map[string]chunk.Addr
	inOrder []arrival
}

type arrival struct {
	target chunk.Addr
	login  string
}

// share is what a commit has of one user's work.
type share struct {
	// carries says that its own change is the user's, or repeats one that is.
	carries bool
	// inHistory says that it, or an ancestor, is the user's.
	inHistory bool
	// copier is another login who repeated a change of the user, in it or in an ancestor.
	copier string
}

func (a *arrivals) note(c reflog.Change, login string) {
	if c.Ref.IsProperty() {
		return
	}
	if _, seen := a.start[c.Ref.Name]; !seen {
		a.start[c.Ref.Name] = c.Old
	}
	if c.Kind != reflog.Delete {
		a.inOrder = append(a.inOrder, arrival{c.New, login})
	}
}

// trace returns a user's share in each target that has arrived.
func (a *arrivals) trace(ctx context.Context, view repo.View, database, user string) (map[chunk.Addr]share, error) {
	t := tracer{
		source: tree.Source{Chunks: view, Cache: tree.NewCache(ancestryCacheBytes)}, user: user,
		shares: map[chunk.Addr]share{}, old: map[chunk.Addr]bool{},
	}
	start := slices.Collect(maps.Values(a.start))
	for live, err := range view.Refs(database, "") {
		if err != nil {
			return nil, err
		} else if _, changed := a.start[live.Name]; !changed && !live.IsProperty() {
			start = append(start, live.Target)
		}
	}
	for _, target := range start {
		if head, err := t.load(ctx, target); err != nil {
			return nil, err
		} else if head != nil && !t.old[head.Addr] {
			t.oldHeads, t.old[head.Addr] = append(t.oldHeads, head), true
		}
	}
	slices.SortFunc(t.oldHeads, highestFirst)
	for _, arrived := range a.inOrder {
		if err := t.add(ctx, arrived); err != nil {
			return nil, err
		}
	}
	return t.shares, nil
}

func highestFirst(a, b *commit.Commit) int { return cmp.Compare(b.Height, a.Height) }

type tracer struct {
	source tree.Source
	user   string
	// oldHeads reach the commits that were there at the start, and old has those that were met.
	oldHeads []*commit.Commit
	old      map[chunk.Addr]bool
	// shares has every commit that has arrived since, and the tags of those.
	shares map[chunk.Addr]share
}

// load returns nil for no target, and for one that a promotion has lost.
func (t *tracer) load(ctx context.Context, target chunk.Addr) (c *commit.Commit, err error) {
	if !target.IsZero() {
		if c, err = commit.Peel(ctx, t.source.Chunks, target); chunk.IsMissing(err) {
			c, err = nil, nil
		}
	}
	return c, cmp.Or(err, ctx.Err())
}

func (t *tracer) add(ctx context.Context, arrived arrival) error {
	head, err := t.load(ctx, arrived.target)
	if head == nil || err != nil {
		return err
	}
	brought, err := t.newUnder(ctx, head)
	if err != nil {
		return err
	}
	for _, c := range slices.Backward(brought) {
		s := share{carries: true, inHistory: true}
		if arrived.login != t.user {
			if s, err = t.shareByCopy(ctx, c.Origin, arrived.login); err != nil {
				return err
			}
		}
		for _, addr := range c.Parents {
			parent := t.shares[addr]
			s.inHistory, s.copier = s.inHistory || parent.inHistory, cmp.Or(s.copier, parent.copier)
		}
		t.shares[c.Addr] = s
	}
	if t.hasArrived(head.Addr) {
		t.shares[arrived.target] = t.shares[head.Addr]
	}
	return nil
}

func (t *tracer) hasArrived(addr chunk.Addr) bool {
	_, has := t.shares[addr]
	return has
}

// newUnder returns the commits that a head is the first to reach, the highest first.
func (t *tracer) newUnder(ctx context.Context, head *commit.Commit) (brought []*commit.Commit, _ error) {
	for waiting := []chunk.Addr{head.Addr}; len(waiting) > 0; waiting = waiting[1:] {
		addr := waiting[0]
		if t.hasArrived(addr) || t.old[addr] {
			continue
		}
		c, err := commit.Load(ctx, t.source.Chunks, addr)
		if err != nil {
			return nil, err
		}
		if old, err := t.isOld(ctx, c); err != nil {
			return nil, err
		} else if old {
			t.old[addr] = true
		} else {
			t.shares[addr], brought, waiting = share{}, append(brought, c), append(waiting, c.Parents...)
		}
	}
	slices.SortFunc(brought, highestFirst)
	return brought, nil
}

func (t *tracer) isOld(ctx context.Context, c *commit.Commit) (bool, error) {
	if slices.ContainsFunc(c.Parents, t.hasArrived) {
		return false, nil
	}
	for _, head := range t.oldHeads {
		if head.Height <= c.Height {
			break
		} else if reaches, err := commit.IsAncestor(ctx, t.source, c, head); reaches || err != nil {
			return reaches, err
		}
	}
	return false, ctx.Err()
}

// shareByCopy is the user's share in another login's commit, its parents aside.
func (t *tracer) shareByCopy(ctx context.Context, origin serial.Origin, login string) (share, error) {
	if t.shares[origin.To] == (share{}) {
		return share{}, nil
	}
	to, err := commit.Load(ctx, t.source.Chunks, origin.To)
	if err != nil {
		return share{}, err
	}
	var excluded []*commit.Commit
	if from, err := t.load(ctx, origin.From); err != nil {
		return share{}, err
	} else if from != nil {
		excluded = append(excluded, from)
	}
	for c, err := range commit.LogExcept(ctx, t.source, []*commit.Commit{to}, excluded) {
		if err != nil {
			return share{}, err
		} else if t.shares[c.Addr].carries {
			return share{carries: true, copier: cmp.Or(login, "someone")}, nil
		}
	}
	return share{}, nil
}
