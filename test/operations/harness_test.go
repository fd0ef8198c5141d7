// Package operations_test uses the built binary as an operator would.
package operations_test

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// patience only bounds a test that is failing.
const patience = time.Minute

func TestMain(m *testing.M) { localtest.Main(m) }

type result struct {
	code           int
	stdout, stderr string
}

func runWith(t *testing.T, stdin string, args ...string) result {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, localtest.Binary(t), args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	_ = cmd.Run() // the exit code says it all
	return result{cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// exits runs a command that must end with code, and returns all that it printed.
func exits(t *testing.T, code int, args ...string) string {
	t.Helper()
	r := runWith(t, "", args...)
	require.Equal(t, code, r.code, "%v\n%s%s", args, r.stdout, r.stderr)
	return r.stdout + r.stderr
}

func asJSON[T any](t *testing.T, code int, args ...string) (value T) {
	t.Helper()
	r := runWith(t, "", append(args, "--json")...)
	require.Equal(t, code, r.code, "%v\n%s%s", args, r.stdout, r.stderr)
	require.NoError(t, json.Unmarshal([]byte(r.stdout), &value), r.stdout)
	return value
}

func eventually(t *testing.T, check func(c *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, patience, 50*time.Millisecond)
}

func start(t *testing.T, c *localcluster.Cluster, nodes ...*localcluster.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, c.Start(ctx, nodes...))
}

func connect(t testing.TB, dsn string) *sql.DB {
	db, err := sql.Open("mysql", dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

// addPlaces inserts the places from first to last, one commit each, and creates their table before place 1.
func addPlaces(t *testing.T, n *localcluster.Node, first, last int) {
	t.Helper()
	var statements []string
	if first == 1 {
		statements = []string{"CREATE DATABASE atlas", "CREATE TABLE atlas.places (id INT PRIMARY KEY, name TEXT)"}
	}
	for id := first; id <= last; id++ {
		statements = append(statements, fmt.Sprintf("INSERT INTO atlas.places VALUES (%d, 'place %[1]d')", id))
	}
	db := connect(t, n.DSN(""))
	for _, statement := range statements {
		_, err := db.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
}

// awaitPlaces waits until each node shows exactly the places with these IDs.
func awaitPlaces(t *testing.T, ids string, nodes ...*localcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		db := connect(t, n.DSN(""))
		eventually(t, func(c *assert.CollectT) {
			var got string
			require.NoError(c, db.QueryRow("SELECT GROUP_CONCAT(id ORDER BY id) FROM atlas.places "+
				"WHERE name = CONCAT('place ', id)").Scan(&got), n.Name)
			assert.Equal(c, ids, got, n.Name)
		})
	}
}

func awaitFinding(t *testing.T, n *localcluster.Node, kind status.ProblemKind, detail string) {
	t.Helper()
	eventually(t, func(c *assert.CollectT) {
		s, err := n.Client.Status(t.Context())
		require.NoError(c, err)
		for _, f := range s.Findings {
			if f.Kind == kind && strings.Contains(f.Detail, detail) {
				return
			}
		}
		c.Errorf("no %s with %q among %v", kind, detail, s.Findings)
	})
}

func awaitHealthy(t *testing.T, n *localcluster.Node) (s httpapi.Status) {
	t.Helper()
	eventually(t, func(c *assert.CollectT) {
		var err error
		s, err = n.Client.Status(t.Context())
		require.NoError(c, err)
		assert.True(c, s.Healthy, "%v", s.Findings)
	})
	return s
}
