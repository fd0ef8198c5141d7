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
// connected, and whose witness has found the same store throughout, may put a loss down to a collection.
type continuity struct {
	dialled atomic.Bool
	// breaks counts the new connections, the requests that did not reach the database, and the streams for which the witness
	// cannot vouch. Behind a proxy, a restart makes no new connection.
	breaks atomic.Int64
	// began is breaks at the start of this round, and asked is breaks before the source was asked for what this round takes.
	// seen is asked of the last round that found the database's state.
	began, asked, seen int64
	hasSeen            bool
}

// beginRound is told whether the round takes what the last one read ahead. That shows nothing of the source after a later break.
func (c *continuity) beginRound(readAhead bool) {
	c.asked, c.began = c.began, c.breaks.Load()
	if !readAhead {
		c.asked = c.began
	}
}

// noteState says that the source has shown, in this round, that it led to the database's state.
func (c *continuity) noteState() { c.seen, c.hasSeen = c.asked, true }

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

// hasWatched reports whether all that the client has read since it last saw the database's state came from the same store.
func (c *client) hasWatched() (bool, error) {
	if c.witness.stop == nil || !c.continuity.unbroken() {
		return false, nil
	}
	err := c.witness.relieve()
	return err == nil && c.continuity.unbroken(), err
}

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
