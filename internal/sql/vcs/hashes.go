package vcs

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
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

// newHomes returns a cache for the database that each commit was last found in.
func newHomes() *addrcache.Cache[string] {
	return addrcache.New(homeCacheBytes, homeBytes, func(database string) int { return homeBytes + len(database) })
}

// commitAt finds a commit by its hash. All databases share one store, so having the chunk is not enough: a ref of this
// database must reach the commit, now or at some position that the node's log still has.
func (t *Tx) commitAt(ctx context.Context, database, hash string) (*commit.Commit, error) {
	c, err := t.storedCommit(ctx, hash)
	if err != nil {
		return nil, err
	}
	if home, _ := t.repo.homes.Get(c.Addr); home == database {
		return c, nil
	}
	s := search{view: t.view, source: t.source(), database: database, wanted: c, tried: make(map[chunk.Addr]bool)}
	if found, err := s.run(ctx); err != nil {
		return nil, err
	} else if !found {
		return nil, noSuchRevision(hash)
	}
	t.repo.homes.Set(c.Addr, database)
	return c, nil
}

func (t *Tx) storedCommit(ctx context.Context, hash string) (*commit.Commit, error) {
	addr, err := chunk.ParseAddr(hash)
	if err != nil {
		return nil, noSuchRevision(hash)
	}
	if present, err := repo.Finds(probing(ctx), t.view, addr); err != nil {
		return nil, err
	} else if !present {
		return nil, noSuchRevision(hash)
	}
	c, err := commit.Load(ctx, t.view, addr)
	if errors.Is(err, serial.ErrMalformed) {
		return nil, noSuchRevision(hash)
	}
	return c, err
}

func noSuchRevision(name string) error {
	if name == "" {
		name = defaultbranch.Initial
	}
	return fmt.Errorf("branch, tag or commit %w: %s", ErrNotFound, name)
}

// search looks for one commit in the history of one database.
type search struct {
	view     repo.View
	source   tree.Source
	database string
	wanted   *commit.Commit
	// tried has the targets that were looked under. Many refs share one.
	tried map[chunk.Addr]bool
}

// run tries the cheap and likely places first.
func (s search) run(ctx context.Context) (bool, error) {
	main, err := defaultbranch.Find(ctx, s.view, s.database)
	if err != nil {
		return false, err
	}
	if found, err := s.under(ctx, main.Target); found || err != nil {
		return found, err
	}
	head, oldest := s.view.Head().Position, s.view.OldestEvent()
	if found, err := s.inLog(ctx, max(oldest, head-min(head, recentEntries))); found || unlessPruned(err) != nil {
		return found, err
	}
	for ref, err := range s.view.Refs(s.database, "refs/") {
		if err != nil {
			return false, err
		}
		if found, err := s.under(ctx, ref.Target); found || err != nil {
			return found, err
		}
	}
	return s.inLog(ctx, oldest)
}

// inLog reports whether an entry after a position gave a ref the commit, or left it behind by a delete or a forced move.
func (s search) inLog(ctx context.Context, after reflog.Position) (bool, error) {
	for event, err := range s.view.Events(after) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return false, err
		}
		for _, c := range event.Changes {
			switch {
			case c.Ref.Database != s.database || c.Ref.IsProperty():
			case c.New == s.wanted.Addr:
				return true, nil
			case c.Kind != reflog.Move:
				// What a ref has left may have been collected.
				if found, err := s.under(probing(ctx), c.Old); found || unlessMissing(err) != nil {
					return found, err
				}
			}
		}
	}
	return false, nil
}

// under reports whether a ref's target reaches the commit. One that is zero reaches nothing.
func (s search) under(ctx context.Context, target chunk.Addr) (bool, error) {
	if err := ctx.Err(); err != nil || target.IsZero() || s.tried[target] {
		return false, err
	}
	head, err := commit.Peel(ctx, s.view, target)
	if err != nil {
		return false, err
	}
	found, err := commit.IsAncestor(ctx, s.source, s.wanted, head)
	s.tried[target] = err == nil
	return found, err
}

func unlessMissing(err error) error {
	if chunk.IsMissing(err) {
		return nil
	}
	return err
}

func unlessPruned(err error) error {
	if _, pruned := errors.AsType[*reflog.PrunedError](err); pruned {
		return nil
	}
	return err
}
