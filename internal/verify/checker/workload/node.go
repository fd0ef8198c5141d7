package workload

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

const (
	// callTimeout outlasts most pauses, so that a node which wakes up has old questions to answer.
	callTimeout = 15 * time.Second
	// callsPerNode bounds the offered reads, and the offered writes, that wait for one node.
	callsPerNode = 8
)

// The MySQL errors that the promises name.
const (
	codeExists    = 1007
	codeMissing   = 1049
	codeShutdown  = 1053
	codeDuplicate = 1062
	codeUnknown   = 1180
	codeClash     = 1213
	codeDenied    = 1227
	codeStale     = 1297
	codeNoParent  = 1452
)

// node is the clients' end of one node.
type node struct {
	localcluster.Listing
	db               *sql.DB
	http             *httpapi.Client
	reading, writing chan struct{}
	// attempt notes that a write begins, and returns what records its end.
	attempt func() func(checker.Attempt)
}

func newNode(listing localcluster.Listing, database string, login httpapi.Login) (*node, error) {
	n := &node{Listing: listing, reading: make(chan struct{}, callsPerNode), writing: make(chan struct{}, callsPerNode)}
	n.attempt = func() func(checker.Attempt) { return func(checker.Attempt) {} }
	var err error
	if n.http, err = httpapi.NewClient(listing.HTTP, login); err != nil {
		return nil, fmt.Errorf("node %s: %w", listing.Name, err)
	}
	if n.db, err = openSQL(listing.SQL, database, login); err != nil {
		return nil, fmt.Errorf("node %s: %w", listing.Name, err)
	}
	return n, nil
}

func (r *Run) connect(listing localcluster.Listing) (*node, error) {
	n, err := newNode(listing, r.Database(), r.opts.Login)
	if err != nil {
		return nil, err
	}
	n.db.SetMaxIdleConns(callsPerNode)
	if listing.Role == status.Primary {
		n.db.SetMaxIdleConns(callsPerNode + burstWriters)
	}
	n.attempt = func() func(checker.Attempt) {
		call := r.recorder.Now()
		return func(a checker.Attempt) { r.recorder.Add(checker.Event{Node: n.Name, Call: call, Attempt: &a}) }
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	nodes := append(slices.Clone(*r.nodes.Load()), n)
	r.nodes.Store(&nodes)
	return n, nil
}

// openSQL uses TLS when the HTTP client does: beyond loopback, or if an authority is named.
func openSQL(address, database string, login httpapi.Login) (*sql.DB, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	c := mysql.NewConfig()
	c.Net, c.Addr, c.DBName, c.User, c.Passwd = "tcp", address, database, cmp.Or(login.User, "root"), login.Password
	c.InterpolateParams, c.Logger, c.DialFunc = true, &mysql.NopLogger{}, login.Dial
	if login.Authority != "" || !config.IsLoopback(host) {
		c.TLS = &tls.Config{ServerName: host, MinVersion: tls.VersionTLS12}
	}
	if login.Authority != "" {
		pem, err := os.ReadFile(login.Authority)
		if err != nil {
			return nil, err
		}
		c.TLS.RootCAs = x509.NewCertPool()
		c.TLS.RootCAs.AppendCertsFromPEM(pem) // the HTTP client has refused a file without one
	}
	connector, err := mysql.NewConnector(c)
	if err != nil {
		return nil, err
	}
	return sql.OpenDB(connector), nil
}

func (n *node) close() {
	_ = n.db.Close()
	n.http.Close()
}

func (r *Run) node(name string) *node {
	nodes := *r.nodes.Load()
	return nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.Name == name })]
}

func (r *Run) voters() []*node {
	return slices.DeleteFunc(slices.Clone(*r.nodes.Load()), func(n *node) bool { return n.Role != status.Primary })
}

// session is one connection for the length of one operation. Unlike a pool, it never sends a statement again.
type session struct {
	ctx  context.Context
	conn *sql.Conn
	// undo has the statements that make the connection fit for the next operation.
	undo []string
	// prepared has the session's statements, by their text.
	prepared map[string]*sql.Stmt
	// last is the last statement given to exec.
	last string
}

// session runs use on a connection. It returns only an error of connecting, or the one that use returns.
func (n *node) session(ctx context.Context, use func(*session) error) error {
	return n.sessionWithin(ctx, callTimeout, use)
}

func (n *node) sessionWithin(ctx context.Context, limit time.Duration, use func(*session) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	conn, err := n.db.Conn(ctx)
	if err != nil {
		return fmt.Errorf("connect: %s", err.Error()) // not wrapped: its code is no answer to the operation
	}
	s := &session{ctx: ctx, conn: conn, prepared: map[string]*sql.Stmt{}}
	err = use(s)
	for _, statement := range s.prepared {
		_ = statement.Close()
	}
	for _, statement := range s.undo {
		if s.exec(statement) != nil {
			_ = conn.Raw(func(any) error { return driver.ErrBadConn })
		}
	}
	_ = conn.Close()
	return err
}

func (s *session) exec(statement string, args ...any) error {
	s.last = statement
	_, err := s.conn.ExecContext(s.ctx, statement, args...)
	return err
}

func (s *session) query(scan func(*sql.Rows) error, query string, args ...any) error {
	rows, err := s.conn.QueryContext(s.ctx, query, args...)
	if err != nil {
		return err
	}
	return each(rows, scan)
}

// queryPrepared is query in the binary protocol.
func (s *session) queryPrepared(scan func(*sql.Rows) error, query string, args ...any) error {
	if s.prepared[query] == nil {
		statement, err := s.conn.PrepareContext(s.ctx, query)
		if err != nil {
			return err
		}
		s.prepared[query] = statement
	}
	rows, err := s.prepared[query].QueryContext(s.ctx, args...)
	if err != nil {
		return err
	}
	return each(rows, scan)
}

func each(rows *sql.Rows, scan func(*sql.Rows) error) error {
	defer func() { _ = rows.Close() }()
	for rows.Next() {
		if err := scan(rows); err != nil {
			return cmp.Or(rows.Err(), err) // a query that was cut short explains a row that cannot be scanned
		}
	}
	return rows.Err()
}

func (s *session) position(expression string) (p checker.Position, err error) {
	err = s.conn.QueryRowContext(s.ctx, "SELECT "+expression).Scan(&p)
	return p, err
}

// begin opens a transaction, and returns the position that it reads.
func (s *session) begin() (checker.Position, error) {
	s.undo = slices.Insert(s.undo, 0, "ROLLBACK")
	if err := s.exec("BEGIN"); err != nil {
		return 0, err
	}
	return s.position("relaychain_position()")
}

// errorCode is 0 for an error that did not come from the server.
func errorCode(err error) uint16 {
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return refusal.Number
	}
	return 0
}
