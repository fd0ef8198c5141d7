package remote

import (
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/repo"
)

const (
	// How long a session outlives its last request. A view holds on to memory and files, so these are short;
	// without its session a client still reads whatever has not been collected.
	sessionIdle = time.Minute
	cloneIdle   = 10 * time.Minute
	maxSessions = 1024
)

// session keeps all that a served root reaches readable, through any collection, while clients work from it.
// They name it by a token, the root's address, which Dolt repeats in its later calls.
type session struct {
	root root
	view repo.View

	// sessions.mu guards these. The table of sessions counts as a user.
	users   int
	expires time.Time

	// listing is set by the first clone, which holds listingMu meanwhile.
	listingMu sync.Mutex
	listing   *listing
}

type sessions struct {
	mu      sync.Mutex
	byToken map[string]*session
}

func newSessions() *sessions { return &sessions{byToken: make(map[string]*session)} }

// begin takes over view, and returns the root's token.
func (ss *sessions) begin(r root, view repo.View) string {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	token := r.addr.String()
	s := ss.byToken[token]
	if s != nil {
		view.Release()
	} else {
		ss.makeRoom()
		s = &session{root: r, view: view, users: 1}
		ss.byToken[token] = s
	}
	s.extend(sessionIdle)
	return token
}

func (ss *sessions) makeRoom() {
	if len(ss.byToken) < maxSessions {
		return
	}
	var victim *session
	for _, s := range ss.byToken {
		if victim == nil || s.expires.Before(victim.expires) {
			victim = s
		}
	}
	ss.drop(victim)
}

func (s *session) extend(idle time.Duration) {
	if until := time.Now().Add(idle); until.After(s.expires) {
		s.expires = until
	}
}

// use returns the token's session, or nil. It lasts until idle after done is called.
func (ss *sessions) use(token string, idle time.Duration) (s *session, done func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s = ss.byToken[token]; s == nil {
		return nil, func() {}
	}
	s.users++
	s.extend(idle)
	return s, func() {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		s.extend(idle)
		s.leave()
	}
}

func (s *session) leave() {
	if s.users--; s.users == 0 {
		s.view.Release()
		s.listing.release()
	}
}

func (ss *sessions) drop(s *session) {
	delete(ss.byToken, s.root.addr.String())
	s.leave()
}

func (ss *sessions) dropWhere(over func(*session) bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range ss.byToken {
		if over(s) {
			ss.drop(s)
		}
	}
}

func (ss *sessions) expire(now time.Time) {
	ss.dropWhere(func(s *session) bool { return s.users == 1 && now.After(s.expires) })
}

func (ss *sessions) roots() (roots []chunk.Addr) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range ss.byToken {
		roots = append(roots, s.root.addr)
	}
	return roots
}
