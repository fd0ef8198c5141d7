package server

import (
	"context"
	"errors"
	"io"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine"
	"github.com/relaychain/relaychain/internal/sql/wire"
)

// vitess has no names for these commands and this flag.
const (
	comStatistics            = 0x09
	comChangeUser            = 0x11
	statusNoBackslashEscapes = 0x0200
)

// commandOverhead is what a command may have besides its statement and parameters.
const commandOverhead = 1 << 10

// client is one connection, served by one goroutine.
type client struct {
	server *Server
	id     uint32
	socket *socket
	conn   *wire.Conn
	// ctx is the parent of each statement's context.
	ctx     context.Context
	session *engine.Session
	// user is whom the connection is counted for, until leave is called. That is nil before the login.
	user  string
	leave func()
	// collation is the one that the client named when it logged in.
	collation uint16
	prepared  preparedStatements
	// leaving ends the connection after the current command's answer.
	leaving bool
	// ending is how the connection would count if it ended now.
	ending ending
	// hasLarge is set if the current command may hold some of memory.Leaving.
	hasLarge atomic.Bool
	// unwatch ends the watch on the running statement.
	unwatch func()
	// failedListing is why a dump tool has got no list of tables.
	failedListing error
	// wasRefusedAsStale is for ping.
	wasRefusedAsStale bool
}

func newClient(server *Server, socket *socket, id uint32) *client {
	c := &client{server: server, id: id, socket: socket, conn: wire.NewConn(socket)}
	c.ctx = tree.WithBlobAdmission(memory.WithClient(server.ctx, &socket.pace), func(ctx context.Context, size int64) error {
		c.hasLarge.Store(true)
		if err := memory.Leaving.Await(ctx, &socket.pace, size); err != nil {
			return err
		}
		return memory.Check(size) // since a row may have many
	})
	return c
}

func (c *client) serve() {
	defer func() { c.server.forget(c.socket, c.ending) }()
	defer c.close()
	login, err := c.conn.Greet(c.id, c.server.options.TLS)
	if err != nil {
		c.server.options.Logger.Debug("SQL handshake failed", "client", c.socket.RemoteAddr(), "reason", err)
		return
	}
	if err := c.acknowledge(c.logIn(login)); err != nil {
		c.writeError(err)
		return
	}
	c.ending = endedUnannounced
	for c.conn.Flush() == nil && !c.leaving {
		c.releaseLarge()
		if c.socket.busy.Store(false); c.socket.draining.Load() {
			return
		}
		packet, err := c.conn.ReadCommand(c.ctx, c.server.options.Limits.MaxPacket+commandOverhead, &c.socket.pace)
		c.socket.busy.Store(true)
		switch {
		case errors.Is(err, wire.ErrTooLarge):
			err = c.refuseUnread(wire.NewParser(packet), c.tooLarge())
		case errors.Is(err, memory.ErrShort):
			err = c.refuseUnread(wire.NewParser(packet), err)
		case err != nil:
			return
		case c.socket.draining.Load():
			err = mysql.NewSQLError(mysql.ERServerShutdown, mysql.SSServerShutdown, nodeIsStopping)
		default:
			err = c.obey(wire.NewParser(packet))
		}
		if err != nil {
			c.server.failed.Add(1)
			c.wasRefusedAsStale = c.wasRefusedAsStale || errors.Is(err, repo.ErrStale)
			c.writeError(err)
		}
		if c.socket.counters.prepared.Store(int64(len(c.prepared.byID))); c.leaving {
			c.ending = endedInOrder
		}
	}
}

// close is deferred by serve, so that a panic ends only this connection.
func (c *client) close() {
	if cause := recover(); cause != nil {
		c.server.options.Logger.Error("a SQL connection panicked", "cause", cause, "stack", string(debug.Stack()))
		c.socket.cut()
	}
	c.giveUpPlace()
	_ = c.conn.Close(farewellWait)
	c.closeSession()
	c.releaseLarge()
}

func (c *client) closeSession() {
	c.prepared.closeAll()
	if c.session != nil {
		c.session.Close()
	}
}

func (c *client) releaseLarge() {
	if c.hasLarge.Swap(false) {
		memory.Leaving.Release(&c.socket.pace)
	}
}

// obey answers a command, unless it returns the error that is the answer.
func (c *client) obey(p wire.Parser) error {
	switch command := p.Byte(); command {
	case mysql.ComQuery:
		if c.conn.DumpTool != wire.NoDumpTool {
			return c.queryOfDumpTool(string(p.Rest()))
		}
		return c.query(string(p.Rest()))
	case mysql.ComPrepare:
		c.socket.counters.add(comPrepare, 1)
		return c.prepare(string(p.Rest()))
	case mysql.ComStmtExecute:
		c.socket.counters.add(comExecute, 1)
		return c.execute(&p)
	case mysql.ComStmtFetch:
		return c.fetch(p.Uint32(), p.Uint32())
	case mysql.ComStmtReset:
		return c.acknowledge(c.prepared.reset(p.Uint32()))
	case mysql.ComStmtSendLongData:
		c.addPiece(&p)
	case mysql.ComStmtClose:
		c.socket.counters.add(comClose, 1)
		c.prepared.close(p.Uint32())
	case mysql.ComPing:
		return c.acknowledge(c.ping())
	case comStatistics:
		if err := c.session.CheckAccess(); err != nil {
			return err
		}
		c.conn.WriteText(c.server.statistics())
	case mysql.ComInitDB:
		if err := c.use(string(p.Rest())); err != nil {
			return err
		}
		return c.acknowledge(c.checkListing())
	case mysql.ComResetConnection:
		c.prepared.closeAll()
		c.session.Reset()
		return c.acknowledge(c.session.AdoptCharset(c.collation))
	case comChangeUser:
		return c.acknowledge(c.changeUser(&p))
	case mysql.ComSetOption:
		return c.setOption(p.Uint16())
	case mysql.ComFieldList:
		return c.listFields(p.Terminated())
	case mysql.ComQuit:
		c.leaving = true
	default:
		return mysql.NewSQLError(mysql.ERUnknownComError, mysql.SSUnknownComError,
			"the protocol command %d is not supported", command)
	}
	return nil
}

// acknowledge says OK, unless there is an error.
func (c *client) acknowledge(err error) error {
	if err == nil {
		c.setStatus(false)
		c.conn.WriteOK(&sqltypes.Result{}, 0)
	}
	return err
}

func (c *client) writeError(err error) {
	refusal := *engine.MySQLError(err)
	if c.session != nil {
		c.session.NoteError(&refusal)
		refusal.Message = c.session.Recoder().ForClient(refusal.Message)
	}
	c.conn.WriteError(&refusal)
}

func (c *client) tooLarge() error {
	return mysql.NewSQLError(mysql.ERNetPacketTooLarge, mysql.SSUnknownSQLState,
		"the statement is bigger than max_allowed_packet, %d bytes", c.server.options.Limits.MaxPacket)
}

func (c *client) setStatus(moreResults bool) {
	c.conn.Status = 0
	if c.session.Autocommit() {
		c.conn.Status |= mysql.ServerStatusAutocommit
	}
	if c.session.InTransaction() {
		c.conn.Status |= mysql.ServerInTransaction
	}
	if c.session.NoBackslashEscapes() {
		c.conn.Status |= statusNoBackslashEscapes
	}
	if moreResults {
		c.conn.Status |= mysql.ServerMoreResultsExists
	}
}

func (c *client) use(database string) error {
	database, _ = c.session.Recoder().FromClient(database)
	return c.session.Use(c.ctx, database)
}

// changeUser ends the connection if it fails, so that one connection cannot try many passwords.
func (c *client) changeUser(p *wire.Parser) error {
	_ = c.socket.SetDeadline(time.Now().Add(c.server.options.Limits.HandshakeTimeout))
	login, err := wire.ParseChangeUser(p)
	if err == nil {
		err = c.logIn(login)
	}
	c.leaving = err != nil
	return err
}

func (c *client) setOption(option uint16) error {
	const multiStatementsOn, multiStatementsOff = 0, 1
	switch option {
	case multiStatementsOn:
		c.conn.Capabilities |= mysql.CapabilityClientMultiStatements
	case multiStatementsOff:
		c.conn.Capabilities &^= mysql.CapabilityClientMultiStatements
	default:
		return mysql.NewSQLError(mysql.ERUnknownComError, mysql.SSUnknownComError,
			"the connection option %d is not supported", option)
	}
	c.setStatus(false)
	c.conn.WriteEnd(0)
	return nil
}

// listFields is how MySQL's command-line client learns the names that it completes.
func (c *client) listFields(table string) error {
	table, _ = c.session.Recoder().FromClient(table)
	statement, _, err := c.session.Parse("SELECT * FROM `"+strings.ReplaceAll(table, "`", "``")+"`", false)
	if err != nil {
		return err
	}
	described, err := c.session.Describe(c.ctx, statement)
	if err != nil {
		return err
	}
	c.setStatus(false)
	c.conn.WriteFieldList(c.session.Recoder().FieldsForClient(described.Fields))
	return nil
}

// openFile asks the client for a file, which only the limits on transactions bound.
func (c *client) openFile(name string) (io.ReadCloser, error) {
	c.unwatch()
	file, err := c.conn.RequestFile(c.session.Recoder().ForClient(name))
	if err != nil {
		return nil, err
	}
	return upload{file, c.cutIfStalled()}, nil
}

// cutIfStalled ends a client that stops reading or sending, which would keep its transaction open for ever.
func (c *client) cutIfStalled() *time.Timer {
	options, user := &c.server.options, c.user
	return time.AfterFunc(options.Limits.MaxTransactionAge, func() {
		options.Logger.Warn("closed a SQL connection whose rows took longer than max_transaction_age",
			"user", user, "client", c.socket.RemoteAddr().String(), "connection", c.id)
		c.socket.cut()
	})
}

type upload struct {
	io.ReadCloser
	stalled *time.Timer
}

func (u upload) Close() error {
	defer u.stalled.Stop()
	return u.ReadCloser.Close()
}
