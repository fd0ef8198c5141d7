package remote

import (
	"context"
	"crypto/rand"
	"regexp"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Dolt reads the root once when it opens a remote, and once after each Commit. `dolt push` begins with one more read, and
// a push on write never makes any. Nothing else tells their deletes and tags apart.

// rereadingDolt matches the user agents of Dolt 2 and later. Most releases before that push without such a read.
var rereadingDolt = regexp.MustCompile(`^dolt_cli ([2-9]|\d\d)\d*\.`)

// rereads follows the calls of the client that last opened a remote over one socket. It ends with the socket, since a
// later one with the same address may be another client's. A nil one notes nothing.
type rereads struct {
	mu     sync.Mutex
	reader reader
}

type reader struct {
	who                  connection
	last                 call
	hasOpened, hasReread bool
	// mark is made anew after each read that follows the opening, and given to the client in its token.
	mark string
	// offered is the last file that was offered with that mark. A Commit has no token, but names that file.
	offered chunk.Addr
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

type rereadsKey struct{}

// WithSocket belongs in the ConnContext of the http.Server that serves a Server.
func WithSocket(ctx context.Context) context.Context {
	return context.WithValue(ctx, rereadsKey{}, new(rereads))
}

func (r *rereads) update(from connection, change func(*reader)) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reader.who != from {
		r.reader = reader{who: from}
	}
	change(&r.reader)
}

func (r *rereads) noteMetadata(from connection) (mark string) {
	r.update(from, func(state *reader) {
		if state.last == laterRoot {
			state.last, state.mark = otherCall, rand.Text()
		} else {
			*state = reader{who: from, last: openingMetadata}
		}
		mark = state.mark
	})
	return mark
}

func (r *rereads) noteOffer(from connection, mark string, file chunk.Addr) {
	r.update(from, func(state *reader) {
		if mark != "" && mark == state.mark {
			state.offered = file
		}
	})
}

func (r *rereads) noteCommit(from connection) {
	r.update(from, func(state *reader) { state.last = commitCall })
}

func (r *rereads) noteRead(from connection) {
	r.update(from, func(state *reader) {
		switch state.last {
		case openingMetadata:
			state.last, state.hasOpened = otherCall, true
		case commitCall:
			state.last = laterRoot
		default: // without an opening, this may be the read after a Commit that went over an earlier socket
			state.last, state.hasReread = laterRoot, state.hasOpened
		}
	})
}

// origin is what a socket's calls show of a Commit.
type origin uint8

const (
	unknownOrigin origin = iota
	byHand
	onWrite
)

// originOf knows a Commit for one by hand only if its own client made all those calls, over this socket.
func (r *rereads) originOf(from connection, named fileSet) (found origin) {
	r.update(from, func(state *reader) {
		if state.hasOpened && !state.hasReread {
			found = onWrite
		} else if state.hasReread && slices.ContainsFunc(named, func(file *upload) bool { return file.key.id == state.offered }) {
			found = byHand
		}
	})
	return found
}
