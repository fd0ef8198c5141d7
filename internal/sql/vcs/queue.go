package vcs

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// The writers of a branch take turns, first come first served. In its turn a small transaction replays its edits on the
// commit of the one before, which need not have landed, so the turn is never held through a round of the group. While
// several voters write the branch, all use the leader's queue. Queues are only for speed and fairness: the log's
// compare-and-swap is what keeps a branch right.

const (
	// maxQueuedTries is how often a transaction may lose to writers outside its queue before it holds the turn.
	maxQueuedTries = 4
	// maxCheckTime is how long the others wait while a footprint is checked.
	maxCheckTime = 25 * time.Millisecond
)

var (
	errOvertaken = errors.New("the branch was moved from outside the queue")
	errMustHold  = errors.New("the transaction must hold the turn until it has landed")
)

type queues struct {
	mu     sync.Mutex
	active map[reflog.Ref]*queue
}

type queue struct {
	ref     reflog.Ref
	members atomic.Int32 // changed only under queues.mu
	turn    chan struct{}
	// last and lockers belong to whoever has the turn. lockers are the recent commits that held locks.
	last    *queuedCommit
	lockers []*queuedCommit
	loans   loans
}

func (qs *queues) join(ref reflog.Ref) *queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.active[ref]
	if q == nil {
		if qs.active == nil {
			qs.active = make(map[reflog.Ref]*queue)
		}
		q = &queue{ref: ref, turn: make(chan struct{}, 1)}
		qs.active[ref] = q
	}
	q.members.Add(1)
	return q
}

func (qs *queues) leave(q *queue) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if q.members.Add(-1) == 0 {
		delete(qs.active, q.ref)
	}
}

func (q *queue) take(ctx context.Context) error {
	select {
	case q.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// pass ends a turn. It yields the processor to the next writer, so that the queue does not wait for a thread to wake.
func (q *queue) pass() {
	<-q.turn
	if len(q.turn) > 0 {
		runtime.Gosched()
	}
}

// underWay returns the commit that the next one should build on, or nil if that is the branch's head.
func (q *queue) underWay() *queuedCommit {
	if q.last == nil || q.last.broken.Load() || parallel.IsClosed(q.last.ended) {
		q.last = nil
	}
	return q.last
}

// enqueue tries once to land a draft through this voter's queue. It may fail with errOvertaken or errMustHold.
func (r *Repo) enqueue(ctx *sql.Context, d draft) (landing, error) {
	q := r.queues.join(d.Ref)
	defer r.queues.leave(q)
	if q.members.Load() > 1 && d.unbuilt == nil {
		// If this fails, the replay does too, and says why.
		d.rows, _ = table.ListRowChanges(ctx, table.Store{Cache: r.tables, Chunks: d.chunks}, d.Base, d.Root)
	}
	if d.unbuilt != nil && len(q.turn) > 0 { // it would only wait meanwhile
		if err := d.unbuilt.BuildTrees(ctx); err != nil {
			return landing{}, err
		}
	}
	if err := q.take(ctx); err != nil {
		return landing{}, err
	}
	return r.useTurn(ctx, turn{q, q.underWay(), q.pass}, d)
}

// turn is a writer's, in a queue of this voter.
type turn struct {
	queue *queue
	// earlier is the commit to build on, or nil if that is the branch's head.
	earlier *queuedCommit
	pass    func()
}

// useTurn is the rest of enqueue.
func (r *Repo) useTurn(ctx *sql.Context, own turn, d draft) (landed landing, err error) {
	earlier := own.earlier
	made, err := r.extend(ctx, own, d)
	if d.Repeatable && isRowClash(err) {
		return landing{}, err
	} else if err != nil {
		return landing{}, earlier.confirm(ctx, d.Position, err)
	}
	defer func() { made.end(landed.Position) }()
	written, err := made.written()
	if err != nil {
		made.broken.Store(true)
		return landing{}, earlier.confirm(ctx, d.Position, err)
	}
	position, err := written.link.Submit(ctx)
	if err == nil {
		return landing{Before: written.before, Head: written.head.Addr, Position: position}, nil
	}
	first := !made.broken.Swap(true)
	_, moved := errors.AsType[*reflog.ConflictError](err)
	if errors.Is(err, repo.ErrUnknownOutcome) || !moved && (earlier == nil || !chunk.IsMissing(err)) {
		return landing{}, err
	}
	if moved && first {
		r.sequencer.Contest(d.Ref)
	}
	return landing{}, errOvertaken
}

// extend uses the turn to make the tables of the next commit, and passes it on. The caller must end the commit.
func (r *Repo) extend(ctx *sql.Context, own turn, d draft) (queued *queuedCommit, _ error) {
	defer own.pass()
	view, err := r.sequencer.Applied(ctx, d.Position)
	if err != nil {
		return nil, err
	}
	defer func() {
		if queued == nil {
			view.Release()
		}
	}()
	d.chunks = chunk.Either(d.chunks, view)
	made, err := r.replayInTurn(ctx.WithContext(turns.Exempt(ctx.Context)), own, view, &d)
	if err == nil && (d.Merge != nil || d.Adoption != nil) { // these are often refused by the history that they meet
		_, err = made.written()
	}
	if err != nil {
		return nil, err
	}
	own.queue.add(made)
	return made, nil
}

// add is for whoever has the turn.
func (q *queue) add(c *queuedCommit) {
	if q.last = c; c.locks != 0 {
		q.lockers = append(q.lockers, c)
	}
}

func (r *Repo) replayInTurn(ctx *sql.Context, own turn, view repo.View, d *draft) (_ *queuedCommit, err error) {
	earlier, landed := own.earlier, d.chunks
	if earlier == nil {
		earlier, err = r.beginChain(ctx, view, d)
	} else if d.chunks = chunk.Either(earlier, d.chunks); earlier.incarnation != d.Read.Incarnation {
		written, _ := earlier.written() // the error stands only if that lands
		err = checkIncarnation(d.Ref, d.Read, written.head.state)
	}
	if err := cmp.Or(err, d.Merge.checkSource(view)); err != nil {
		return nil, err
	}
	own.queue.meetLocks(view, d)
	if err := r.replayBriefly(ctx, d, earlier.root); err != nil {
		return nil, err
	}
	return &queuedCommit{
		chain: earlier.chain, root: d.Root, incarnation: earlier.incarnation, locks: d.Locks,
		view: view, stage: d.stage, ended: make(chan struct{}),
		write: sync.OnceValues(func() (writtenCommit, error) {
			before, err := earlier.write()
			if err != nil {
				return writtenCommit{}, errOvertaken
			}
			if before.link != nil { // earlier itself would need the chain's lock
				d.chunks = chunk.Either(before.link, landed)
			}
			return r.writeAfter(ctx, before, d)
		}),
	}, nil
}

// replayBriefly gives up on a footprint that takes long to check, as it does after a big commit to one of its tables.
func (r *Repo) replayBriefly(ctx *sql.Context, d *draft, head chunk.Addr) error {
	if len(d.Footprint) == 0 {
		return r.replay(ctx, d, head)
	}
	brief, cancel := context.WithTimeout(ctx.Context, maxCheckTime)
	defer cancel()
	err := r.replay(ctx.WithContext(brief), d, head)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return errMustHold
	}
	return err
}
