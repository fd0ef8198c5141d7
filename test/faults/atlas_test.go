package faults

import (
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// atlas is a second database beside the churn, for branches with many chunks. A branch's rows follow from a seed.
type atlas struct {
	*rig
	primary *sql.DB
}

// places is the content of one branch of the atlas.
type places struct {
	branch string
	seed   uint64
	rows   int
}

func (p places) name(id int) string {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(p.seed, id))
	var text [100]byte
	_, _ = rand.NewChaCha8(seed).Read(text[:])
	return hex.EncodeToString(text[:])
}

func (p places) table() string { return "`atlas/" + p.branch + "`.places" }

// sql returns one session on a node.
func (r *rig) sql(n *localcluster.Node, database string) *sql.DB {
	c, err := mysql.ParseDSN(n.DSN(database))
	require.NoError(r.t, err)
	c.InterpolateParams, c.Logger = true, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(c)
	require.NoError(r.t, err)
	db := sql.OpenDB(connector)
	db.SetMaxOpenConns(1)
	r.t.Cleanup(func() { _ = db.Close() })
	return db
}

func (r *rig) atlas(voter *localcluster.Node) *atlas {
	a := &atlas{r, r.sql(voter, "")}
	a.exec("CREATE DATABASE atlas")
	a.primary = r.sql(voter, "atlas")
	a.exec("CREATE TABLE places (id INT PRIMARY KEY, name VARCHAR(200) NOT NULL)")
	return a
}

// change sends a write once, and returns its position.
func change(ctx context.Context, db *sql.DB, statement string, args ...any) (at checker.Position, err error) {
	conn, err := db.Conn(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	if _, err := conn.ExecContext(ctx, statement, args...); err != nil {
		return 0, err
	}
	err = conn.QueryRowContext(ctx, "SELECT @@relaychain_last_write").Scan(&at)
	return at, err
}

func (a *atlas) exec(statement string, args ...any) checker.Position {
	a.t.Helper()
	at, err := change(a.ctx, a.primary, statement, args...)
	require.NoError(a.t, err, statement)
	return at
}

// load makes the branch, and imports its rows in one transaction.
func (a *atlas) load(p places) checker.Position {
	a.t.Helper()
	at, err := p.load(a.ctx, a.primary)
	require.NoError(a.t, err)
	return at
}

func (p places) load(ctx context.Context, db *sql.DB) (checker.Position, error) {
	if _, err := change(ctx, db, "CALL dolt_branch(?)", p.branch); err != nil {
		return 0, err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		var err error
		for id := 0; id < p.rows && err == nil; id++ {
			_, err = fmt.Fprintf(writer, "%d\t%s\n", id, p.name(id))
		}
		writer.CloseWithError(err)
	}()
	source := fmt.Sprint(rand.Uint64())
	mysql.RegisterReaderHandler(source, func() io.Reader { return reader })
	defer mysql.DeregisterReaderHandler(source)
	return change(ctx, db, "LOAD DATA LOCAL INFILE 'Reader::"+source+"' INTO TABLE "+p.table())
}

func (a *atlas) drop(p places) checker.Position {
	a.t.Helper()
	return a.exec("CALL dolt_branch('-D', ?)", p.branch)
}

func (a *atlas) head(p places) (hash string) {
	a.t.Helper()
	require.NoError(a.t, a.primary.QueryRowContext(a.ctx, "SELECT hashof(?)", p.branch).Scan(&hash))
	return hash
}

// errWrongRows is an answer that is wrong, as against one that is refused.
var errWrongRows = errors.New("wrong rows")

const codeMissing, codeStale = 1049, 1297

// errorCode is 0 for an error that did not come from the server.
func errorCode(err error) uint16 {
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return refusal.Number
	}
	return 0
}

type querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

// scan reads the whole branch and compares every row.
func (p places) scan(ctx context.Context, db querier) error {
	rows, err := db.QueryContext(ctx, "SELECT id, name FROM "+p.table())
	if err != nil {
		return err
	}
	return p.compare(rows)
}

// scanAt is scan at a position or later.
func (p places) scanAt(ctx context.Context, db *sql.DB, at checker.Position) error {
	conn, err := db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := conn.ExecContext(ctx, "SET @@relaychain_min_position = ?", at); err != nil {
		return err
	}
	return p.scan(ctx, conn)
}

func (p places) compare(rows *sql.Rows) error {
	defer rows.Close()
	count := 0
	for ; rows.Next(); count++ {
		var id int
		var name string
		if err := rows.Scan(&id, &name); err != nil || id != count || strings.TrimRight(name, " ") != p.name(id) {
			return errors.Join(err, fmt.Errorf("%w: row %d is (%d, %q)", errWrongRows, count, id, name))
		}
	}
	if err := rows.Err(); err != nil {
		return err
	}
	return unless(count == p.rows, "%w: %d of %d", errWrongRows, count, p.rows)
}

// requireRows checks that nodes show the branch in full, as soon as they show a position.
func (a *atlas) requireRows(p places, at checker.Position, nodes ...*localcluster.Node) {
	a.t.Helper()
	for _, n := range nodes {
		db := a.sql(n, "")
		var err error
		a.reach(at, n)
		a.await(n.Name+" is not stale", func(ctx context.Context) error {
			err = p.scanAt(ctx, db, at)
			return unless(errorCode(err) != codeStale, "%w", err)
		})
		require.NoError(a.t, errors.Join(err, db.Close()), "%s on %s", p.branch, n.Name)
	}
}
