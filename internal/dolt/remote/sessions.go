package remote

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	// How long a session outlives its last request. A view holds on to memory and files, so these are short;
	// without its session a client still reads whatever has not been collected.
	sessionIdle = time.Minute
	cloneIdle   = 10 * time.Minute
	maxSessions = 1024
)

// session keeps all that a served root reaches readable, through any collection, while clients work from it.
// Calls do not say which root they work from, so it is taken to be the last one served on their connection.
type session struct {
	database string
	root     root
	view     repo.View

	// sessions.mu guards these. The table of sessions counts as a user.
	users   int
	expires time.Time

	// listing is set by the first clone, which holds listingMu meanwhile.
	listingMu sync.Mutex
	listing   *listing
}

type sessions struct {
	mu           sync.Mutex
	byRoot       map[chunk.Addr]*session
	byConnection map[connection]chunk.Addr
	// refused has the root at which a connection's push began, from its first refused Commit until one succeeds.
	refused map[connection]chunk.Addr
}

// connection is a client's dealings with one database over one socket.
type connection struct{ database, user, address string }

func newSessions() *sessions {
	return &sessions{
		byRoot:       make(map[chunk.Addr]*session),
		byConnection: make(map[connection]chunk.Addr), refused: make(map[connection]chunk.Addr),
	}
}

// begin records the root that a connection was served. It takes over view, from which the root was made.
func (ss *sessions) begin(from connection, r root, view repo.View) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.byRoot[r.addr]
	if s != nil {
		if s.users == 1 && s.listing == nil { // or a client that polls would keep the first view's files for good
			s.view, view = view, s.view
		}
		view.Release()
	} else {
		ss.makeRoom()
		s = &session{database: from.database, root: r, view: view, users: 1}
		ss.byRoot[r.addr] = s
	}
	s.extend(sessionIdle)
	ss.byConnection[from] = r.addr
}

// rootOf returns zero for a connection without a session.
func (ss *sessions) rootOf(from connection) chunk.Addr {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.byConnection[from]
}

// noteCommit takes the answer to a Commit. After a refusal Dolt reads a new root, and still relies on what it was told.
func (ss *sessions) noteCommit(from connection, succeeded bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if succeeded {
		delete(ss.refused, from)
	} else if ss.byRoot[ss.refused[from]] == nil {
		ss.refused[from] = ss.byConnection[from]
	}
}

// refusedRootOf returns zero unless the connection is redoing a push.
func (ss *sessions) refusedRootOf(from connection) chunk.Addr {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.refused[from]
}

func (ss *sessions) isRoot(addr chunk.Addr) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.byRoot[addr] != nil
}

func (ss *sessions) makeRoom() {
	if len(ss.byRoot) < maxSessions {
		return
	}
	var victim *session
	for _, s := range ss.byRoot {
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

// use returns the root's session, or nil. It lasts until idle after done is called.
func (ss *sessions) use(root chunk.Addr, idle time.Duration) (s *session, done func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s = ss.byRoot[root]
	if s == nil {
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

// useAll returns the sessions of a database, which last until leaveAll. It prolongs none beyond that.
func (ss *sessions) useAll(database string) (all []*session) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range ss.byRoot {
		if s.database == database {
			s.users++
			all = append(all, s)
		}
	}
	return all
}

func (ss *sessions) leaveAll(all []*session) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range all {
		s.leave()
	}
}

func (s *session) leave() {
	s.users--
	if s.users == 0 {
		s.view.Release()
		s.listing.release()
	}
}

func (ss *sessions) drop(s *session) {
	delete(ss.byRoot, s.root.addr)
	s.leave()
}

func (ss *sessions) dropWhere(over func(*session) bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range ss.byRoot {
		if over(s) {
			ss.drop(s)
		}
	}
	ended := func(_ connection, root chunk.Addr) bool { return ss.byRoot[root] == nil }
	maps.DeleteFunc(ss.byConnection, ended)
	maps.DeleteFunc(ss.refused, ended)
}

func (ss *sessions) expire(now time.Time) {
	ss.dropWhere(func(s *session) bool { return s.users == 1 && now.After(s.expires) })
}

func (ss *sessions) roots() []chunk.Addr {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return slices.Collect(maps.Keys(ss.byRoot))
}
