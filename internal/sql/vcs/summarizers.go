package vcs

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// longTransaction is the age from which a transaction has the moves of its branches summarized. Until then it costs a timer.
const longTransaction = 50 * time.Millisecond

// maxSubscriptions bounds the branches that are summarized for a transaction that has only read them. It can write to one.
const maxSubscriptions = 8

// No guard stops work in the background, so its memory is bounded: mostSummarizing windows are read at a time, and each joins
// the keys of its moves whenever they pass mostUnjoinedBytes.
const mostSummarizing, mostUnjoinedBytes = 4, 2 << 20

// summarizers has a goroutine for each branch on which a long transaction is open. No commit waits for them.
// Each sleeps until its own branch has moved: one more goroutine reads the log for all.
type summarizers struct {
	mu     sync.Mutex
	active map[reflog.Ref]*summarizer
	// stopReader is nil while none is active. The reader has told them of the moves up to read, which ends a window.
	stopReader func()
	read       reflog.Position
	// holes has those before read.
	holes reflog.Holes
	// readers counts those that were stopped, so that one which has yet to end tells nothing.
	readers int
	// working has a place for each window that is being summarized.
	working chan struct{}
}

type summarizer struct {
	ref reflog.Ref
	// members is changed under summarizers.mu. listsWhereabouts stays set once one of them has needed it.
	members          int
	listsWhereabouts atomic.Bool
	stop             func()
	// due is under summarizers.mu too. It has all moves that the reader has met and the summarizer has not taken.
	due   stretch
	moved chan struct{}
	// working is that of all summarizers.
	working chan struct{}
}

// inBackground runs work. stop ends its context, and waits for it.
func inBackground(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// subscription is a transaction's to the summaries of one branch.
type subscription struct {
	ref   reflog.Ref
	timer *time.Timer
	// The rest is under summarizers.mu. joined is nil until the timer has fired.
	joined                  *summarizer
	needsWhereabouts, ended bool
}

// KeepUp is for a transaction that may write, and waits for its next statement. Until it is closed, the node summarizes
// what others do to its branches.
func (r *Repo) KeepUp(t *Tx) {
	if !r.takesWrites() || r.MayWait() { // where chunks are read through, the voter checks for less
		return
	}
	for _, c := range t.checkouts {
		if c.Branch == "" {
			continue
		}
		if s := r.subscribe(t, c.Source.Ref, c.view, c.Root.Dirty()); s != nil && c.Root.ProtectsByIndex() {
			r.summarizers.needWhereabouts(s)
		}
	}
	if t.lastUnedited != (reflog.Ref{}) {
		r.subscribe(t, t.lastUnedited, t.view, false)
	}
}

// subscribe gives the transaction's subscription to a branch that it read in a view, or nil if it is to have none.
func (r *Repo) subscribe(t *Tx, ref reflog.Ref, read repo.View, edited bool) *subscription {
	if i := slices.IndexFunc(t.subscriptions, func(s *subscription) bool { return s.ref == ref }); i >= 0 {
		return t.subscriptions[i]
	}
	if !edited && len(t.subscriptions) >= maxSubscriptions || t.rights.Require(access.ReadWrite, ref) != nil {
		return nil
	}
	s, after := &subscription{ref: ref}, read.Head().Position
	s.timer = time.AfterFunc(longTransaction, func() { r.summarizers.join(&r.rivals, s, after) })
	t.subscriptions = append(t.subscriptions, s)
	return s
}

func (ss *summarizers) join(r *rivals, s *subscription, after reflog.Position) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s.ended {
		return
	}
	first := windowAfter(s.ref, 0, after).start
	if ss.stopReader == nil {
		ss.working = make(chan struct{}, mostSummarizing)
		ss.active, ss.read = make(map[reflog.Ref]*summarizer), first
		reader := ss.readers
		ss.stopReader = inBackground(func(ctx context.Context) { ss.readLog(ctx, r.repo.progress, first, reader) })
	}
	if s.joined = ss.active[s.ref]; s.joined == nil {
		own := &summarizer{ref: s.ref, moved: make(chan struct{}, 1), working: ss.working}
		own.stop = inBackground(func(ctx context.Context) { own.run(ctx, ss, r, after) })
		if s.joined, ss.active[s.ref] = own, own; first < ss.read {
			own.tell(stretch{first, ss.read})
		}
	}
	s.joined.members++
	if s.needsWhereabouts {
		s.joined.listsWhereabouts.Store(true)
	}
}

func (ss *summarizers) needWhereabouts(s *subscription) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s.needsWhereabouts = true; s.joined != nil {
		s.joined.listsWhereabouts.Store(true)
	}
}

// leave waits for a summarizer that has lost its last member, so that none outlives the sessions.
func (ss *summarizers) leave(s *subscription) {
	if s.timer.Stop() {
		return
	}
	ss.mu.Lock()
	s.ended = true
	var stops []func()
	if s.joined != nil {
		if s.joined.members--; s.joined.members == 0 {
			delete(ss.active, s.ref)
			stops = append(stops, s.joined.stop)
		}
		if len(ss.active) == 0 {
			stops, ss.stopReader = append(stops, ss.stopReader), nil
			ss.readers++
		}
	}
	ss.mu.Unlock()
	for _, stop := range stops {
		stop()
	}
}

// readLog wakes the summarizers whose branches have moved in each window from a position on. It wakes all for a window
// that it cannot read.
func (ss *summarizers) readLog(ctx context.Context, progress repo.Progress, from reflog.Position, reader int) {
	for w := windowAfter(reflog.Ref{}, 0, from); progress.Await(ctx, w.end()) == nil && ctx.Err() == nil; w.start = w.end() {
		var moved []reflog.Ref
		var holes reflog.Holes
		whole := stretch{w.start, w.end()}
		err := parallel.Contain(slog.Default(), func() error {
			view, err := progress.Applied(ctx, w.end())
			if err != nil {
				return err
			}
			defer view.Release()
			holes = view.Head().Holes()
			return readMoves(view, whole, func(ref reflog.Ref, _ loggedMove) { moved = append(moved, ref) })
		})
		for _, hole := range holes {
			if over := windowsOver(hole); over.after < w.end() && w.end() < over.until {
				w.start = over.until - w.length()
			}
		}
		ss.mu.Lock()
		if len(holes) > len(ss.holes) {
			ss.holes = holes
		}
		if err != nil {
			moved = slices.Collect(maps.Keys(ss.active))
		}
		if ss.readers == reader {
			for _, ref := range moved {
				ss.active[ref].tell(whole)
			}
			ss.read = w.end()
		}
		ss.mu.Unlock()
	}
}

// tell needs summarizers.mu. s may be nil.
func (s *summarizer) tell(moved stretch) {
	if s == nil {
		return
	}
	if s.due == (stretch{}) {
		s.due.after = moved.after
	}
	s.due.until = moved.until
	parallel.Wake(s.moved)
}

func (s *summarizer) run(ctx context.Context, ss *summarizers, r *rivals, after reflog.Position) {
	for done := windowAfter(s.ref, 0, after).start; parallel.Await(ctx, s.moved) == nil; {
		ss.mu.Lock()
		due, holes := s.due, ss.holes
		s.due = stretch{}
		ss.mu.Unlock()
		if due.until > done {
			for _, still := range (stretch{done, due.after}).clearOf(holes) {
				r.summaries.addStill(s.ref, still)
			}
			for _, moved := range (stretch{max(after, done, due.after), due.until}).clearOf(holes) {
				s.summarizeWindows(ctx, r, moved)
			}
			done = due.until
		}
	}
}

// summarizeWindows passes over one that it cannot summarize. A check then meets the same error, and deals with it.
func (s *summarizer) summarizeWindows(ctx context.Context, r *rivals, due stretch) {
	reading := sql.NewContext(ctx, sql.WithSession(sql.NewBaseSession()))
	for w := windowAfter(s.ref, 0, due.after); w.end() <= due.until && ctx.Err() == nil; w.start = w.end() {
		_ = parallel.Contain(slog.Default(), func() error {
			view, err := r.repo.progress.Applied(ctx, w.end())
			if err != nil {
				return err
			}
			defer view.Release()
			made, err := s.summarize(reading, r, view, stretch{max(due.after, w.start), w.end()})
			if err == nil {
				r.summaries.add(w, made)
			}
			return err
		})
	}
}

func (s *summarizer) summarize(ctx *sql.Context, r *rivals, view repo.View, within stretch) (summary, error) {
	select {
	case s.working <- struct{}{}:
		defer func() { <-s.working }()
	case <-ctx.Done():
		return summary{}, ctx.Err()
	}
	moves, err := r.moves.within(view, s.ref, within)
	if err != nil {
		return summary{}, err
	}
	reader, parts, unjoined := &draft{chunks: view}, []summary(nil), 0
	for _, moved := range moves {
		t, err := r.touchedBy(ctx, reader, moved.move)
		if err == nil && s.listsWhereabouts.Load() {
			t, err = r.withWhereabouts(ctx, reader, moved.move, t)
		}
		if err != nil {
			return summary{}, err
		}
		parts = append(parts, summary{touch: t, locks: moved.locks})
		if unjoined += t.bytes(); unjoined > mostUnjoinedBytes {
			parts, unjoined = []summary{joinSummaries(parts)}, 0
		}
	}
	all := joinSummaries(parts)
	all.after = within.after
	return all, nil
}
