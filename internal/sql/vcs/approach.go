package vcs

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// A replay costs what both sides have changed. So a big draft that waits behind many commits has much to do in its turn,
// which makes the next one wait longer. Instead big drafts wait before the queue. A few at a time move onto its last
// commit, side by side, and leave for their turns only the commits that come meanwhile.
// journal/a-short-turn-on-a-busy-trunk.md has the figures.

// maxApproaching is how many big drafts of a branch may be catching up with its queue, or waiting in it.
const maxApproaching = 3

// awaitTurn takes the turn of a queue that the caller has joined, and returns the draft to use it for. Where its own work
// fails, that in the turn does too, and says why.
func (r *Repo) awaitTurn(ctx *sql.Context, q *queue, d draft) (draft, error) {
	if !r.shouldApproach(ctx, q, &d) {
		return d, q.take(ctx)
	}
	select {
	case q.approaching <- struct{}{}:
		defer func() { <-q.approaching }()
	case <-ctx.Done():
		return d, ctx.Err()
	}
	near, last := d, q.last.Load()
	if r.approach(ctx, &near, last) != nil {
		return d, q.take(ctx)
	}
	r.listRows(ctx, &near, last)
	if err := q.take(ctx); err != nil || last != nil && last.broken.Load() {
		return d, err
	}
	return near, nil
}

// shouldApproach also lists what saves work in a busy queue: the draft's rows for its own turn, and its keys for the
// transactions behind it.
func (r *Repo) shouldApproach(ctx *sql.Context, q *queue, d *draft) bool {
	if d.unbuilt != nil {
		return !d.unbuilt.AreFew()
	} else if q.members.Load() == 1 && (d.Merge == nil || !r.hasMoved(ctx, d)) {
		return false
	}
	if d.Rivals != nil || d.Merge != nil {
		_ = r.rivals.listOwnKeys(ctx, d)
	}
	r.listRows(ctx, d, nil)
	return !d.rows.AreFew() && d.mayApproach() && (d.Merge != nil || len(q.turn)+len(q.approaching) > 0)
}

// hasMoved tells a busy branch, whose next writer is likely to come while a merge is under way.
func (r *Repo) hasMoved(ctx *sql.Context, d *draft) bool {
	view, err := r.sequencer.Applied(ctx, 0)
	if err != nil {
		return false
	}
	defer view.Release()
	head, err := view.Ref(d.Ref)
	return err == nil && head != d.Read
}

// mayApproach leaves out a draft whose footprint may yet grow, and must then be checked from the first Base on.
func (d *draft) mayApproach() bool { return d.Exposure == nil || d.Rivals != nil }

// buildsLater reports whether a draft would only wait with its trees, and so had better build them as it approaches.
func (r *Repo) buildsLater(d *draft) bool {
	q := r.queues.join(d.Ref)
	defer r.queues.leave(q)
	return len(q.approaching) == maxApproaching && d.editBytes <= maxQueuedBytes && d.mayApproach()
}

func (r *Repo) listRows(ctx *sql.Context, d *draft, under *queuedCommit) {
	d.rows, _ = merge.ListRowChanges(ctx, table.Store{Cache: r.tables, Chunks: d.chunksOver(under)}, d.Base, d.Root)
}

// chunksOver also reads those of a queued commit, which may be nil.
func (d *draft) chunksOver(c *queuedCommit) chunk.Getter {
	if c == nil {
		return d.chunks
	}
	return chunk.Either(c.link, d.chunks)
}

// approach replays a draft on a queue's last commit, or on the branch's head if that is nil or has ended.
func (r *Repo) approach(ctx *sql.Context, d *draft, last *queuedCommit) error {
	isUnderWay := last != nil && !parallel.IsClosed(last.ended)
	view, err := r.sequencer.Applied(ctx, d.Position)
	if err != nil {
		return err
	}
	defer view.Release()
	defer func(own chunk.Getter) { d.chunks = own }(d.chunks)
	d.chunks = chunk.Either(d.chunksOver(last), view)
	d.meetLocks(view)
	if err := r.rivals.check(ctx, view, d); err != nil {
		return err
	} else if isUnderWay {
		return r.moveEdits(ctx, d, last.Commit)
	}
	head, err := r.headIn(ctx, view, d)
	if err != nil {
		return err
	}
	return r.moveEdits(ctx, d, head.Commit)
}
