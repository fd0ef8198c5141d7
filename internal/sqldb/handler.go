package sqldb

import (
	"context"
	"fmt"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sqldb/engine"
)

const (
	maxPreparedStatements = 16382
	// maxPreparedText is lower than the packet limit since vitess recurses through a statement before we can check its depth.
	maxPreparedText    = 1 << 20
	erMaxPreparedStmts = 1461
)

// handler receives vitess's calls. It stands in for go-mysql-server's, which starts four goroutines for a query and
// commits a statement that has failed.
type handler struct{ server *Server }

func clientOf(c *mysql.Conn) *client { return c.ClientData.(*client) }

func (h handler) NewConnection(c *mysql.Conn) {
	c.ClientData = &client{server: h.server, conn: c, socket: c.Conn.(*socket)}
	c.StatusFlags = mysql.ServerStatusAutocommit
}

func (h handler) ConnectionAuthenticated(c *mysql.Conn) error {
	client := clientOf(c)
	client.socket.limit.Store(client.cutoff())
	client.openSession()
	return client.socket.SetDeadline(time.Time{})
}

func (h handler) ConnectionAborted(c *mysql.Conn, reason string) error {
	h.server.options.Logger.Debug("SQL handshake failed", "client", c.RemoteAddr(), "reason", reason)
	return nil
}

func (h handler) ConnectionClosed(c *mysql.Conn) {
	client := clientOf(c)
	defer h.server.forget(client.socket)
	c.Close()
	if client.session != nil {
		client.session.Close()
	}
}

func (h handler) ComResetConnection(c *mysql.Conn) error {
	client := clientOf(c)
	client.session.Reset()
	client.prepared, client.preparedBytes = nil, 0
	client.setStatus()
	return nil
}

func (h handler) ComInitDB(c *mysql.Conn, name string) error {
	client := clientOf(c)
	return client.command(func() error { return client.session.Use(h.server.ctx, name) })
}

func (h handler) ComQuery(_ context.Context, c *mysql.Conn, query string, send mysql.ResultSpoolFn) error {
	_, err := clientOf(c).answer(request{text: query, send: send})
	return err
}

func (h handler) ComMultiQuery(_ context.Context, c *mysql.Conn, query string, send mysql.ResultSpoolFn) (string, error) {
	return clientOf(c).answer(request{text: query, multi: true, send: send})
}

func (h handler) ComPrepare(_ context.Context, c *mysql.Conn, _ string, data *mysql.PrepareData) ([]*querypb.Field, error) {
	client := clientOf(c)
	var fields []*querypb.Field
	err := client.command(func() error {
		if len(c.PrepareData) > maxPreparedStatements {
			return mysql.NewSQLError(erMaxPreparedStmts, "42000", "a connection may hold %d prepared statements", maxPreparedStatements)
		}
		statement, _, err := client.session.Parse(data.PrepareStmt, false)
		if err != nil {
			return err
		}
		if fields, err = client.session.Describe(h.server.ctx, statement); err != nil {
			return err
		}
		return client.remember(data.StatementID, statement)
	})
	if err != nil {
		delete(c.PrepareData, data.StatementID)
	}
	return fields, err
}

// remember also drops statements that the client has closed, of which vitess says nothing.
func (c *client) remember(id uint32, statement engine.Statement) error {
	if c.prepared == nil {
		c.prepared = make(map[uint32]engine.Statement)
	}
	room := engine.MaxPreparedBytes - len(statement.Text)
	if len(c.prepared) >= 2*len(c.conn.PrepareData) || c.preparedBytes > room {
		for id, closed := range c.prepared {
			if c.conn.PrepareData[id] == nil {
				c.preparedBytes -= len(closed.Text)
				delete(c.prepared, id)
			}
		}
	}
	if c.preparedBytes > room {
		return mysql.NewSQLError(erMaxPreparedStmts, "42000", "a connection's prepared statements may have %d bytes together", engine.MaxPreparedBytes)
	}
	c.prepared[id] = statement
	c.preparedBytes += len(statement.Text)
	return nil
}

func (h handler) ComStmtExecute(_ context.Context, c *mysql.Conn, data *mysql.PrepareData, send func(*sqltypes.Result) error) error {
	client := clientOf(c)
	statement := client.prepared[data.StatementID]
	_, err := client.answer(request{
		text: statement.Text, prepared: &statement, params: data.BindVars,
		send: func(batch *sqltypes.Result, _ bool) error { return send(batch) },
	})
	return err
}

func (h handler) WarningCount(c *mysql.Conn) uint16 { return uint16(clientOf(c).warnings.Load()) }

// ParserOptionsForConnection is the first call for a statement that is being prepared. An error closes the connection.
func (h handler) ParserOptionsForConnection(c *mysql.Conn) (sqlparser.ParserOptions, error) {
	client := clientOf(c)
	if size := client.socket.received.Load(); size > maxPreparedText {
		message := fmt.Sprintf("the text of a prepared statement may have %d bytes", maxPreparedText)
		_, _ = c.Conn.Write(errorPacket(uint8(1+size/mysql.MaxPacketSize), mysql.ERNetPacketTooLarge, mysql.SSUnknownComError, message))
		return sqlparser.ParserOptions{}, errTooLarge
	}
	return client.session.ParserOptions(), nil
}
