package engine

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A balancer may send the workers of a dump to other nodes than its read lock. So the leader is told of a lock, and a
// consistent snapshot asks it for the locks of its program. That spares the dump its work, and fails a tool that does not
// heed the error of UNLOCK TABLES. A follower goes on without the answer, which rollcalls.go makes safe.

const (
	// leaderPatience covers an election or a change of upstream.
	leaderPatience = 5 * time.Second
	leaderRetry    = 100 * time.Millisecond
	// briefPatience is for an answer that a statement can do without. It covers a new leader's gathering of the locks.
	briefPatience = 2 * time.Second
	// silentPatience takes its place while the leader is silent.
	silentPatience = 50 * time.Millisecond
)

// lockPost keeps a read lock known to the leader.
type lockPost struct {
	call repo.RollCall
	// began is when the lock was granted.
	began time.Time
	// ended is closed when the lock ends, and withdrawn once the leader has been told so.
	ended, withdrawn chan struct{}
	// missed says that the leader may at some time not have known of the lock.
	missed atomic.Bool
	// term is that of the last leader which knew of it, from a note that was sent at told.
	term uint64
	told time.Time
}

// newNote reports false if no connection elsewhere can be known as one of the session's program, or if an operator
// has the node serve without the primaries.
func (l *lockWitness) newNote() (_ repo.LockNote, isDue bool) {
	s := l.session
	_, inCluster := s.engine.config.Node.(repo.LockPoster)
	return repo.LockNote{Program: l.program(), Server: s.engine.id, ID: rand.Text()},
		inCluster && s.client.Process != "" && !s.tx.Unproven()
}

func (l *lockWitness) program() repo.Program {
	if author := l.session.current.rights.Author; l.digest == (repo.Program{}) || l.digestAuthor != author {
		l.digest, l.digestAuthor = sha256.Sum256(fmt.Appendf(nil, "%#v %#v", author, l.session.client.program())), author
	}
	return l.digest
}

// retryLeader makes no new try after leaderPatience.
func retryLeader(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		if err := try(); err == nil || time.Since(began) > leaderPatience || !parallel.Sleep(ctx, leaderRetry) {
			return err
		}
	}
}

func (e *Engine) askLeader(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	news, err := e.config.Node.(repo.LockPoster).PostLock(ctx, note)
	e.leaderIsSilent.Store(err != nil)
	return news, err
}

func (e *Engine) tellLeader(ctx context.Context, note repo.LockNote) (news repo.LockNews, err error) {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	err = retryLeader(ctx, func() (err error) {
		news, err = e.askLeader(ctx, note)
		return err
	})
	return news, err
}

// awaitBriefly waits for the end of an exchange with the leader. Of the statements in an outage, only the first waits long.
func (e *Engine) awaitBriefly(ctx context.Context, ended <-chan struct{}) bool {
	patience := briefPatience
	if e.leaderIsSilent.Load() {
		patience = silentPatience
	}
	if parallel.AwaitFor(ctx, ended, patience) {
		return true
	}
	if ctx.Err() == nil && patience == briefPatience {
		e.leaderIsSilent.Store(true)
	}
	return false
}

var errSilentLeader = errors.New("the leader does not answer")

// askLeaderBriefly leaves a slow call running, since a late answer too shows that the leader is back.
func (e *Engine) askLeaderBriefly(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	var news repo.LockNews
	var err error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		news, err = e.askLeader(context.Background(), note)
	}()
	if !e.awaitBriefly(ctx, ended) {
		return repo.LockNews{}, errSilentLeader
	}
	return news, err
}

// post tells the leader of a lock at the transaction's position. The lock is granted even without an answer.
func (l *lockWitness) post(ctx context.Context, note repo.LockNote, opening string) *lockPost {
	s := l.session
	note.Position, note.Held = s.tx.Position(), true
	post := &lockPost{
		call:  repo.RollCall{Server: note.Server, Program: note.Program, Position: note.Position, Opening: opening},
		ended: make(chan struct{}), withdrawn: make(chan struct{}), told: time.Now(),
	}
	news, err := s.engine.askLeaderBriefly(ctx, note)
	post.began, post.term, note.Follows = time.Now(), news.Term, true
	post.missed.Store(err != nil)
	go s.engine.keepPosted(post, note)
	return post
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
	if news.Missed || news.Term != p.term && (news.PriorTerm != p.term || time.Since(p.told) > repo.LockLease) {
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
func (s boundaries) matchLocksElsewhere(ctx *sql.Context) error {
	note, isDue := s.witness.newNote()
	if !isDue || s.witness.watch != nil && s.tx.sharesLocks { // a holder works for its own lock
		return nil
	}
	news, err := s.askForLocks(ctx, note)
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

// askForLocks needs the answer only where the read itself needs a leader, since no roll call waits for a silent voter.
func (s boundaries) askForLocks(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	news, err := s.engine.askLeaderBriefly(ctx, note)
	node, described := s.engine.config.Node.(repo.Described)
	if err == nil || !described || s.settings.maxStaleness != 0 || node.Status().Role != status.Primary {
		return news, ctx.Err()
	}
	if news, err = s.engine.tellLeader(ctx, note); err != nil {
		err = fmt.Errorf("%w: it cannot compare read locks with the leader, as a parallel dump needs: %s", repo.ErrStale, err.Error())
	}
	return news, err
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
