// Package tabletest runs SQL on a table.Root in memory, for tests. Their TestMain must install plans.Extensions.
package tabletest

import (
	"context"
	"fmt"
	"strings"
	"testing"

	gms "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// Fixture is a store, and an engine with nothing of RelayChain in it but its tables and its corrections.
type Fixture struct {
	testing.TB
	Chunks *dolttest.Memory
	Store  table.Store
}

// New begins with an empty store.
func New(t testing.TB) *Fixture {
	chunks := dolttest.NewMemory()
	files := &edits.Files{Dir: t.TempDir()}
	t.Cleanup(files.Close)
	return &Fixture{TB: t, Chunks: chunks, Store: table.Store{
		Cache: table.NewCache(32 << 20), Chunks: chunks, Counters: counters{}, Files: files,
		Writable: func() (chunk.ReadWriter, error) { return chunks, nil },
	}}
}

// counters are those of a lone node, for one goroutine.
type counters map[string]uint64

func (c counters) Draw(_ context.Context, want table.Draw, _ *table.Renamed) (uint64, error) {
	first := max(c[want.Table], want.AtLeast)
	c[want.Table] = first + want.Count
	return first, nil
}

func (counters) Spare(string) (from, to uint64) { return 0, 0 }

func (c counters) GiveBack(table string, from, to uint64) {
	if c[table] == to {
		c[table] = from
	}
}

func (c counters) Skip(table string, next uint64)                         { c[table] = max(c[table], next) }
func (c counters) PassOn(_ context.Context, table string) (uint64, error) { return c[table], nil }

func (c counters) Peek(table string) uint64 { return c[table] }

func (c counters) Restart(_ context.Context, table string, _ uint64) error {
	delete(c, table)
	return nil
}

// Session is one Root as the database db.
type Session struct {
	// HidesForeignKeys plans statements as the server plans those that change rows.
	HidesForeignKeys bool

	*table.Root
	T      testing.TB
	Ctx    *sql.Context
	Engine *gms.Engine
}

// Open begins a session on a root value.
func (f *Fixture) Open(addr chunk.Addr) *Session {
	root, err := table.Open(f.Context(), f.Store, addr)
	require.NoError(f, err)
	s := &Session{Root: root, T: f, Ctx: sql.NewContext(f.Context())}
	s.Ctx.SetCurrentDatabase("db")
	s.Engine = gms.New(compat.NewAnalyzer(analyzer.NewBuilder(sql.NewDatabaseProvider(s)), sql.EngineOverrides{}), nil)
	s.Engine.Analyzer.ExecBuilder.PriorityBuilder = s
	return s
}

// Commit runs statements on a root value, and returns the next one.
func (f *Fixture) Commit(addr chunk.Addr, statements ...string) chunk.Addr {
	s := f.Open(addr)
	s.Must(statements...)
	return s.MustFlush()
}

func (s *Session) Name() string { return "db" }

func (s *Session) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	table, found, err := s.Table(ctx, "db", name)
	if found && s.HidesForeignKeys {
		table.HideForeignKeys()
	}
	return table, found, err
}

func (s *Session) GetTableNames(ctx *sql.Context) ([]string, error) { return s.TableNames(ctx) }

func (s *Session) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	return hook.Build(ctx, s.Engine.Analyzer.ExecBuilder, node, row)
}

// Ask gives rows as "a,b; c,d", a write as "N affected", and an error as "error: message".
func (s *Session) Ask(query string) string {
	schema, iter, _, err := s.Engine.Query(s.Ctx, query)
	var rows []sql.Row
	if err == nil {
		rows, err = sql.RowIterToRows(s.Ctx, iter)
	}
	if err != nil {
		return "error: " + err.Error()
	}
	if types.IsOkResultSchema(schema) && len(rows) > 0 {
		return fmt.Sprint(types.GetOkResult(rows[0]).RowsAffected, " affected")
	}
	var lines []string
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, value := range row {
			text, err := schema[i].Type.SQL(s.Ctx, nil, value)
			require.NoError(s.T, err)
			cells[i] = text.ToString()
			if value == nil {
				cells[i] = "NULL"
			}
		}
		lines = append(lines, strings.Join(cells, ","))
	}
	return strings.Join(lines, "; ")
}

// Must fails the test if a statement fails.
func (s *Session) Must(statements ...string) {
	s.T.Helper()
	for _, statement := range statements {
		require.NotRegexp(s.T, "^error", s.Ask(statement), "%.200s", statement)
	}
}

// MustFlush returns the root value's address.
func (s *Session) MustFlush() chunk.Addr {
	addr, err := s.Flush(s.Ctx)
	require.NoError(s.T, err)
	return addr
}

// MustTable fails the test if there is none of that name.
func (s *Session) MustTable(name string) *table.Table {
	table, found, err := s.Table(s.Ctx, "db", name)
	require.NoError(s.T, err)
	require.True(s.T, found)
	return table
}

// Insert writes count rows as one statement.
func (s *Session) Insert(name string, count int, row func(i int) sql.Row) {
	inserter := s.MustTable(name).Inserter(s.Ctx)
	for i := range count {
		if err := inserter.Insert(s.Ctx, row(i)); err != nil {
			require.NoError(s.T, err)
		}
	}
	require.NoError(s.T, inserter.Close(s.Ctx))
}
