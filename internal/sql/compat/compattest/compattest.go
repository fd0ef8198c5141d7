// Package compattest checks answers to SQL through a real driver: ours, the bare engine's, and on request MySQL's.
package compattest

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Case is a query and its right answer.
type Case struct {
	// Setup runs first, in the same connection, and must succeed.
	Setup []string
	Query string
	// Args are for the query's question marks. A query that has some is only run prepared.
	Args []any
	// Want has rows as "1,a; 2,NULL". "error" is any error, and "error: words" one whose number or message has them.
	Want string
	// Refused marks a case that MySQL answers, while we give the error in Want.
	Refused bool
	// MySQLs is what MySQL answers, in a case where the manual says that we differ.
	MySQLs string
}

// Run checks each case in a new database called db, after the common setup: as text, and prepared.
// If RELAYCHAIN_TEST_MYSQL has the address of a MySQL server, it checks that MySQL gives these answers too.
func Run(t *testing.T, setup []string, cases ...Case) {
	t.Helper()
	ours, judge := Ours(t), MySQL(t)
	for _, c := range cases {
		for _, prepared := range []bool{false, true} {
			got := c.answer(t, ours, setup, prepared)
			assert.True(t, c.accepts(got), "%q\n%s (prepared: %t)\nwant: %s\n got: %s", c.Setup, c.Query, prepared, c.Want, got)
		}
		if c.Want = cmp.Or(c.MySQLs, c.Want); judge != nil && !c.Refused {
			got := c.answer(t, judge, setup, false)
			assert.True(t, c.accepts(got), "%q\n%s\n want: %s\nMySQL: %s", c.Setup, c.Query, c.Want, got)
		}
	}
}

// StillNeeded fails once go-mysql-server gets all the cases right by itself, on its own tables in memory.
// The correction can then be deleted.
func StillNeeded(t *testing.T, setup []string, cases ...Case) {
	t.Helper()
	bare := Bare(t)
	for _, c := range cases {
		if !c.accepts(c.answer(t, bare, setup, false)) {
			return
		}
	}
	t.Error("go-mysql-server gets these cases right by itself: delete the correction")
}

// Corrects is Run and StillNeeded together, which is the usual test of a correction.
func Corrects(t *testing.T, setup []string, cases ...Case) {
	t.Helper()
	Run(t, setup, cases...)
	StillNeeded(t, setup, cases...)
}

func (c Case) accepts(got string) bool {
	if words, refusal := strings.CutPrefix(c.Want, "error"); refusal {
		return strings.HasPrefix(got, "error") && strings.Contains(got, strings.TrimLeft(words, ": "))
	}
	return got == c.Want
}

func (c Case) answer(t *testing.T, server *Server, setup []string, prepared bool) string {
	t.Helper()
	conn := server.Fresh(t)
	defer conn.Close()
	conn.Must(t, setup...)
	for _, statement := range c.Setup {
		// Not every statement can be prepared. One that fails has changed nothing.
		if !prepared || strings.HasPrefix(conn.AskPrepared(statement), "error") {
			conn.Must(t, statement)
		}
	}
	if prepared || len(c.Args) > 0 {
		return conn.AskPrepared(c.Query, c.Args...)
	}
	return conn.Ask(c.Query)
}

// Conn is one connection. Its answers are written as Case.Want is.
type Conn struct{ conn *sql.Conn }

// Close ends the connection.
func (c Conn) Close() { _ = c.conn.Close() }

// Must runs statements that have to succeed.
func (c Conn) Must(t testing.TB, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := c.conn.ExecContext(context.Background(), statement)
		require.NoError(t, err, "%.300s", statement)
	}
}

// Ask sends a query as text.
func (c Conn) Ask(query string) string {
	return describe(c.conn.QueryContext(context.Background(), query))
}

// AskPrepared sends a query through the binary protocol.
func (c Conn) AskPrepared(query string, args ...any) string {
	statement, err := c.conn.PrepareContext(context.Background(), query)
	if err != nil {
		return describe(nil, err)
	}
	defer func() { _ = statement.Close() }()
	return describe(statement.QueryContext(context.Background(), args...))
}

func describe(rows *sql.Rows, err error) string {
	var lines []string
	if err == nil {
		lines, err = readLines(rows)
	}
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return fmt.Sprintf("error %d: %s", refusal.Number, refusal.Message)
	}
	if err != nil {
		return "error: " + err.Error()
	}
	return strings.Join(lines, "; ")
}

func readLines(rows *sql.Rows) (lines []string, _ error) {
	defer func() { _ = rows.Close() }()
	columns, _ := rows.Columns()
	values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for i := range values {
		targets[i] = &values[i]
	}
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return nil, err
		}
		texts := make([]string, len(values))
		for i, value := range values {
			texts[i] = value.String
			if !value.Valid {
				texts[i] = "NULL"
			}
		}
		lines = append(lines, strings.Join(texts, ","))
	}
	return lines, rows.Err()
}
