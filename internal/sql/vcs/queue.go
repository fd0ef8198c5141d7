package vcs

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// The writers of a branch take turns, first come first served. In its turn a small transaction replays its edits on the
// commit of the one before, which need not have landed, so the turn is never held through a round of the group. While
// several voters write the branch, all use the leader's queue. Queues are only for speed and fairness: see
// expect.go.

const (
	// maxQueuedTries is how often a transaction may lose to writers outside its queue before it holds the turn.
	maxQueuedTries = 4
	// maxCheckTime is how long the others wait while a footprint is checked.
	maxCheckTime = 25 * time.Millisecond
)

var (
	errOvertaken = errors.New("the branch was moved from outside the queue")
	errMustHold  = errors.New("the transaction must hold the turn until it has landed")
	errSlowCheck = fmt.Errorf("%w: its check against its rivals took too long", errMustHold)
)

type queues struct {
	mu     sync.Mutex
	active map[reflog.Ref]*queue
}

type queue struct {
	ref     reflog.Ref
	members atomic.Int32 // changed only under queues.mu
	turn    chan struct{}
	// approaching has a token for each big draft that may take the turn next.
	approaching chan struct{}
	// last is set, and recent is used, only in the turn. recent are the commits that this voter may not have applied yet.
	last   atomic.Pointer[queuedCommit]
	recent []*queuedCommit
	loans  loans
}

// queuedCommit is on its way to the log.
type queuedCommit struct {
	*commit.Commit
	// The branch moves from before to state.
	before chunk.Addr
	state  reflog.State
	link   repo.Link
	// proposal is the link's, which was checked up to a position.
	proposal    *reflog.Proposal
	checkedUpTo reflog.Position
	locks       table.LockMark
	// broken is shared by the commits that build on each other, and is set when one of them fails.
	broken *atomic.Bool
	// position may be read once ended is closed.
	position reflog.Position
	ended    chan struct{}
}

func (qs *queues) join(ref reflog.Ref) *queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.active[ref]
	if q == nil {
		if qs.active == nil {
			qs.active = make(map[reflog.Ref]*queue)
		}
		q = &queue{ref: ref, turn: make(chan struct{}, 1), approaching: make(chan struct{}, maxApproaching)}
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

func (q *queue) tryTake() bool {
	select {
	case q.turn <- struct{}{}:
		return true
	default:
		return false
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
	if last := q.last.Load(); last != nil && (last.broken.Load() || parallel.IsClosed(last.ended)) {
		q.last.Store(nil)
	}
	return q.last.Load()
}

// forgetApplied leaves those of the recent commits that a view may lack.
func (q *queue) forgetApplied(view repo.View) {
	position := view.Head().Position
	q.recent = slices.DeleteFunc(q.recent, func(c *queuedCommit) bool {
		return parallel.IsClosed(c.ended) && c.position <= position
	})
}

// chainFrom lists the commits that lead from a branch's head to the last one, which may be nil. It fails with errOvertaken if
// they do not, as when one whose outcome is unknown has been forgotten. That one may yet land, and nobody has checked it.
func (q *queue) chainFrom(head chunk.Addr, last *queuedCommit) ([]*queuedCommit, error) {
	if last == nil {
		return nil, nil
	}
	first := len(q.recent)
	for at := last.Addr; at != head; at = q.recent[first].before {
		if first--; first < 0 || q.recent[first].Addr != at {
			return nil, errOvertaken
		}
	}
	return q.recent[first:], nil
}

// enqueue lands a draft through this voter's queue. It may fail with errOvertaken or errMustHold. A check against rivals
// keeps its progress, so one that took too long in the turn goes on outside it, where nobody waits.
func (r *Repo) enqueue(ctx *sql.Context, d draft) (landing, error) {
	for tries := 1; ; tries++ {
		if landed, err := r.enqueueOnce(ctx, d); !errors.Is(err, errSlowCheck) || tries == maxQueuedTries {
			return landed, err
		}
	}
}

func (r *Repo) enqueueOnce(ctx *sql.Context, d draft) (landing, error) {
	if err := r.rivals.checkBeforeTurn(ctx, &d); err != nil {
		return landing{}, err
	}
	q := r.queues.join(d.Ref)
	defer r.queues.leave(q)
	near, err := r.awaitTurn(ctx, q, d)
	if err != nil {
		return landing{}, err
	}
	landed, err := r.useTurn(ctx, turn{q, q.underWay(), q.pass}, near)
	if near.Base != d.Base && chunk.IsMissing(err) && !errors.Is(err, repo.ErrUnknownOutcome) {
		err = errOvertaken // no view keeps the commit that it moved to
	}
	return landed, err
}

// turn is a writer's, in a queue of this voter.
type turn struct {
	queue *queue
	// earlier is the commit to build on, or nil if that is the branch's head.
	earlier *queuedCommit
	pass    func()
}

// useTurn is the rest of enqueue.
func (r *Repo) useTurn(ctx *sql.Context, own turn, d draft) (landing, error) {
	earlier := own.earlier
	made, err := r.extend(ctx, own, d)
	if d.Repeatable && isRowClash(err) {
		return landing{}, err
	} else if err != nil {
		return landing{}, earlier.confirm(ctx, d.Position, err)
	}
	defer close(made.ended)
	defer limits.Spare(ctx)()
	if made.position, err = made.link.Submit(ctx); err == nil {
		return landing{Before: made.before, Head: made.Addr, Position: made.position}, nil
	}
	first := !made.broken.Swap(true)
	err = verdictOn(made.proposal, made.checkedUpTo, err)
	_, moved := conflictIn(err)
	if errors.Is(err, repo.ErrUnknownOutcome) || !moved && (earlier == nil || !chunk.IsMissing(err)) {
		return landing{}, err
	}
	if moved && first {
		r.sequencer.Contest(d.Ref)
	}
	return landing{}, errOvertaken
}

// confirm decides what to report of a draft that failed with err when it was replayed on c, which may be nil. The error
// stands only if c lands, and not before the draft's position. Otherwise the draft must try again.
func (c *queuedCommit) confirm(ctx context.Context, position reflog.Position, err error) error {
	if c == nil {
		return err
	}
	if err := parallel.Await(ctx, c.ended); err != nil {
		return err
	}
	if c.broken.Load() || c.position < position {
		return errOvertaken
	}
	return err
}

// extend uses the turn to make the next commit, and passes it on.
func (r *Repo) extend(ctx *sql.Context, own turn, d draft) (*queuedCommit, error) {
	defer own.pass()
	q, earlier := own.queue, own.earlier
	view, err := r.sequencer.Applied(ctx, d.Position)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	d.chunks = chunk.Either(d.chunks, view)
	made := &queuedCommit{ended: make(chan struct{})}
	var head branchHead
	var link repo.Link
	if earlier != nil {
		head, link, made.broken = branchHead{earlier.state, earlier.Commit}, earlier.link, earlier.broken
		d.chunks = chunk.Either(link, d.chunks)
		err = checkIncarnation(d.Ref, d.Read, head.state)
	} else {
		made.broken = new(atomic.Bool)
		head, err = r.headIn(ctx, view, &d)
	}
	if err != nil {
		return nil, err
	}
	if err := d.Merge.followSource(ctx, r, view, d.chunks); err != nil {
		return nil, err
	}
	q.forgetApplied(view)
	applied, err := view.Ref(d.Ref)
	if err != nil {
		return nil, err
	}
	chain, err := q.chainFrom(applied.Target, earlier)
	if err != nil {
		return nil, err
	}
	d.meetLocksThrough(view, chain)
	if err := r.rivals.checkInTurn(ctx, view, &d, chain); err != nil {
		return nil, err
	}
	if err := r.replayBriefly(ctx, &d, head.Commit); err != nil {
		return nil, err
	}
	if made.Commit, err = r.commitOn(ctx, &d, head.Commit); err != nil {
		return nil, err
	}
	made.before, made.state = head.Addr, reflog.State{Incarnation: head.state.Incarnation, Target: made.Addr}
	made.proposal, made.checkedUpTo = d.proposal(view, head.state, made.Addr), view.Head().Position
	made.link = r.sequencer.Chain(made.proposal, d.stage.Stage, link)
	made.locks, q.recent = d.Locks, append(q.recent, made)
	r.rivals.note(&d, move{made.before, made.Addr})
	q.last.Store(made)
	return made, nil
}

// replayBriefly gives up on a footprint that takes long to check, as it does after a big commit to one of its tables.
func (r *Repo) replayBriefly(ctx *sql.Context, d *draft, head *commit.Commit) error {
	if len(d.Footprint) == 0 || d.Rivals != nil {
		return r.replay(ctx, d, head)
	}
	return briefly(ctx, errMustHold, func(ctx *sql.Context) error { return r.replay(ctx, d, head) })
}

// briefly runs a check for which others wait, and fails with late after maxCheckTime.
func briefly(ctx *sql.Context, late error, check func(*sql.Context) error) error {
	brief, cancel := context.WithTimeout(ctx.Context, maxCheckTime)
	defer cancel()
	err := check(ctx.WithContext(brief))
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return late
	}
	return err
}
