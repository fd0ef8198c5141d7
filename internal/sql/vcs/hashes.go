package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	homeCacheBytes = 1 << 20
	homeBytes      = 128
	// recentEntries is how much of the log's end is tried before all refs are. Most hashes come from the change feed.
	recentEntries = 256
)

// home says that a ref of a database reached a commit at a position.
type home struct {
	database string
	position reflog.Position
}

// newHomes returns a cache for where each commit was last found.
func newHomes() *addrcache.Cache[home] {
	return addrcache.New(homeCacheBytes, homeBytes, func(h home) int { return homeBytes + len(h.database) })
}

// commitAt finds a commit by its hash. All databases share one store, so having the chunk is not enough: a ref of this
// database that the user may read must reach the commit, now or at some position from the floor on.
func (t *Tx) commitAt(ctx context.Context, database, hash string) (*commit.Commit, error) {
	addr, err := chunk.ParseAddr(hash)
	if err != nil {
		return nil, noSuchRevision(hash)
	}
	c, err := t.oldCommit(ctx, addr)
	if err != nil || c == nil {
		return nil, cmp.Or(err, noSuchRevision(hash))
	}
	last, _ := t.repo.homes.Get(addr)
	readsAll := t.rights.GrantedBy(last.position).Reads(reflog.Ref{Database: database})
	if readsAll && last.database == database && last.position >= t.floor() {
		return c, nil
	}
	position, err := search{t, database, c}.run(ctx)
	if err != nil {
		return nil, err
	} else if position == 0 {
		return nil, t.unlessFilling(ctx, noSuchRevision(hash))
	}
	t.repo.homes.Set(addr, home{database, position})
	return c, nil
}

// salvage is commitAt where damage hides which refs reached a commit. That does not matter to a user who may read all of
// them, and an archive's damaged data may have the only copy.
func (t *Tx) salvage(ctx context.Context, hash string, damage error) (*commit.Commit, error) {
	addr, notHash := chunk.ParseAddr(hash)
	if notHash != nil || t.rights.Role < access.ReadOnly {
		return nil, damage
	}
	c, err := t.storedCommit(ctx, addr)
	if c == nil {
		return nil, cmp.Or(err, damage)
	}
	return c, nil
}

// oldCommit is storedCommit for a commit that no ref may reach any more. A replica asks its upstreams for such a one.
func (t *Tx) oldCommit(ctx context.Context, addr chunk.Addr) (*commit.Commit, error) {
	present, err := t.view.Has(addr)
	if err != nil {
		return nil, err
	}
	if !present && (visitor{t}).voterLacks(ctx, addr) {
		return nil, nil
	} else if !present {
		t.readThrough()
	}
	return t.storedCommit(ctx, addr)
}

// storedCommit returns nil if there is no such chunk, or it is not a commit.
func (t *Tx) storedCommit(ctx context.Context, addr chunk.Addr) (*commit.Commit, error) {
	if present, err := repo.Finds(Probing(ctx), t.view, addr); !present || err != nil {
		return nil, err
	}
	c, err := commit.Load(ctx, t.view, addr)
	if errors.Is(err, serial.ErrMalformed) {
		return nil, nil
	}
	return c, err
}

// Ancestor returns the commit with a hash if that is head or one of its ancestors, and else nil.
func (t *Tx) Ancestor(ctx context.Context, head *commit.Commit, hash string) (*commit.Commit, error) {
	addr, malformed := chunk.ParseAddr(hash)
	if malformed != nil || addr.String() != hash {
		return nil, nil
	}
	c, err := t.storedCommit(ctx, addr)
	if c == nil {
		return nil, err
	}
	if reached, err := commit.IsAncestor(ctx, t.History(), c, head); !reached {
		return nil, err
	}
	return c, nil
}

func noSuchRevision(name string) error {
	if name == "" {
		name = defaultbranch.Initial
	}
	return fmt.Errorf("branch, tag or commit %w: %s", ErrNotFound, name)
}

// search looks for one commit in the history of one database.
type search struct {
	*Tx
	database string
	wanted   *commit.Commit
}

// sighting is a commit or a tag that a ref pointed at, at a position.
type sighting struct {
	target   chunk.Addr
	position reflog.Position
}

type sightings = iter.Seq2[sighting, error]

// run returns a position at which a ref reached the commit, or zero. It tries the cheap and likely places first.
func (s search) run(ctx context.Context) (reflog.Position, error) {
	head, oldest := s.view.Head().Position, s.keptLog()
	main, err := defaultbranch.Find(ctx, s.rights.Filter(s.view), s.database)
	if err != nil {
		return 0, err
	}
	// A node that does not keep the default branch would need an upstream to walk it, and may keep a ref that will do.
	if present, err := s.view.Has(main.Target); err != nil {
		return 0, err
	} else if !present && main.Exists() {
		if position, err := s.under(ctx, s.onDisk(s.inRefs())); position != 0 || err != nil {
			return position, err
		}
	}
	if position, err := s.under(ctx, chunk.Each([]sighting{{main.Target, head}})); position != 0 || err != nil {
		return position, err
	}
	recent := s.inLog(ctx, max(oldest, s.view.Head().Holes().Back(head, recentEntries)), true)
	if position, err := s.among(recent); position != 0 || unlessPruned(err) != nil {
		return position, err
	}
	if position, err := s.among(s.inRefs()); position != 0 || err != nil {
		return position, err
	}
	if position, err := s.among(s.inLog(ctx, oldest, true)); position != 0 || err != nil {
		return position, err
	}
	if position, err := s.under(ctx, s.inRefs()); position != 0 || err != nil {
		return position, err
	}
	s.readThrough()
	return s.under(Probing(ctx), s.inLog(ctx, oldest, false))
}

func (s search) inRefs() sightings {
	return func(yield func(sighting, error) bool) {
		head := s.view.Head().Position
		for ref, err := range s.rights.Filter(s.view).Refs(s.database, "refs/") {
			if !yield(sighting{ref.Target, head}, err) {
				return
			}
		}
	}
}

// onDisk leaves out the targets that the node would have to read through. It yields none unless the node has the
// commit, since a node that has a target has all under it.
func (s search) onDisk(targets sightings) sightings {
	return func(yield func(sighting, error) bool) {
		if present, _ := s.view.Has(s.wanted.Addr); !present {
			return
		}
		for seen, err := range targets {
			if present, _ := s.view.Has(seen.target); (present || err != nil) && !yield(seen, err) {
				return
			}
		}
	}
}

// inLog yields the targets that refs left after a position. Those that they left by moving forwards are under a later
// target, and come only if moves is set.
func (s search) inLog(ctx context.Context, after reflog.Position, moves bool) sightings {
	return func(yield func(sighting, error) bool) {
		for event, err := range repo.Everything(s.rights.Filter(s.view), after) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(sighting{}, err)
				return
			}
			for _, c := range event.Changes {
				wanted := c.Ref.Database == s.database && !c.Ref.IsProperty() && (moves || c.Kind != reflog.Move)
				if wanted && !yield(sighting{c.Old, event.After}, nil) {
					return
				}
			}
		}
	}
}

// among finds the commit itself among some targets. It reads no chunk.
func (s search) among(targets sightings) (reflog.Position, error) {
	for seen, err := range targets {
		if err != nil {
			return 0, err
		}
		if seen.target == s.wanted.Addr {
			return seen.position, nil
		}
	}
	return 0, nil
}

// under finds the commit among the ancestors of some targets.
func (s search) under(ctx context.Context, targets sightings) (reflog.Position, error) {
	// Many refs share one target.
	tried := map[chunk.Addr]bool{{}: true}
	reads := func(ctx context.Context, seen sighting) (err error) {
		if !tried[seen.target] {
			_, err = s.isUnder(ctx, seen.target)
		}
		return err
	}
	for seen, err := range chunk.Prefetching(ctx, s.view, targets, reads) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return 0, err
		}
		if tried[seen.target] {
			continue
		}
		tried[seen.target] = true
		// What a ref has left may have been collected.
		if found, err := s.isUnder(ctx, seen.target); err != nil && !(isProbing(ctx) && chunk.IsMissing(err)) {
			return 0, err
		} else if found {
			return seen.position, nil
		}
	}
	return 0, nil
}

func (s search) isUnder(ctx context.Context, target chunk.Addr) (bool, error) {
	head, err := commit.Peel(ctx, s.view, target)
	if err != nil {
		return false, err
	}
	return commit.IsAncestor(ctx, s.History(), s.wanted, head)
}

func unlessPruned(err error) error {
	if _, pruned := errors.AsType[*reflog.PrunedError](err); pruned {
		return nil
	}
	return err
}
