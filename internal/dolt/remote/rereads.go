package remote

import (
	"maps"
	"regexp"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Dolt reads the root once when it opens a remote, and once after each Commit. `dolt push` begins with one more read, and
// a push on write never makes any. Nothing else tells their deletes and tags apart.

// rereadingDolt matches the user agents of Dolt 2 and later. Most releases before that push without such a read.
var rereadingDolt = regexp.MustCompile(`^dolt_cli ([2-9]|\d\d)\d*\.`)

const (
	// maxRereads bounds each map of rereads. Once one was full, nobody is refused for the lack of an entry.
	maxRereads  = 1 << 16
	longestPush = 6 * time.Hour
)

// rereads remembers what the writers among those releases have read.
type rereads struct {
	mu      sync.Mutex
	readers map[connection]reader
	// roots serves a push that goes on over another connection, as after a cut or through a proxy.
	roots      map[rereadRoot]reread
	overflowed time.Time
}

type reader struct {
	last              call
	hasOpened, byHand bool
	// reread outlasts an opening, since a proxy may put another client on the connection in the middle of a push.
	reread chunk.Addr
	seen   time.Time
}

// call is one after which a client is bound to make another. It opens with GetRepoMetadata and Root. Each later Root, be it
// that after a Commit or a reread, is followed by GetRepoMetadata.
type call uint8

const (
	otherCall call = iota
	openingMetadata
	commitCall
	laterRoot
)

type rereadRoot struct {
	user string
	root chunk.Addr
}

// reread has the last time of any such read, and of one over a connection that did not open the remote.
type reread struct{ byAny, byStray time.Time }

func newRereads() *rereads {
	return &rereads{readers: map[connection]reader{}, roots: map[rereadRoot]reread{}}
}

// update runs change under the lock, unless the caller is one of whom nothing can be told.
func (r *rereads) update(c *caller, database string, change func(*reader)) {
	if !c.rereads || c.rights().Within(database) < access.ReadWrite {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if max(len(r.readers), len(r.roots)) >= maxRereads {
		r.overflowed = time.Now()
		return
	}
	state := r.readers[c.on(database)]
	change(&state)
	state.seen = time.Now()
	r.readers[c.on(database)] = state
}

func (r *rereads) noteMetadata(c *caller, database string) {
	r.update(c, database, func(state *reader) {
		if state.last == laterRoot {
			state.last = otherCall
		} else {
			*state = reader{last: openingMetadata, reread: state.reread}
		}
	})
}

func (r *rereads) noteCommit(c *caller, database string) {
	r.update(c, database, func(state *reader) { state.last = commitCall })
}

func (r *rereads) noteRead(c *caller, database string, root chunk.Addr) {
	r.update(c, database, func(state *reader) {
		switch state.last {
		case openingMetadata:
			state.last, state.hasOpened = otherCall, true
		case commitCall:
			state.last = laterRoot
		default:
			state.last, state.byHand, state.reread = laterRoot, true, root
			read := r.roots[rereadRoot{c.user, root}]
			if read.byAny = time.Now(); !state.hasOpened {
				read.byStray = read.byAny
			}
			r.roots[rereadRoot{c.user, root}] = read
		}
	})
}

// lacks reports whether a Commit from a root has come without such a read. That is not sure of a connection which did not
// open the remote: the read may have gone to another node, or to this one before it started again. Two connections that
// have each opened it are two clients, so the read of one does not count for the other, though a proxy may have mixed them.
func (r *rereads) lacks(c *caller, database string, root chunk.Addr) (lacks, isSure bool) {
	r.update(c, database, func(state *reader) {
		read, wasReread := r.roots[rereadRoot{c.user, root}]
		mayBeOwn := wasReread && (!state.hasOpened || state.reread == root || time.Since(read.byStray) < cloneIdle)
		state.byHand = state.byHand || mayBeOwn || time.Since(r.overflowed) < longestPush
		lacks, isSure = !state.byHand, state.hasOpened && !wasReread
	})
	return lacks, isSure
}

func (r *rereads) expire(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.readers, func(_ connection, state reader) bool { return now.Sub(state.seen) > longestPush })
	maps.DeleteFunc(r.roots, func(_ rereadRoot, read reread) bool { return now.Sub(read.byAny) > cloneIdle })
}
