package compattest

import (
	"context"
	dbsql "database/sql"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"

	gms "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/memory"
	gmsserver "github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/server"
)

// Server is something that speaks MySQL's protocol.
type Server struct{ pool *dbsql.DB }

// Ours starts our SQL server on a node in memory.
func Ours(t testing.TB) *Server {
	listener := listen(t)
	ours, err := server.NewServer(server.Options{
		Node: repotest.New(serial.Format{}), Listener: listener, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	require.NoError(t, err)
	go func() { _ = ours.Serve() }()
	t.Cleanup(func() { require.NoError(t, ours.Shutdown(context.Background())) })
	return dial(t, listener.Addr().String())
}

// MySQL returns the server at the address in RELAYCHAIN_TEST_MYSQL, or nil if that is not set.
// The user root must have no password there, and the database db is replaced.
func MySQL(t testing.TB) *Server {
	address := os.Getenv("RELAYCHAIN_TEST_MYSQL")
	if address == "" {
		return nil
	}
	return dial(t, address)
}

type bareProvider struct{ *memory.DbProvider }

func (bareProvider) Function(ctx *sql.Context, schema, name string) (sql.Function, bool) {
	return hook.EngineFunctions.Function(ctx, schema, strings.ToLower(name))
}

// Bare starts go-mysql-server without any correction.
func Bare(t testing.TB) *Server {
	listener, provider := listen(t), memory.NewDBProvider()
	config := gmsserver.Config{Protocol: "tcp", Address: listener.Addr().String(), Listener: listener}
	engine := gms.NewDefault(bareProvider{provider})
	bare, err := gmsserver.NewServer(config, engine, sql.NewContext, memory.NewSessionBuilder(provider), nil)
	require.NoError(t, err)
	go func() { _ = bare.Start() }()
	t.Cleanup(func() { require.NoError(t, bare.Close()) })
	return dial(t, config.Address)
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func dial(t testing.TB, address string) *Server {
	config := mysql.NewConfig()
	config.Addr, config.User, config.Logger = address, "root", &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	pool := dbsql.OpenDB(connector)
	pool.SetMaxIdleConns(0)
	t.Cleanup(func() { _ = pool.Close() })
	return &Server{pool}
}

// Connect opens a connection without a current database. Texts have our default collation, also in MySQL.
func (s *Server) Connect(t testing.TB) Conn {
	conn, err := s.pool.Conn(context.Background())
	require.NoError(t, err)
	c := Conn{conn}
	t.Cleanup(c.Close)
	c.Must(t, "SET collation_connection = 'utf8mb4_0900_bin'")
	return c
}

// Fresh opens a connection to a new, empty database called db.
func (s *Server) Fresh(t testing.TB) Conn {
	c := s.Connect(t)
	c.Must(t, "DROP DATABASE IF EXISTS db", "CREATE DATABASE db COLLATE utf8mb4_0900_bin", "USE db")
	return c
}
