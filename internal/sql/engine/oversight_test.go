package engine

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/fastpath"
)

// tardyNode takes a while to open a view.
type tardyNode struct {
	repo.Node
	delay time.Duration
}

func (n tardyNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if !parallel.Sleep(ctx, n.delay) {
		return nil, ctx.Err()
	}
	return n.Node.Read(ctx, need)
}

func TestALookupAndThePlannerThatTakesItOverShareOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := New(Config{
			Node: tardyNode{repotest.New(serial.Format{}), 6 * time.Second}, MaxTransactionBytes: 1 << 30, MaxTransactionAge: time.Hour,
			Logger: slog.Default(),
		})
		rights := access.Holding("root", access.Admin)
		s := e.NewSession(Client{User: "root", Rights: func() *access.Rights { return rights }})
		defer s.Close()
		plan := func(query string) error {
			defer s.Rest()
			statement, _, err := s.Parse(query, false)
			require.NoError(t, err)
			_, err = s.Run(t.Context(), statement, nil, nil)
			return err
		}
		require.NoError(t, plan("CREATE DATABASE db"))
		require.NoError(t, plan("CREATE TABLE db.keyless (id INT)"))
		rights.Limits.Timeout = 10 * time.Second

		began := time.Now()
		_, _, err := s.Lookup(t.Context(), "SELECT id FROM db.keyless", false, nil, nil)
		require.ErrorIs(t, err, fastpath.ErrDeclined)
		require.ErrorIs(t, plan("SELECT SLEEP(9)"), errUserTimeout)
		require.Equal(t, rights.Limits.Timeout, time.Since(began))
		require.NoError(t, plan("SELECT SLEEP(9)"), "the next statement has all of it")
		time.Sleep(time.Second) // for the guard of memory to find nothing running
	})
}

func TestALookupHasAShareOfMemoryWhileItIsOverseen(t *testing.T) {
	s, batches := sessionWithPlaces(t), 0
	_, _, err := s.Lookup(t.Context(), "SELECT name FROM places WHERE id < 2000", false, nil, func(*sqltypes.Result) error {
		batches++
		require.NotNil(t, s.Share())
		return nil
	})
	require.NoError(t, err)
	require.NotZero(t, batches)
	require.Nil(t, s.Share())
}

func TestABatchOfWideRowsIsSmallThoughTheyAreEmpty(t *testing.T) {
	const rows, columns = 600, 300
	e := New(Config{Node: repotest.New(serial.Format{}), MaxTransactionBytes: 1 << 30, MaxTransactionAge: time.Hour, Logger: slog.Default()})
	s := e.NewSession(Client{User: "root", Rights: access.Fixed("root", access.Admin)})
	t.Cleanup(s.Close)
	create, insert := "CREATE TABLE ways (id INT PRIMARY KEY", "INSERT INTO ways (id) VALUES (0)"
	for i := range columns {
		create += fmt.Sprintf(", tag%d INT", i)
	}
	for i := 1; i < rows; i++ {
		insert += fmt.Sprintf(", (%d)", i)
	}
	for _, query := range []string{"CREATE DATABASE db", "USE db", create + ")", insert} {
		runPlanned(t, s, query)
	}
	const query = "SELECT * FROM ways WHERE id >= 0"
	batches := 0
	send := func(batch *sqltypes.Result) error {
		batches++
		require.Less(t, len(batch.Rows)*columns, 10_000)
		return nil
	}
	_, _, err := s.Lookup(t.Context(), query, false, nil, send)
	require.NoError(t, err)
	require.NotZero(t, batches)

	batches = 0
	statement, _, err := s.Parse(query, false)
	require.NoError(t, err)
	_, err = s.Run(t.Context(), statement, nil, send)
	require.NoError(t, err)
	require.NotZero(t, batches)
}
