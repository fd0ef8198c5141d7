package server

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/engine"
	"github.com/relaychain/relaychain/internal/sql/fastpath"
	"github.com/relaychain/relaychain/internal/sql/wire"
)

// watchAfter is how long a statement runs before its connection is watched, so that it ends if the client goes away.
const watchAfter = 250 * time.Millisecond

// request is a statement, as text or prepared.
type request struct {
	text string
	// multi allows more statements to follow in text.
	multi bool
	// prepared is nil in the text protocol.
	prepared *engine.Statement
	params   engine.Params
	// recoded is set if the text or a parameter had other bytes in the client's character set.
	recoded bool
	// cursor takes the rows in place of the client, if it is not nil.
	cursor *wire.Cursor
}

// query answers each statement of a text, up to the first that fails.
func (c *client) query(text string) error {
	if len(text) > c.server.options.Limits.MaxPacket {
		return c.tooLarge()
	}
	for r := (request{multi: c.conn.Has(mysql.CapabilityClientMultiStatements)}); ; {
		r.text, r.recoded = c.session.Recoder().FromClient(text)
		rest, err := c.answer(r)
		if err != nil || rest == "" || c.leaving {
			return err
		}
		// The statement may have changed the character set in which the rest is to be read.
		text = rest
		if r.recoded {
			text = coerce.ToLatin1(rest)
		}
	}
}

// answer runs the first statement of a request, and returns the others. An error may follow some of its rows.
func (c *client) answer(r request) (rest string, err error) {
	c.server.queries.Add(1)
	c.socket.counters.add(questions, 1)
	began := time.Now()
	defer func() { c.noteTime(strings.TrimSuffix(r.text, rest), time.Since(began), err) }()
	out := results{client: c, binary: r.prepared != nil, cursor: r.cursor}
	defer out.stop()
	var last *sqltypes.Result
	var reply *fastpath.Reply
	err = fastpath.ErrDeclined
	if c.mayGoDirect(r) {
		reply, rest, err = c.session.Lookup(c.ctx, r.text, r.multi, r.params, out.addBatch)
	}
	if errors.Is(err, fastpath.ErrDeclined) {
		last, rest, err = c.runWatched(r, &out)
	} else {
		c.server.direct.Add(1)
		if reply != nil && len(reply.Result.Fields) == 0 {
			c.socket.counters.add(comSet, 1)
		} else {
			c.socket.counters.add(comSelect, 1)
		}
	}
	if err != nil {
		return "", err
	}
	if reply != nil {
		last = &reply.Result
		defer reply.Recycle()
	}
	c.leaving = c.session.Released()
	// As in MySQL, a client that cannot take several results of a prepared statement gets no OUT parameters.
	if outputs := c.session.TakeOutputs(); outputs != nil && reply == nil && c.conn.Has(wire.CapabilityPreparedResults) {
		return "", out.finishCall(last, outputs)
	}
	c.setStatus(rest != "" && !c.leaving)
	return rest, out.finish(last)
}

func (c *client) mayGoDirect(r request) bool { return !c.server.options.engineOnly && !r.recoded }

// runWatched is for all but lookups, which ask for a watch only if they last.
func (c *client) runWatched(r request, out *results) (last *sqltypes.Result, rest string, err error) {
	defer c.session.Rest()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.unwatch = c.watch(cancel)
	defer c.unwatch()
	defer c.session.Announce(r.text, cancel)()
	var statement engine.Statement
	if r.prepared != nil {
		statement = *r.prepared
	} else {
		statement, rest, err = c.parse(r)
	}
	if err != nil {
		return nil, "", cmp.Or(ctx.Err(), err)
	}
	// One that was killed meanwhile goes on too, since only the session may decide what becomes of its transaction.
	if kind, counted := counterOf(statement.AST); counted {
		c.socket.counters.add(kind, 1)
	}
	if r.recoded {
		if err := c.session.CheckRecoded(ctx, statement, r.params); err != nil {
			return nil, "", err
		}
	}
	last, err = c.session.Run(ctx, statement, r.params, out.addBatch)
	return last, rest, err
}

// watch cancels a slow statement whose client has gone. The function returned must be called before the connection is
// read again, and may be called twice.
func (c *client) watch(cancel context.CancelFunc) func() {
	done := make(chan struct{})
	timer := time.AfterFunc(watchAfter, func() {
		defer close(done)
		if err := c.conn.AwaitInput(); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			cancel()
		}
	})
	return sync.OnceFunc(func() {
		if !timer.Stop() {
			_ = c.socket.SetReadDeadline(time.Now())
			<-done
			_ = c.socket.SetReadDeadline(time.Time{})
		}
	})
}

// results sends the batches of one statement's result.
type results struct {
	client *client
	binary bool
	cursor *wire.Cursor
	// described is set once the columns have been sent.
	described bool
	// stalled is nil for a result that is too small to wait for its client.
	stalled *time.Timer
}

// addBatch is for each batch but the last.
func (r *results) addBatch(batch *sqltypes.Result) error {
	if r.stalled == nil {
		r.stalled = r.client.cutIfStalled()
	}
	if size := sizeOf(batch); size >= memory.Large {
		r.client.hasLarge.Store(true)
		memory.Leaving.Count(&r.client.socket.pace, size)
	}
	return r.write(batch)
}

func sizeOf(batch *sqltypes.Result) (size int64) {
	for _, row := range batch.Rows {
		for _, value := range row {
			size += int64(value.Len())
		}
	}
	return size
}

func (r *results) write(batch *sqltypes.Result) error {
	r.client.session.Recoder().RecodeRows(batch)
	if r.cursor != nil {
		return r.cursor.Add(batch)
	}
	conn := r.client.conn
	if !r.described {
		r.described = true
		conn.WriteColumns(r.client.session.Recoder().FieldsForClient(batch.Fields))
	}
	if r.binary {
		return conn.WriteBinaryRows(batch)
	}
	return conn.WriteTextRows(batch)
}

// finish sends the last batch, once the statement has succeeded.
func (r *results) finish(last *sqltypes.Result) error {
	conn, warnings := r.client.conn, engine.CountWarnings(r.client.session)
	if len(last.Fields) == 0 {
		conn.WriteOK(last, warnings)
		return nil
	}
	if err := r.write(last); err != nil {
		return r.client.session.Undelivered(err)
	}
	if r.cursor != nil {
		conn.WriteCursor(r.client.session.Recoder().FieldsForClient(last.Fields), warnings)
	} else {
		conn.WriteEnd(warnings)
	}
	return nil
}

// finishCall is finish for a prepared CALL, whose OUT parameters follow as a result of their own, and then an OK.
func (r *results) finishCall(last, outputs *sqltypes.Result) error {
	const statusOutParameters = 0x1000
	r.client.setStatus(true)
	if len(last.Fields) > 0 {
		if err := r.finish(last); err != nil {
			return err
		}
	}
	r.client.conn.Status |= statusOutParameters
	r.described = false
	if err := r.finish(outputs); err != nil {
		return err
	}
	r.client.setStatus(false)
	return r.finish(&sqltypes.Result{})
}

func (r *results) stop() {
	if r.stalled != nil {
		r.stalled.Stop()
	}
}

func (c *client) parse(r request) (_ engine.Statement, rest string, err error) {
	if r.recoded {
		if err := c.session.CheckIntroduced(r.text); err != nil {
			return engine.Statement{}, "", err
		}
	}
	return c.session.Parse(r.text, r.multi)
}
