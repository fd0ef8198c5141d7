package server

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func newNode(t testing.TB) *repotest.Node {
	node := repotest.New(serial.Format{})
	t.Cleanup(func() { require.Zero(t, node.Open(), "views or stages were left open") })
	return node
}

type testServer struct {
	*Server
	t       testing.TB
	address string
}

var throughFollower = flag.Bool("follower", false,
	"serve every test's clients at a follower; tests that look into the voter's way of landing then fail")

func serve(t testing.TB, options Options) testServer {
	if *throughFollower || strings.HasPrefix(t.Name(), "TestAtAFollower/") {
		return serveAt(t, options).follower()
	}
	return serveAt(t, options)
}

// follower serves a follower that sends its writes to s.
func (s testServer) follower() testServer {
	options := s.options
	options.Node = repotest.Follower{Node: options.Node, Users: options.Users, NewGuest: s.NewGuest}
	return serveAt(s.t, options)
}

func serveAt(t testing.TB, options Options) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options.Listener, options.Logger = listener, slog.New(slog.NewTextHandler(t.Output(), nil))
	server, err := NewServer(options)
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve() }()
	t.Cleanup(func() {
		require.NoError(t, server.Shutdown(context.Background()))
		require.NoError(t, <-served)
	})
	return testServer{server, t, listener.Addr().String()}
}

type testClient struct {
	*sql.Conn
	t testing.TB
}

func (s testServer) dial(configure func(*mysql.Config)) (testClient, error) {
	config := mysql.NewConfig()
	config.Addr, config.User, config.Logger = s.address, "root", &mysql.NopLogger{}
	configure(config)
	connector, err := mysql.NewConnector(config)
	require.NoError(s.t, err)
	db := sql.OpenDB(connector)
	db.SetMaxIdleConns(0)
	conn, err := db.Conn(context.Background())
	s.t.Cleanup(func() {
		if conn != nil {
			_ = conn.Close()
		}
		_ = db.Close()
	})
	return testClient{conn, s.t}, err
}

func (s testServer) connect(database string) testClient {
	client, err := s.dial(func(c *mysql.Config) { c.DBName = database })
	require.NoError(s.t, err)
	return client
}

// withTable makes the database db, with a table t of two rows.
func (s testServer) withTable() testClient {
	c := s.connect("")
	c.must("CREATE DATABASE db", "USE db", "CREATE TABLE t (id INT PRIMARY KEY, v INT)",
		"INSERT INTO t VALUES (1, 10), (2, 20)")
	return c
}

// ask gives rows as "a,b; c,d", and an error as "error NUMBER: message".
func (c testClient) ask(query string, args ...any) string {
	rows, err := c.QueryContext(context.Background(), query, args...)
	if err != nil {
		return describe(err)
	}
	defer func() { _ = rows.Close() }()
	columns, _ := rows.Columns()
	var lines []string
	for rows.Next() {
		values, targets, texts := make([]sql.NullString, len(columns)), make([]any, len(columns)),
			make([]string, len(columns))
		for i := range values {
			targets[i] = &values[i]
		}
		if err := rows.Scan(targets...); err != nil {
			return describe(err)
		}
		for i, value := range values {
			texts[i] = value.String
			if !value.Valid {
				texts[i] = "NULL"
			}
		}
		lines = append(lines, strings.Join(texts, ","))
	}
	if err := rows.Err(); err != nil {
		return describe(err)
	}
	return strings.Join(lines, "; ")
}

func describe(err error) string {
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return fmt.Sprintf("error %d: %s", refusal.Number, refusal.Message)
	}
	return "error: " + err.Error()
}

func (c testClient) must(queries ...string) {
	c.t.Helper()
	for _, query := range queries {
		require.NotRegexp(c.t, "^error", c.ask(query), "%.200s", query)
	}
}

func (c testClient) expect(query, want string, args ...any) {
	c.t.Helper()
	require.Equal(c.t, want, c.ask(query, args...), "%.200s", query)
}

func (c testClient) refused(query string, number int, mention string) {
	c.t.Helper()
	require.Regexp(c.t, fmt.Sprintf("^error %d: .*%s", number, mention), c.ask(query), "%.200s", query)
}
