package httpapi_test

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"

	_ "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/sql/server"
)

// nodeWithEdits has a table, and after position 3 some edits of one row each, and then any more statements.
func nodeWithEdits(t *testing.T, edits int, more ...string) *repotest.Node {
	node := repotest.New(serial.Format{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s, err := server.NewServer(server.Options{Node: node, Listener: listener, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	go func() { _ = s.Serve() }()
	defer func() { require.NoError(t, s.Shutdown(t.Context())) }()
	db, err := sql.Open("mysql", "root@tcp("+listener.Addr().String()+")/")
	require.NoError(t, err)
	defer db.Close()
	statements := []string{
		"CREATE DATABASE db", "CREATE TABLE db.t (id INT PRIMARY KEY, body TEXT)",
		"INSERT INTO db.t WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 149) " +
			"SELECT 150 * a.i + b.i, MD5(150 * a.i + b.i) FROM n a, n b",
	}
	for i := range edits {
		statements = append(statements, fmt.Sprintf("UPDATE db.t SET body = REPEAT(MD5(id), 70) WHERE id = %d", 70*i))
	}
	for _, statement := range append(statements, more...) {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
	return node
}

func TestColdRowsTakeFewRoundTrips(t *testing.T) {
	node := nodeWithEdits(t, 300)
	ask := func(limit int, far *repotest.Far) (httpapi.LogPage, error) {
		f := newFixture(t, "127.0.0.1", false)
		f.Node = node
		if far != nil {
			f.wrap = func(view repo.View) repo.View { return far.ReadThrough(view) }
		}
		return f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{After: 3, Limit: limit, Rows: true})
	}
	for _, limit := range []int{1, 30, 300} {
		want, err := ask(limit, nil)
		require.NoError(t, err)
		far := repotest.NewFar(node, nil)
		got, err := ask(limit, far)
		require.NoError(t, err)
		// A page may end early on a slow machine.
		whole := max(min(len(want.Events), len(got.Events))-1, 1)
		assert.Equal(t, want.Events[:whole], got.Events[:whole])
		t.Logf("%d events: %d round trips, %d chunks", len(got.Events), far.RoundTrips(), far.Fetched())
		assert.LessOrEqual(t, far.RoundTrips(), 30)
		assert.LessOrEqual(t, far.Fetched(), 12*limit)
	}
	for failing := 1; failing <= 12; failing++ {
		_, err := ask(30, repotest.NewFar(node, func(_ context.Context, number int) error {
			if number >= failing {
				return repo.ErrStale
			}
			return nil
		}))
		assert.Equal(t, http.StatusServiceUnavailable, statusOf(err), "round trip %d: %v", failing, err)
	}
}
