package enginetest

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	suite "github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/go-mysql-server/sql/variables"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/engine"
)

// database is an engine on a node in memory, and one session of it.
type database struct {
	node    *repotest.Node
	engine  *engine.Engine
	session *engine.Session
}

func newDatabase(t testing.TB) *database {
	d := &database{node: repotest.New(serial.Format{})}
	d.engine = engine.New(engine.Config{
		Node: d.node, MaxTransactionBytes: math.MaxInt64, MaxTransactionAge: time.Hour,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	d.session = d.newSession()
	return d
}

func (d *database) newSession() *engine.Session {
	return d.engine.NewSession(engine.Client{
		ID: 1, User: "root", Address: "localhost", Rights: access.Fixed("root", access.Admin),
		OpenFile: func(name string) (io.ReadCloser, error) { return os.Open(name) },
	})
}

func run(session *engine.Session, query string, bindings engine.Bindings, consume engine.Consumer) error {
	statement, _, err := session.Parse(query, false)
	if err != nil {
		return err
	}
	return session.Query(context.Background(), statement, bindings, consume)
}

// harness is what go-mysql-server's suite drives.
type harness struct {
	*database
	t         *testing.T
	scripts   []setup.SetupScript
	inspected bool
	skipper
}

var _ interface {
	suite.SkippingHarness
	suite.IndexHarness
	suite.ForeignKeyHarness
	suite.KeylessTableHarness
	suite.TransactionHarness
	suite.QueryEngine
} = (*harness)(nil)

func (h *harness) SupportsNativeIndexCreation() bool { return true }
func (h *harness) SupportsForeignKeys() bool         { return true }
func (h *harness) SupportsKeylessTables() bool       { return true }

func (h *harness) Setup(lists ...[]setup.SetupScript) {
	h.scripts = nil
	for _, list := range lists {
		h.scripts = append(h.scripts, list...)
	}
}

func (h *harness) NewEngine(t *testing.T) (suite.QueryEngine, error) {
	*h = harness{database: newDatabase(t), t: t, scripts: h.scripts}
	variables.InitSystemVariables() // some scripts change global ones
	engine.DeclareVariables()
	t.Cleanup(engine.DeclareVariables)
	h.session = h.newSession()
	if len(h.scripts) == 0 {
		h.scripts = setup.MydbData
	}
	for _, script := range h.scripts {
		for _, statement := range script {
			if _, _, _, err := h.Query(h.NewContext(), statement); err != nil &&
				!isUnsupported(statement) {
				return nil, err
			}
		}
	}
	current := h.session.GetCurrentDatabase()
	h.NewSession().SetCurrentDatabase(current)
	return h, nil
}

func (h *harness) NewContext() *sql.Context {
	return sql.NewContext(context.Background(), sql.WithSession(h.session))
}

func (h *harness) NewSession() *sql.Context {
	h.session = h.newSession()
	return h.NewContext()
}

func (h *harness) Query(ctx *sql.Context, query string) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	return h.QueryWithBindings(ctx, query, nil, nil, nil)
}

func (h *harness) QueryWithBindings(
	ctx *sql.Context, query string, _ sqlparser.Statement, bindings map[string]sqlparser.Expr, _ *sql.QueryFlags,
) (schema sql.Schema, _ sql.RowIter, _ *sql.QueryFlags, err error) {
	h.between("COMMIT")
	defer h.between("START TRANSACTION")
	if zeroDate.MatchString(query) {
		defer h.allowZeroDates(ctx, query)()
	}
	var rows []sql.Row
	err = run(ctx.Session.(*engine.Session), withMySQLsMeaning(query), bindings,
		func(ctx *sql.Context, s sql.Schema, iter sql.RowIter) (err error) {
			schema = s
			rows, err = sql.RowIterToRows(ctx, unclosed{iter})
			return err
		})
	if refusal, ok := errors.AsType[*mysql.SQLError](err); ok && refusal.Num == mysql.ERParseError {
		err = sql.ErrSyntaxError.New(refusal.Message)
	}
	dateSumAsText(query, schema, rows)
	withoutIndexDirection(schema, rows)
	withEnginesDefaults(schema, rows)
	withEnginesMode(query, rows)
	if sumOrAverage.MatchString(query) {
		schema = sumsAsFloats(schema, rows)
	}
	return schema, sql.RowsToRowIter(rows...), nil, withEnginesKind(err)
}

var zeroDate = regexp.MustCompile(`(?i)'0000-00-00|(timestamp|datetime)(\(\d\))? default 0\b`)

// allowZeroDates gives a session the engine's mode, for which the suite has written its cases of zero dates. That holds
// for one statement, or for the rest of a script whose table has such a default. All others run under our default.
func (h *harness) allowZeroDates(ctx *sql.Context, query string) (undo func()) {
	set := func(mode string) { require.NoError(h.t, ctx.SetSessionVariable(ctx, sql.SqlModeSessionVar, mode)) }
	before := sql.LoadSqlMode(ctx).String()
	if !strings.EqualFold(before, ourMode) {
		return func() {}
	}
	if set(sql.DefaultSqlMode); strings.Contains(strings.ToLower(query), "default 0") {
		return func() {}
	}
	return func() { set(ourMode) }
}

const ourMode = "ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION,NO_ZERO_DATE,NO_ZERO_IN_DATE," +
	"ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES"

// withEnginesMode is for the suite, which expects to be shown the engine's default where ours is.
func withEnginesMode(query string, rows []sql.Row) {
	for i := 0; i < len(rows) && strings.Contains(query, "mode"); i++ {
		if last := len(rows[i]) - 1; last >= 0 && rows[i][last] == ourMode {
			rows[i][last] = sql.DefaultSqlMode
		}
	}
}

// withoutIndexDirection is for the suite, which expects NULL in SHOW INDEX where MySQL has the Collation 'A'.
// Anything else, NULL included, must still fail.
func withoutIndexDirection(schema sql.Schema, rows []sql.Row) {
	collation := schema.IndexOfColName("Collation")
	if collation < 0 || schema.IndexOfColName("Key_name") < 0 {
		return
	}
	for _, row := range rows {
		if row[collation] == "A" {
			row[collation] = nil
		} else {
			row[collation] = "not A"
		}
	}
}

// withEnginesDefaults is for the suite, which expects SHOW COLUMNS to put a text in quotes and an expression in
// parentheses. TestColumnsAreDescribed checks MySQL's spelling.
func withEnginesDefaults(schema sql.Schema, rows []sql.Row) {
	typ, value, extra := schema.IndexOfColName("Type"), schema.IndexOfColName("Default"), schema.IndexOfColName("Extra")
	for i := 0; i < len(rows) && min(typ, value, extra) >= 0; i++ {
		switch text, has := rows[i][value].(string); {
		case !has || strings.HasPrefix(text, "CURRENT_TIMESTAMP"):
		case rows[i][extra] == "DEFAULT_GENERATED":
			rows[i][value] = "(" + text + ")"
		case quotedType.MatchString(rows[i][typ].(string)):
			rows[i][value] = "'" + text + "'"
		}
	}
}

var quotedType = regexp.MustCompile(`^(varchar|char|enum|set|date|time)`)

var sumOrAverage = regexp.MustCompile(`(?i)\b(sum|avg) ?\(`)

// sumsAsFloats is for the suite, which expects a sum or an average of integers as a float. Ours is MySQL's DECIMAL,
// which TestGroupingAsRecordedFromMySQL checks digit by digit.
func sumsAsFloats(schema sql.Schema, rows []sql.Row) sql.Schema {
	schema = schema.Copy()
	for _, row := range rows {
		for i, value := range row {
			if d, ok := value.(*apd.Decimal); ok && (d.Exponent == 0 || d.Exponent == -4) {
				row[i], _ = d.Float64()
				schema[i].Type = types.Float64
			}
		}
	}
	return schema
}

type unclosed struct{ sql.RowIter }

func (unclosed) Close(*sql.Context) error { return nil }

// EngineAnalyzer serves the tests that plan a query or inspect the catalog outside any statement. Both need a
// transaction, so from now on the harness keeps one open between statements.
func (h *harness) EngineAnalyzer() *analyzer.Analyzer {
	if !h.inspected {
		h.inspected = true
		h.between("START TRANSACTION")
	}
	return h.engine.Library().Analyzer
}

func (h *harness) between(statement string) {
	if h.inspected {
		require.NoError(h.t, run(h.session, statement, nil,
			func(*sql.Context, sql.Schema, sql.RowIter) error { return nil }))
	}
}

func (h *harness) AnalyzeQuery(ctx *sql.Context, query string) (sql.Node, error) {
	h.EngineAnalyzer()
	return h.engine.Library().AnalyzeQuery(ctx, query)
}

func (h *harness) PrepareQuery(*sql.Context, string) (sql.Node, error) { return nil, nil }
func (h *harness) EngineEventScheduler() sql.EventScheduler            { return nil }
func (h *harness) Close() error                                        { return nil }
