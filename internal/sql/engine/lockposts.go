package engine

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A balancer may send the workers of a dump to other nodes than its read lock. So the leader is told of a lock before
// that is granted, and a consistent snapshot asks it for the locks of its program.

const (
	// leaderPatience covers an election or a change of upstream.
	leaderPatience = 5 * time.Second
	leaderRetry    = 100 * time.Millisecond
	// withdrawalPatience is for a lock that had no workers.
	withdrawalPatience = time.Second
)

var errUnpostedLock = &table.ClashError{Clashes: []string{
	"the lock is released, but the primaries could not be told of it, so a worker on another node may have read past it",
}}

// lockPost keeps a read lock known to the leader.
type lockPost struct {
	// ended is closed when the lock ends, and withdrawn once the leader has been told so.
	ended, withdrawn chan struct{}
	// missed says that the leader may at some time not have known of the lock.
	missed atomic.Bool
	// term is that of the last leader which knew of it, from a note that was sent at told.
	term uint64
	told time.Time
}

// newLockNote reports false if no connection elsewhere can be known as one of the session's program, or if an operator
// has the node serve without the primaries.
func (s *Session) newLockNote() (_ repo.LockNote, isDue bool) {
	_, inCluster := s.engine.config.Node.(repo.LockPoster)
	name := fmt.Appendf(nil, "%#v %#v", s.current.rights.Author, s.client.program())
	return repo.LockNote{Program: sha256.Sum256(name), Server: s.engine.id, ID: rand.Text()},
		inCluster && s.client.Process != "" && !s.tx.Unproven()
}

func (e *Engine) tellLeader(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	for {
		news, err := e.config.Node.(repo.LockPoster).PostLock(ctx, note)
		if err == nil {
			return news, nil
		} else if !parallel.Sleep(ctx, leaderRetry) {
			return repo.LockNews{}, fmt.Errorf("%w: it cannot compare read locks with the leader, as a parallel dump needs; "+
				"a plain START TRANSACTION also reads one state, and mysqldump works: %s", repo.ErrStale, err.Error())
		}
	}
}

// postLock tells the leader of a lock at the transaction's position. It returns nil if no note is due. A table lock is
// granted even without an answer, since few are for workers.
func (s *Session) postLock(ctx context.Context, isGlobal bool) (*lockPost, error) {
	note, isDue := s.newLockNote()
	if !isDue {
		return nil, nil
	}
	note.Position, note.Held = s.tx.Position(), true
	post := &lockPost{ended: make(chan struct{}), withdrawn: make(chan struct{}), told: time.Now()}
	news, err := s.engine.tellLeader(ctx, note)
	post.term, note.Follows = news.Term, true
	post.missed.Store(err != nil)
	go s.engine.keepPosted(post, note)
	if err != nil && (isGlobal || ctx.Err() != nil) {
		post.end()
		return nil, err
	}
	return post, nil
}

func (e *Engine) keepPosted(post *lockPost, note repo.LockNote) {
	defer close(post.withdrawn)
	for note.Held {
		select {
		case <-post.ended:
			note.Held = false
		case <-time.After(repo.LockRenewal):
		}
		sent := time.Now()
		if news, err := e.tellLeader(context.Background(), note); err == nil {
			post.hear(news, sent)
		} else if !note.Held { // or else the next answer tells whether that mattered
			post.missed.Store(true)
		}
	}
}

// hear takes a leader's word only for its own term. None may have led in between, and the last must have known to its end.
func (p *lockPost) hear(news repo.LockNews, sent time.Time) {
	if news.Missed || news.Term != p.term && (news.Term != p.term+1 || time.Since(p.told) > repo.LockLease) {
		p.missed.Store(true)
	}
	p.term, p.told = news.Term, sent
}

func (p *lockPost) end() {
	if p != nil {
		close(p.ended)
	}
}

// awaitWithdrawal keeps a lock that has ended from refusing the next snapshot of its program. It reports whether the
// leader may at some time not have known of it.
func (p *lockPost) awaitWithdrawal(ctx context.Context) (missed bool) {
	return p != nil && (p.missed.Load() || parallel.Await(ctx, p.withdrawn) != nil || p.missed.Load())
}

// matchLocksElsewhere refuses a new snapshot unless it is at the position of its program's read locks on other nodes.
func (s boundaries) matchLocksElsewhere(ctx *sql.Context) (err error) {
	note, isDue := s.newLockNote()
	if !isDue || s.lockWatch != nil && s.tx.sharesLocks { // a holder works for its own lock
		return nil
	}
	defer func() {
		if err != nil {
			s.tx.Leave()
			s.tx.joined, s.tx.sharesLocks = time.Time{}, false
		}
	}()
	news, err := s.engine.tellLeader(ctx, note)
	// In MySQL no worker could have written.
	locks := slices.DeleteFunc(news.Elsewhere, func(lock reflog.Position) bool { return s.lastWrite > lock })
	if len(locks) == 0 {
		return err
	}
	if newest := slices.Max(locks); newest > s.tx.Position() && !s.tx.sharesLocks {
		if err := s.moveUpTo(ctx, newest); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(locks, func(lock reflog.Position) bool { return lock != s.tx.Position() }) {
		return refusedSnapshot{"that is on another node, and a dump must send all its connections to one"}
	}
	return nil
}

// moveUpTo gives a transaction that has read nothing a new view, once the node has reached a position.
func (s boundaries) moveUpTo(ctx *sql.Context, position reflog.Position) error {
	need := rules{s.Session}.Need()
	need.MinPosition = position
	reached, err := s.engine.config.Node.Read(ctx, need)
	if err != nil {
		return err
	}
	reached.Release()
	s.tx.Leave()
	_, err = s.tx.View(ctx)
	return err
}
