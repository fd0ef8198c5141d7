package mirror

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

// pingTimeout is how long a failed round waits to learn whether its connection is still of use.
const pingTimeout = 2 * time.Second

// continuity knows whether a client still talks to the server in which it last saw the database's state.
//
// A restore that is followed by a collection leaves the same files as a user's deletes that are. But a restore stops the
// server, or drops the database in it and makes a new one, while a collection does neither. So only a mirror that has stayed
// connected, and has found the database there each time, may put a loss down to a collection.
type continuity struct {
	dialled atomic.Bool
	// breaks counts the new connections, and the requests that did not reach the database. Behind a proxy, a restart shows
	// only as the latter.
	breaks atomic.Int64
	// began is breaks at the start of this round, and seen is began of the last round that found the database's state.
	began, seen int64
	hasSeen     bool
}

func (c *continuity) beginRound() { c.began = c.breaks.Load() }

// noteState says that the source has shown, in this round, that it led to the database's state.
func (c *continuity) noteState() { c.seen, c.hasSeen = c.began, true }

func (c *continuity) unbroken() bool { return c.hasSeen && c.seen == c.breaks.Load() }

// HandleConn implements stats.Handler.
func (c *continuity) HandleConn(_ context.Context, event stats.ConnStats) {
	if _, begins := event.(*stats.ConnBegin); begins && c.dialled.Swap(true) {
		c.breaks.Add(1)
	}
}

// HandleRPC implements stats.Handler.
func (c *continuity) HandleRPC(_ context.Context, event stats.RPCStats) {
	if end, ends := event.(*stats.End); ends && missedDatabase(status.Convert(end.Error)) {
		c.breaks.Add(1)
	}
}

// missedDatabase goes by the words as well, since Dolt has no code for a database that it lacks.
func missedDatabase(answer *status.Status) bool {
	return answer.Code() == codes.Unavailable || strings.Contains(answer.Message(), "database not found")
}

// TagConn implements stats.Handler.
func (*continuity) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }

// TagRPC implements stats.Handler.
func (*continuity) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

// isStillWatching reports, after a failed round, whether the client has stayed connected to the same store. A collection can
// make requests fail or time out. But a server refuses a call that it does not know without looking at its store.
func (c *client) isStillWatching(ctx context.Context, failure error) bool {
	if !c.continuity.unbroken() || errors.Is(failure, ErrUnrelated) || errors.Is(failure, ErrEmptySource) {
		return false
	}
	ctx, cancel := context.WithTimeout(c.authorized(ctx), pingTimeout)
	defer cancel()
	done := c.contact.await()
	err := c.conn.Invoke(ctx, "/relaychain.Mirror/Ping", new(emptypb.Empty), new(emptypb.Empty))
	done(&err)
	return status.Code(err) == codes.Unimplemented && c.continuity.unbroken()
}
