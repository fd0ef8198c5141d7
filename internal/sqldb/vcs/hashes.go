package vcs

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/commit"
	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/serial"
	"github.com/relaychain/relaychain/internal/dolt/tree"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/repo"
)

const (
	// recentEntries is how much of the log's end is tried before all refs are. Most hashes come from the change feed.
	recentEntries = 256
)

// commitAt finds a commit by its hash. All databases share one store, so having the chunk is not enough: a ref of this
// database must reach the commit, now or at some position that the node's log still has.
func (t *Tx) commitAt(ctx context.Context, database, hash string) (*commit.Commit, error) {
	c, err := t.storedCommit(ctx, hash)
	if err != nil {
		return nil, err
	}
	main, err := defaultbranch.Find(ctx, t.view, database)
	if err != nil {
		return nil, err
	}
	s := search{view: t.view, source: t.source(), database: database, wanted: c, tried: make(map[chunk.Addr]bool)}
	if found, err := s.run(ctx, main.Target); err != nil {
		return nil, err
	} else if !found {
		return nil, noSuchRevision(hash)
	}
	return c, nil
}

func (t *Tx) storedCommit(ctx context.Context, hash string) (*commit.Commit, error) {
	addr, err := chunk.ParseAddr(hash)
	if err != nil {
		return nil, noSuchRevision(hash)
	}
	if present, err := t.view.Has(addr); err != nil {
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
	// tried has the targets of live refs that do not reach it.
	tried map[chunk.Addr]bool
}

// run tries the cheap and likely places first.
func (s search) run(ctx context.Context, likely chunk.Addr) (bool, error) {
	if found, err := s.under(ctx, likely); found || err != nil {
		return found, err
	}
	if found, err := s.isRecentHead(); found || err != nil {
		return found, err
	}
	live := 0
	for ref, err := range s.view.Refs(s.database, "") {
		if err != nil {
			return false, err
		}
		if live++; ref.IsProperty() || s.tried[ref.Target] {
			continue
		}
		if found, err := s.under(ctx, ref.Target); found || err != nil {
			return found, err
		}
		s.tried[ref.Target] = true
	}
	return s.wasAbandoned(ctx, live)
}

// under reports whether a ref's target reaches the commit. One that is zero or was collected reaches nothing.
func (s search) under(ctx context.Context, target chunk.Addr) (bool, error) {
	if err := ctx.Err(); err != nil || target.IsZero() {
		return false, err
	}
	head, err := commit.Peel(ctx, s.view, target)
	if err != nil {
		return false, unlessMissing(err)
	}
	found, err := commit.IsAncestor(ctx, s.source, s.wanted, head)
	return found, unlessMissing(err)
}

func unlessMissing(err error) error {
	if chunk.IsMissing(err) {
		return nil
	}
	return err
}

// isRecentHead reports whether one of the last entries pointed a ref at the commit, and that ref still lives.
func (s search) isRecentHead() (bool, error) {
	head := s.view.Head().Position
	for event, err := range s.view.Events(max(s.view.OldestEvent(), head-min(head, recentEntries))) {
		if err != nil {
			return false, unlessPruned(err)
		}
		for _, c := range event.Changes {
			if c.New != s.wanted.Addr || c.Ref.Database != s.database || c.Ref.IsProperty() {
				continue
			}
			if now, err := s.view.Ref(c.Ref); err != nil || now.Incarnation == c.Incarnation {
				return err == nil, err
			}
		}
	}
	return false, nil
}

func unlessPruned(err error) error {
	if _, pruned := errors.AsType[*ledger.PrunedError](err); pruned {
		return nil
	}
	return err
}

// wasAbandoned reports whether a delete or a forced move in the log left the commit behind. What came before the
// database last had no refs belongs to a namesake that was dropped. live is the number of its refs now.
func (s search) wasAbandoned(ctx context.Context, live int) (bool, error) {
	// gained counts refs from the start of the log. If the database was ever empty, it was so when gained was least.
	var gained, least int
	var leastAt, foundAt ledger.Position
	for event, err := range s.view.Events(s.view.OldestEvent()) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return false, err
		}
		for _, c := range event.Changes {
			if c.Ref.Database != s.database || c.Kind == ledger.Move {
				continue
			}
			switch c.Kind {
			case ledger.Create:
				gained++
			case ledger.Delete:
				gained--
			}
			if found, err := s.under(ctx, c.Old); err != nil {
				return false, err
			} else if found && !c.Ref.IsProperty() {
				foundAt = event.Position
			}
		}
		if gained <= least {
			least, leastAt = gained, event.Position
		}
	}
	wasEmpty := live-gained+least == 0
	return foundAt != 0 && (!wasEmpty || foundAt > leastAt), nil
}
