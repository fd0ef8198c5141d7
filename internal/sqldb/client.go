package sqldb

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sqldb/direct"
	"github.com/relaychain/relaychain/internal/sqldb/engine"
)

// watchAfter is how long a statement runs before its connection is watched, so that it ends if the client goes away.
const watchAfter = 250 * time.Millisecond

// client is one connection. vitess calls it from one goroutine, except that a statement with a cursor runs on its own
// and waits inside send. So the last batch of a result is sent only once the session is free again.
type client struct {
	server   *Server
	conn     *mysql.Conn
	socket   *socket
	session  *engine.Session
	prepared map[uint32]engine.Statement
	// preparedBytes is the text in prepared.
	preparedBytes int
	warnings      atomic.Uint32
	// unwatch ends the watch on the running statement.
	unwatch func()
}

func (c *client) openSession() {
	c.session = c.server.engine.NewSession(engine.Client{
		ID:         c.conn.ConnectionID,
		User:       c.conn.User,
		Address:    c.conn.RemoteAddr().String(),
		Rights:     c.conn.UserData.(account),
		FoundRows:  c.conn.Capabilities&mysql.CapabilityClientFoundRows != 0,
		OpenFile:   c.openFile,
		Disconnect: func() { _ = c.socket.Conn.Close() },
	})
}

// cutoff is where an oversized statement loses its connection. A smaller one is read in full, and gets an error.
func (c *client) cutoff() int64 { return 2*int64(c.server.options.Limits.MaxPacket) + handshakeBytes }

// command runs f with the session to itself, and gives its error as MySQL would.
func (c *client) command(f func() error) error {
	if c.socket.busy.Swap(true) {
		return mysql.NewSQLError(mysql.ERUnknownComError, mysql.SSUnknownComError, "fetch or close the open cursor first")
	}
	defer c.socket.busy.Store(false)
	if c.socket.draining.Load() {
		return mysql.NewSQLError(mysql.ERServerShutdown, mysql.SSServerShutdown, "Server shutdown in progress")
	}
	err := f()
	c.warnings.Store(uint32(c.session.WarningCount()))
	if err != nil {
		c.server.failed.Add(1)
		return engine.MySQLError(err)
	}
	return nil
}

func (c *client) setStatus() {
	flags := c.conn.StatusFlags &^ (mysql.ServerStatusAutocommit | mysql.ServerInTransaction)
	if c.session.Autocommit() {
		flags |= mysql.ServerStatusAutocommit
	}
	if c.session.InTransaction() {
		flags |= mysql.ServerInTransaction
	}
	c.conn.StatusFlags = flags
}

// request is a statement, as text or prepared.
type request struct {
	text string
	// multi allows more statements to follow in text.
	multi bool
	// prepared is nil in the text protocol.
	prepared *engine.Statement
	params   engine.Params
	send     mysql.ResultSpoolFn
}

// answer runs the first statement of a request, and returns the others.
func (c *client) answer(r request) (rest string, err error) {
	c.server.queries.Add(1)
	var last *sqltypes.Result
	var reply *direct.Reply
	out := spool{client: c, send: r.send}
	err = c.command(func() (err error) {
		if err := c.checkSize(r.text, r.params); err != nil {
			return err
		}
		err = direct.ErrDeclined
		if !c.server.options.engineOnly {
			reply, rest, err = c.session.Lookup(c.server.ctx, r.text, r.multi, r.params, out.sendBatch)
		}
		if errors.Is(err, direct.ErrDeclined) {
			last, rest, err = c.runWatched(r, &out)
		} else {
			c.server.direct.Add(1)
		}
		// With a cursor, vitess has been using the connection since the first batch.
		mayHaveCursor := r.prepared != nil && out.started()
		if !mayHaveCursor {
			c.setStatus()
		}
		out.finish(err, !mayHaveCursor)
		return err
	})
	if err != nil {
		return "", err
	}
	if reply != nil {
		last = &reply.Result
		if r.prepared == nil { // a cursor would keep it
			defer reply.Recycle()
		}
	}
	if out.started() && len(last.Rows) == 0 {
		return rest, nil
	}
	return rest, r.send(last, rest != "")
}

func (c *client) checkSize(text string, params engine.Params) error {
	size := len(text)
	for _, param := range params {
		size += len(param.GetValue())
	}
	if limit := c.server.options.Limits.MaxPacket; size > limit {
		return mysql.NewSQLError(mysql.ERNetPacketTooLarge, mysql.SSUnknownSQLState,
			"a statement of %d bytes is bigger than max_allowed_packet, %d", size, limit)
	}
	return nil
}

// runWatched is for all but lookups: statements that may take long.
func (c *client) runWatched(r request, out *spool) (last *sqltypes.Result, rest string, err error) {
	defer c.session.Rest()
	ctx, cancel := context.WithCancel(c.server.ctx)
	defer cancel()
	c.unwatch = c.watch(cancel)
	defer c.unwatch()
	if !c.server.options.engineOnly {
		if last, rest, err = c.session.UpdateRow(ctx, r.text, r.multi, r.params); !errors.Is(err, direct.ErrDeclined) {
			c.server.direct.Add(1)
			return last, rest, err
		}
	}
	var statement engine.Statement
	if r.prepared != nil {
		statement = *r.prepared
	} else if statement, rest, err = c.session.Parse(r.text, r.multi); err != nil {
		return nil, "", err
	}
	last, err = c.session.Run(ctx, statement, r.params, func(batch *sqltypes.Result) error {
		c.unwatch()
		return out.sendBatch(batch)
	})
	return last, rest, err
}

// watch cancels a slow statement whose client has gone. The function returned must be called before the connection is
// used again, and may be called twice.
func (c *client) watch(cancel context.CancelFunc) func() {
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	timer := time.AfterFunc(watchAfter, func() {
		defer close(done)
		if err := c.conn.WaitForClientActivity(ctx); err != nil && !errors.Is(err, mysql.ErrClientWroteWhileBusy) {
			cancel()
		}
	})
	return func() {
		stop()
		if timer.Stop() {
			close(done)
		}
		<-done
	}
}

// spool sends the batches of a long result.
type spool struct {
	client *client
	send   mysql.ResultSpoolFn
	// stalled ends a client that stops reading, which would keep its transaction open for ever.
	stalled *time.Timer
	packets int
}

func (s *spool) started() bool { return s.stalled != nil }

func (s *spool) sendBatch(batch *sqltypes.Result) error {
	if c := s.client; !s.started() {
		s.stalled = time.AfterFunc(c.server.options.Limits.MaxTransactionAge, c.conn.Close)
		s.packets = 1 + len(batch.Fields)
		if c.conn.Capabilities&mysql.CapabilityClientDeprecateEOF == 0 {
			s.packets++
		}
	}
	s.packets += len(batch.Rows) // too few after a row of 16 MiB; an error then shows only as a broken connection
	return s.send(batch, false)
}

// finish tells the client why its rows stop, if they do and it may. vitess only hangs up.
func (s *spool) finish(err error, mayWrite bool) {
	if !s.started() {
		return
	}
	s.stalled.Stop()
	if conn := s.client.conn; err != nil && mayWrite && conn.FlushBuffer() == nil {
		cause := engine.MySQLError(err)
		_, _ = conn.Conn.Write(errorPacket(uint8(s.packets+1), cause.Num, cause.State, cause.Message))
	}
}
