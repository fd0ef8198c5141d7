// Package engine runs SQL statements on a node: go-mysql-server, over the transactions of package vcs.
//
// A Session is one connection. Session.Query takes a statement through four steps, each with a type of its own:
// boundaries begins or ends a transaction, admission checks that the statement may run, executor has go-mysql-server
// plan and run it, and gatekeeper sees each node of that plan. The session then commits, undoes or keeps the work.
// Session.Lookup is the shorter way for the statements that package fastpath can answer.
//
// Package systable has the system tables, procedure the built-in procedures, and storedproc runs those that came from
// Dolt. Each sees the session only through its Host.
//
// A function that reads the transaction, such as active_branch(), belongs in functions.go. One that depends only on its
// arguments belongs in package compat.
package engine

import (
	"cmp"
	"crypto/rand"
	"io"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	gms "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/go-mysql-server/sql/variables"
	"github.com/sirupsen/logrus"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/engine/namedlock"
	"github.com/relaychain/relaychain/internal/sql/engine/systable"
	"github.com/relaychain/relaychain/internal/sql/fastpath"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/plans"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// Our session variables.
const (
	varMinPosition = fastpath.MinPositionVariable
	varMinEpoch    = "relaychain_min_epoch"
	varConsistency = "relaychain_consistency"
	varLastWrite   = fastpath.LastWriteVariable
)

const (
	defaultCacheBytes    = 16 << 20
	defaultMaxValueBytes = 64 << 20
)

// Config configures an Engine.
type Config struct {
	Node                repo.Node
	MaxTransactionBytes int64
	MaxTransactionAge   time.Duration
	// MaxValueBytes bounds a value that a statement computes; zero means the default.
	MaxValueBytes int64
	// CacheBytes bounds the decoded nodes and tables that are kept; zero means the default.
	CacheBytes int64
	// TempDir takes the edits that are sorted outside memory.
	TempDir string
	Logger  *slog.Logger
	// Usage counts the running statements of users with limits. It may be nil, for an engine that has its own.
	Usage *access.Usage
	// Notebook may be nil.
	Notebook *tree.Notebook
	// Variables are the global values of system variables, and their first values in each session.
	Variables map[string]any
}

// Engine serves any number of sessions.
type Engine struct {
	config Config
	gms    *gms.Engine
	repo   *vcs.Repo
	// uplink is nil unless the node is a follower.
	uplink repo.Uplink
	shapes fastpath.Shapes
	memory limits.Memory
	locks  namedlock.Table

	// id is the Server of its lock notes.
	id          string
	lockWatches lockWatches
	// leaderIsSilent says that the last note for the leader got no answer in time.
	leaderIsSilent atomic.Bool

	mu       sync.Mutex
	sessions map[uint32]*Session
}

// New returns an engine without sessions.
func New(config Config) *Engine {
	configureProcess()
	publishNodeVariables(config.Node, config.Variables)
	config.MaxValueBytes = cmp.Or(config.MaxValueBytes, defaultMaxValueBytes)
	config.CacheBytes = cmp.Or(config.CacheBytes, defaultCacheBytes)
	config.Usage = cmp.Or(config.Usage, new(access.Usage))
	a := compat.NewAnalyzer(analyzer.NewBuilder(provider{}), sql.EngineOverrides{
		Builder:                         sql.BuilderOverrides{Parser: limits.NewParser()},
		CostedIndexScanExpressionFilter: table.BoundedRangeFilter{},
	})
	limits.LimitPlanning(a)
	// The default looks for a database "mysql" in every statement, which would fix the transaction's position.
	a.Catalog.AuthHandler = sql.NoopAuthorizationHandler{}
	a.Catalog.InfoSchema = informationSchema{a.Catalog.InfoSchema}
	a.Catalog.StatsProvider = noStatistics{a.Catalog.StatsProvider}
	a.ExecBuilder.PriorityBuilder = gatekeeper{}
	var uplink repo.Uplink
	if follower, ok := config.Node.(repo.Uplinked); ok {
		uplink = follower.Uplink()
	}
	e := &Engine{
		config:   config,
		uplink:   uplink,
		id:       rand.Text(),
		gms:      gms.New(a, nil),
		repo:     vcs.New(config.Node, config.MaxTransactionBytes, config.CacheBytes, config.TempDir),
		shapes:   fastpath.Shapes{MaxBytes: config.CacheBytes / 8},
		sessions: make(map[uint32]*Session),
	}
	e.repo.Consult(config.Notebook)
	return e
}

// Library gives go-mysql-server's engine, for its own test suite. Statements must still go through a Session.
func (e *Engine) Library() *gms.Engine { return e.gms }

// BoxFile is vcs.Repo.BoxFile.
func (e *Engine) BoxFile() disk.Spare { return e.repo.BoxFile() }

// configureProcess sets what go-mysql-server keeps in globals. It is the same for every engine.
var configureProcess = sync.OnceFunc(func() {
	logrus.SetOutput(io.Discard)
	logrus.SetLevel(logrus.PanicLevel)
	variables.InitStatusVariables()
	compat.Install(append(plans.Extensions, systable.Extension)...)
	limits.LimitFunctions()
	DeclareVariables()
})

// DeclareVariables adds our system variables to go-mysql-server's. New does so; only a reset of those calls for it
// again.
func DeclareVariables() {
	session := sql.GetMysqlScope(sql.SystemVariableScope_Session)
	// An unsigned type would take -1 for a huge position.
	position := func(name string) sql.Type { return types.NewSystemIntType(name, 0, math.MaxInt64, false) }
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
		&sql.MysqlSystemVariable{
			Name: varMinPosition, Scope: session, Dynamic: true, Type: position(varMinPosition), Default: int64(0),
		},
		&sql.MysqlSystemVariable{
			Name: varMinEpoch, Scope: session, Dynamic: true,
			Type: types.NewSystemIntType(varMinEpoch, -1, math.MaxInt64, false), Default: int64(-1),
		},
		&sql.MysqlSystemVariable{Name: varLastWrite, Scope: session, Type: position(varLastWrite), Default: int64(0)},
		&sql.MysqlSystemVariable{
			Name: varConsistency, Scope: session, Dynamic: true,
			Type: types.NewSystemEnumType(varConsistency, "bounded", "latest"), Default: "bounded",
		},
		&sql.MysqlSystemVariable{
			Name: varMaxStaleness, Scope: session, Dynamic: true, Type: types.NewSystemStringType(varMaxStaleness),
			Default: "",
		},
	})
	declareInnoDBVariables()
	declareSQLMode()
	declareDiagnostics()
	functions.DeclareTextVariables()
	// No file lies under a device, which closes any way to the server's files that the gatekeeper does not know.
	values := map[string]any{"local_infile": 1, "secure_file_priv": "/dev/null/none", "lc_time_names": "en_US"}
	if err := sql.SystemVariables.AssignValues(values); err != nil {
		panic(err)
	}
}

// noStatistics leaves the planner with the tables' own row counts. The default keeps histograms in a map without a
// lock.
type noStatistics struct{ sql.StatsProvider }

func (noStatistics) AnalyzeTable(*sql.Context, sql.Table, string) error               { return nil }
func (noStatistics) SetStats(*sql.Context, sql.Statistic) error                       { return nil }
func (noStatistics) DropStats(*sql.Context, sql.StatQualifier, []string) error        { return nil }
func (noStatistics) DropDbStats(*sql.Context, string, string, bool) error             { return nil }
func (noStatistics) RowCount(*sql.Context, string, string, sql.Table) (uint64, error) { return 0, nil }
