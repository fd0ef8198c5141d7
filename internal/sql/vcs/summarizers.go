package vcs

import (
	"context"
	"log/slog"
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

// summarizers has a goroutine for each branch on which a long transaction is open. No commit waits for them.
type summarizers struct {
	mu     sync.Mutex
	active map[reflog.Ref]*summarizer
}

type summarizer struct {
	ref reflog.Ref
	// members is changed under summarizers.mu. listsWhereabouts stays set once one of them has needed it.
	members          int
	listsWhereabouts atomic.Bool
	stop             context.CancelFunc
	stopped          chan struct{}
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
	if s.joined = ss.active[s.ref]; s.joined == nil {
		if ss.active == nil {
			ss.active = make(map[reflog.Ref]*summarizer)
		}
		ctx, stop := context.WithCancel(context.Background())
		s.joined = &summarizer{ref: s.ref, stop: stop, stopped: make(chan struct{})}
		ss.active[s.ref] = s.joined
		defer func() { go s.joined.run(ctx, r, after) }()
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
	last := s.joined != nil && s.joined.members == 1
	if last {
		delete(ss.active, s.ref)
	} else if s.joined != nil {
		s.joined.members--
	}
	ss.mu.Unlock()
	if last {
		s.joined.stop()
		<-s.joined.stopped
	}
}

// run passes over a window that it cannot summarize. A check then meets the same error, and deals with it.
func (s *summarizer) run(ctx context.Context, r *rivals, after reflog.Position) {
	defer close(s.stopped)
	reading := sql.NewContext(ctx, sql.WithSession(sql.NewBaseSession()))
	for w := windowAfter(s.ref, 0, after); r.repo.progress.Await(ctx, w.end()) == nil && ctx.Err() == nil; w.start = w.end() {
		_ = parallel.Contain(slog.Default(), func() error {
			view, err := r.repo.progress.Applied(ctx, w.end())
			if err != nil {
				return err
			}
			defer view.Release()
			made, err := s.summarize(reading, r, view, stretch{max(after, w.start), w.end()})
			if err == nil {
				r.summaries.add(w, made)
			}
			return err
		})
	}
}

func (s *summarizer) summarize(ctx *sql.Context, r *rivals, view repo.View, within stretch) (summary, error) {
	moves, err := r.moves.within(view, s.ref, within)
	if err != nil {
		return summary{}, err
	}
	reader, parts := &draft{chunks: view}, make([]summary, len(moves))
	for i, moved := range moves {
		t, err := r.touchedBy(ctx, reader, moved.move)
		if err == nil && s.listsWhereabouts.Load() {
			t, err = r.withWhereabouts(ctx, reader, moved.move, t)
		}
		if err != nil {
			return summary{}, err
		}
		parts[i] = summary{touch: t, locks: moved.locks}
	}
	all := joinSummaries(parts)
	all.after = within.after
	return all, nil
}
