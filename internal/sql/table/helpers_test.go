package table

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
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

func TestMain(m *testing.M) {
	compat.Install(Extensions...)
	m.Run()
}

// fixture is a store, and an engine with nothing of RelayChain in it but this package and its corrections.
type fixture struct {
	testing.TB
	chunks *dolttest.Memory
	store  Store
}

func newFixture(t testing.TB) *fixture {
	chunks := dolttest.NewMemory()
	files := &edits.Files{Dir: t.TempDir()}
	t.Cleanup(files.Close)
	return &fixture{TB: t, chunks: chunks, store: Store{
		Cache: NewCache(32 << 20), Chunks: chunks, Counters: counters{}, Files: files,
		Writable: func() (chunk.ReadWriter, error) { return chunks, nil },
	}}
}

// counters are those of a lone node, for one goroutine.
type counters map[string]uint64

func (c counters) Draw(_ context.Context, want Draw, _ *Renamed) (uint64, error) {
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

func (c counters) Restart(_ context.Context, table string) error {
	delete(c, table)
	return nil
}

// session is one Root as the database db.
type session struct {
	// hidesForeignKeys plans statements as the server plans those that change rows.
	hidesForeignKeys bool

	*Root
	t      testing.TB
	ctx    *sql.Context
	engine *gms.Engine
}

func (f *fixture) open(addr chunk.Addr) *session {
	root, err := Open(f.Context(), f.store, addr)
	require.NoError(f, err)
	s := &session{Root: root, t: f, ctx: sql.NewContext(f.Context())}
	s.ctx.SetCurrentDatabase("db")
	s.engine = gms.New(compat.NewAnalyzer(analyzer.NewBuilder(sql.NewDatabaseProvider(s)), sql.EngineOverrides{}), nil)
	s.engine.Analyzer.ExecBuilder.PriorityBuilder = s
	return s
}

// commit runs statements on a root value, and returns the next one.
func (f *fixture) commit(addr chunk.Addr, statements ...string) chunk.Addr {
	s := f.open(addr)
	s.must(statements...)
	return s.flush()
}

func (s *session) Name() string { return "db" }

func (s *session) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	table, found, err := s.Table(ctx, "db", name)
	if found && s.hidesForeignKeys {
		table.HideForeignKeys()
	}
	return table, found, err
}

func (s *session) GetTableNames(ctx *sql.Context) ([]string, error) { return s.TableNames(ctx) }

func (s *session) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	return hook.Build(ctx, s.engine.Analyzer.ExecBuilder, node, row)
}

// ask gives rows as "a,b; c,d", a write as "N affected", and an error as "error: message".
func (s *session) ask(query string) string {
	schema, iter, _, err := s.engine.Query(s.ctx, query)
	var rows []sql.Row
	if err == nil {
		rows, err = sql.RowIterToRows(s.ctx, iter)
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
			text, err := schema[i].Type.SQL(s.ctx, nil, value)
			require.NoError(s.t, err)
			cells[i] = text.ToString()
			if value == nil {
				cells[i] = "NULL"
			}
		}
		lines = append(lines, strings.Join(cells, ","))
	}
	return strings.Join(lines, "; ")
}

func (s *session) must(statements ...string) {
	s.t.Helper()
	for _, statement := range statements {
		require.NotRegexp(s.t, "^error", s.ask(statement), "%.200s", statement)
	}
}

func (s *session) flush() chunk.Addr {
	addr, err := s.Flush(s.ctx)
	require.NoError(s.t, err)
	return addr
}

func (s *session) table(name string) *Table {
	table, found, err := s.Table(s.ctx, "db", name)
	require.NoError(s.t, err)
	require.True(s.t, found)
	return table
}

// insert writes count rows as one statement.
func (s *session) insert(name string, count int, row func(i int) sql.Row) {
	inserter := s.table(name).Inserter(s.ctx)
	for i := range count {
		if err := inserter.Insert(s.ctx, row(i)); err != nil {
			require.NoError(s.t, err)
		}
	}
	require.NoError(s.t, inserter.Close(s.ctx))
}
