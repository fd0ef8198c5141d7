package vcs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// maxColdHeads is how many branches a follower reads through for a draw, at three round trips each, rather than ask a voter.
const maxColdHeads = 4

// nextStored is above the values that a table has had on any branch that has moved since a position. It looks as far as the
// node has applied the log, which may be past the transaction, and returns that position too. The caller skips the values
// below known anyway, so those may count even if their branch is gone.
func (c counters) nextStored(
	ctx context.Context, name string, renamed *table.Renamed, since reflog.Position, known uint64,
) (next uint64, _ reflog.Position, _ error) {
	view, err := c.tx.viewForDraw(ctx)
	if err != nil {
		return 0, 0, err
	}
	defer view.Release()
	next, since, err = c.byCensus(ctx, view, name, renamed, since, known)
	if err != nil {
		return 0, 0, err
	}
	heads, err := headsMoved(ctx, view, c.database, since)
	if err != nil {
		return 0, 0, err
	}
	mayAsk := c.tx.repo.uplink != nil && len(heads) > maxColdHeads
	for head := range heads {
		if mayAsk && chunk.Cold(view) != nil {
			if stored, at, err := (borrowedCounters{c}).survey(ctx, name, renamed, since, known); at != 0 || err != nil {
				return max(next, stored), at, err
			}
			mayAsk = false
		}
		stored, err := c.nextAt(ctx, view, head, name, renamed)
		if err != nil {
			return 0, 0, err
		}
		next = max(next, stored)
	}
	return next, view.Head().Position, nil
}

// OutlastStatement is called at the end of a statement after which the transaction goes on.
func (t *Tx) OutlastStatement() {
	t.mayLackKeys = t.Started()
	if c := t.Edited(); c != nil && t.stage != nil {
		c.Root.BuildAhead(&t.builders, t.stage) // which needs no view, as a later statement may release any
	}
}

// viewForDraw has every key that was confirmed before the statement began. On a follower, where that would cost each INSERT a
// round trip, it has those from before the transaction, and all that have arrived since.
func (t *Tx) viewForDraw(ctx context.Context) (repo.View, error) {
	if !t.mayLackKeys {
		// A run on a view that is behind would waste its values. The leader's is so only after an election.
		if premise := t.premise(); premise.Term == 0 || premise.After != 0 {
			if err := t.ConfirmEarly(ctx); err != nil {
				return nil, err
			}
		}
		return t.repo.progress.Applied(ctx, t.Position())
	}
	view, err := t.repo.node.Read(ctx, repo.Need{MinPosition: t.Position()})
	t.mayLackKeys = err != nil
	return view, err
}

func (c counters) nextAt(
	ctx context.Context, view repo.View, head chunk.Addr, name string, renamed *table.Renamed,
) (uint64, error) {
	next, err := table.Commit{Cache: c.tx.repo.tables, Chunks: view, Addr: head}.NextAutoIncrement(ctx, name, renamed)
	if errors.Is(err, serial.ErrMalformed) { // a push brought it, and no value can ever be read or merged from it
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("read the AUTO_INCREMENT value of %s at commit %s: %w", name, head, err)
	}
	return next, nil
}

// headsMoved finds at least the heads of the branches that have moved since a position, each with one of its
// branches. It reads the log or else all branches, whichever is the shorter.
func headsMoved(
	ctx context.Context, view repo.View, database string, since reflog.Position,
) (map[chunk.Addr]string, error) {
	if since >= view.Head().Position {
		return nil, nil
	}
	entries := uint64(view.Head().Position - since)
	if since == 0 || since < view.OldestEvent() {
		entries = math.MaxUint64
	}
	if entries > shortLog {
		if heads, err := allHeads(ctx, view, database, entries); heads != nil || err != nil {
			return heads, err
		}
	}
	moved := make(map[string]chunk.Addr)
	for event, err := range view.Events(since) {
		if err != nil { // the log may have been pruned just now
			return allHeads(ctx, view, database, math.MaxUint64)
		}
		for _, change := range event.Changes {
			if change.Ref.Database == database && strings.HasPrefix(change.Ref.Name, refname.BranchPrefix) {
				moved[change.Ref.Name] = change.New
			}
		}
	}
	heads := make(map[chunk.Addr]string, len(moved))
	for branch, head := range moved {
		heads[head] = branch
	}
	delete(heads, chunk.Addr{})
	return heads, nil
}

// allHeads returns the heads of all branches, or nil if the number of branches is over most.
func allHeads(ctx context.Context, view repo.View, database string, most uint64) (map[chunk.Addr]string, error) {
	heads := make(map[chunk.Addr]string)
	for branch, err := range view.Refs(database, refname.BranchPrefix) {
		if err != nil || most == 0 {
			return nil, err
		}
		heads[branch.Target], most = branch.Name, most-1
	}
	return heads, ctx.Err()
}
