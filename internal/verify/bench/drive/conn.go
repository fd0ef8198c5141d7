// Package drive puts a workload on a cluster through SQL alone, checks every answer and times it.
package drive

import (
	"cmp"
	"context"
	"crypto/tls"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/rawio"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// Server is one node's SQL port.
type Server struct{ Name, Address string }

// Login is how to get in to every server.
type Login struct {
	User, Password string
	TLS            *tls.Config
}

// Target is a cluster as its clients see it.
type Target struct {
	// Primaries has the leader first.
	Primaries, Replicas []Server
	Login
	// Dolt says that the servers are Dolt's, which have no log positions.
	Dolt bool
	// Ordinary is empty for RelayChain and Dolt.
	Ordinary Ordinary
	// Dial is nil unless the servers are on hosts of a packetnet.Network.
	Dial DialFunc
	// WaitWhole asks a node what SQL does not tell. It is nil for servers that have all the data that they show.
	WaitWhole func(ctx context.Context, node string, position uint64) error
	// Found takes wrong answers and failed statements, which are not returned as errors. Only preparing works without.
	Found *Recorder
}

// DialFunc opens a connection.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Patience is how long a change may take to be confirmed, or to reach a replica, before the run fails.
const Patience = 5 * time.Minute

const retryPause = 20 * time.Millisecond

// conn is one session, opened on demand and again after it breaks. It uses the driver without database/sql,
// whose pool and goroutines would take cores from the cluster.
type conn struct {
	target Target
	server Server
	// database is empty until there is one to use.
	database string
	// setup starts each session.
	setup []string
	// uploads says that the server may stop reading for long, which must not pass for silence.
	uploads bool

	session session
	// The socket closes when the context that opened it ends, until unwatch is called. To have the driver watch
	// each statement's context would cost two goroutine switches a query.
	unwatch     func() bool
	sql, answer []byte
	values      []driver.Value
}

type session interface {
	driver.Conn
	driver.QueryerContext
	driver.Validator
}

func (t Target) reader(server Server) *conn {
	return &conn{target: t, server: server, database: workload.Database}
}

// writer returns a session whose reads are current, and each of whose writes is a commit.
func (t Target) writer() *conn {
	c := t.reader(t.Primaries[0])
	switch {
	case t.Dolt:
		c.setup = []string{"SET @@dolt_transaction_commit = 1"}
	case t.Ordinary == "":
		c.setup = []string{"SET @@relaychain_consistency = 'latest'"}
	}
	return c
}

func (c *conn) open(ctx context.Context) error {
	if c.session != nil {
		return nil
	}
	connector, err := c.connector(func(dialing context.Context, network, address string) (net.Conn, error) {
		socket, err := c.dialer()(dialing, network, address)
		if err != nil {
			return nil, err
		}
		c.unwatch = context.AfterFunc(ctx, func() { _ = socket.Close() })
		return rawio.Wrap(socket), nil
	})
	if err != nil {
		return err
	}
	opened, err := connector.Connect(ctx)
	if err != nil {
		c.close()
		return fmt.Errorf("connect to %s: %w", c.server.Name, err)
	}
	c.session = opened.(session)
	if err = c.exec(ctx, c.setup...); err != nil {
		c.close()
	}
	return err
}

func (c *conn) connector(dial DialFunc) (driver.Connector, error) {
	if c.target.Ordinary == PostgreSQL {
		return postgresConnector(c.target.User, c.server.Address, dial)
	}
	config := mysql.NewConfig()
	config.Addr, config.DBName = c.server.Address, c.database
	config.Timeout, config.Logger = silence, &mysql.NopLogger{}
	config.User, config.Passwd, config.TLS = c.target.User, c.target.Password, c.target.TLS
	config.MultiStatements, config.DialFunc = !c.target.Dolt, dial
	return mysql.NewConnector(config)
}

// silence is how long a server's machine may acknowledge nothing before its connections fail.
// A slow statement is not silence.
const silence = 2 * time.Second

func (c *conn) dialer() DialFunc {
	if c.target.Dial != nil {
		return c.target.Dial
	}
	if c.uploads {
		return new(net.Dialer).DialContext
	}
	impatient := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: silence / 2, Interval: silence / 2},
		Control: func(_, _ string, raw syscall.RawConn) (err error) {
			controlErr := raw.Control(func(fd uintptr) {
				err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds()))
			})
			return cmp.Or(controlErr, err)
		},
	}
	return impatient.DialContext
}

func (c *conn) close() {
	if c.unwatch != nil {
		c.unwatch()
	}
	if c.session != nil {
		_ = c.session.Close() // nothing is pending
		c.session = nil
	}
}

// query returns the rows as lines of tab-separated text, valid until the next call.
func (c *conn) query(ctx context.Context, statement string) ([]byte, error) {
	if err := c.open(ctx); err != nil {
		return nil, err
	}
	rows, err := c.session.QueryContext(context.Background(), statement, nil)
	if err == nil {
		err = errors.Join(c.collect(rows), rows.Close())
	}
	if err != nil {
		if !c.session.IsValid() {
			c.close()
		}
		return nil, fmt.Errorf("%s: %.160s: %w", c.server.Name, statement, cmp.Or(ctx.Err(), err))
	}
	return c.answer, nil
}

func (c *conn) collect(rows driver.Rows) error {
	c.answer, c.values = c.answer[:0], append(c.values[:0], make([]driver.Value, len(rows.Columns()))...)
	for {
		if err := rows.Next(c.values); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, value := range c.values {
			switch value := value.(type) {
			case []byte:
				c.answer = append(c.answer, value...)
			case int64:
				c.answer = strconv.AppendInt(c.answer, value, 10)
			default:
				c.answer = fmt.Append(c.answer, value)
			}
			c.answer = append(c.answer, '\t')
		}
		c.answer[len(c.answer)-1] = '\n'
	}
}

// ask is query for a session with the primaries. It turns from one to the next until it is answered.
func (c *conn) ask(ctx context.Context, statement string) (answer []byte, err error) {
	_ = persist(ctx, func() error { // err keeps the last failure
		if answer, err = c.query(ctx, statement); err == nil || isPruned(err) {
			return nil
		}
		c.failOver()
		return err
	})
	return answer, err
}

func (c *conn) exec(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := c.query(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// write makes the changes that a workload asks for. Dolt commits only on the branch that the session is using.
func (c *conn) write(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		steps := []string{statement}
		if rest, isUpdate := strings.CutPrefix(statement, "UPDATE "); isUpdate && c.target.Dolt {
			branch, _, _ := strings.Cut(rest, ".")
			steps = []string{"USE " + branch, statement, "USE " + c.database}
		}
		if err := c.exec(ctx, steps...); err != nil {
			return err
		}
	}
	return nil
}

func number(answer []byte, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(string(answer)), 10, 64)
}

// read returns the answer to q in the form that a workload.Checker takes. Dolt is asked with AS OF, its faster way.
// Unless position is 0, the read waits at the node until that has got so far.
func (c *conn) read(ctx context.Context, catalog workload.Catalog, q workload.Query, position uint64) ([]byte, error) {
	if err := c.open(ctx); err != nil {
		return nil, err // which may be "unknown database", but says nothing of the branch
	}
	c.sql = c.sql[:0]
	if position > 0 {
		c.sql = fmt.Appendf(c.sql, "SET @@relaychain_min_position = %d; ", position)
	}
	c.sql = catalog.AppendSQL(c.sql, q, c.target.Dolt)
	answer, err := c.query(ctx, string(c.sql))
	if err != nil && isNoBranch(err) {
		return []byte(workload.NoBranch), nil
	}
	return answer, err
}

func isNoBranch(err error) bool {
	const unknownDatabase = 1049
	refusal, ok := errors.AsType[*mysql.MySQLError](err)
	return ok && (refusal.Number == unknownDatabase || strings.HasPrefix(refusal.Message, "branch not found"))
}

// persist calls try until it succeeds. It gives up when ctx ends or after Patience, with the last error.
func persist(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(Patience); ; {
		err := try()
		if err == nil || time.Now().After(deadline) || !parallel.Sleep(ctx, retryPause) {
			return err
		}
	}
}
