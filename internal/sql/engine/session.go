package engine

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/engine/namedlock"
	"github.com/relaychain/relaychain/internal/sql/engine/procedure"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// Client is the connection that a session serves.
type Client struct {
	ID            uint32
	User, Address string
	// Password is kept only on a follower, whose voter checks it again.
	Password string
	// Process tells the client from others on its host, unless it is empty.
	Process string
	// Rights is asked at each statement.
	Rights func() *access.Rights
	// FoundRows makes an UPDATE count the rows that it matched, not those that it changed.
	FoundRows bool
	// OpenFile reads one of the client's files, for LOAD DATA LOCAL.
	OpenFile func(name string) (io.ReadCloser, error)
	// Disconnect is called from another goroutine, by KILL.
	Disconnect func()
	// Watch, unless it is nil, has cancel called if the client leaves during a lookup, until unwatch.
	Watch func(cancel context.CancelFunc) (unwatch func())
	// Status gives the variables of SHOW STATUS, by name. Without it, they are go-mysql-server's.
	Status func(global bool) map[string]string
}

// Session is the state of one connection. Its methods are for one goroutine at a time.
type Session struct {
	*sql.BaseSession
	engine *Engine
	client Client
	// visit is nil on a voter.
	visit    repo.Visit
	activity activity
	witness  lockWitness
	// ended is closed after the last statement, once the session holds nothing.
	ended chan struct{}
	// times follows @@time_zone.
	times calendar.View

	// mu is held during a statement, and by the timer that ends an old transaction. It guards all below.
	mu       sync.Mutex
	settings settings
	// branches has the branch that dolt_checkout chose, by the lower-case name of its database.
	branches  map[string]string
	lastWrite reflog.Position
	ownWrites vcs.OwnWrites
	staging   procedure.Staging
	// doubt includes the session's writes of unknown outcome.
	doubt vcs.Doubt
	// tx is nil between transactions. lost is nil unless one was dropped without its client knowing.
	tx      *transaction
	lost    *lostTransaction
	current statementState
	// traits are those of the open transaction, or else of the next.
	traits traits
	// locks is nil unless LOCK TABLES is in force.
	locks      *tableLocks
	namedLocks namedLocks
	// released is set by COMMIT RELEASE and ROLLBACK RELEASE.
	released bool
	prepared preparedStatements
	// usedDatabase is the one that USE chose, while a prepared statement runs in another. Otherwise it is nil.
	usedDatabase *string
	// unlistedWarnings counts those beyond maxWarnings.
	unlistedWarnings uint64
	isQuiet          atomic.Bool
	// variables has the sizes of the user variables.
	variables   holdings
	lookups     lookups
	writeShapes writeShapes
	// plansEveryWrite is for the tests that compare recipes with plans.
	plansEveryWrite bool
	// interpose is nil, but in the tests that interrupt a statement wherever it looks at its context.
	interpose func(context.Context) context.Context
}

// maxWarnings bounds what one statement keeps, such as a load that skips a million duplicates.
const maxWarnings = 1024

// Warn implements sql.Session.
func (s *Session) Warn(warning *sql.Warning) {
	if s.isQuiet.Load() {
		return
	}
	if s.settings.mode.failsStatement(s.Statement(), warning) {
		s.current.failLater(mysql.NewSQLError(warning.Code, "22012", "%s", warning.Message))
	}
	switch {
	case !s.settings.notes && warning.Level == "Note":
	case warning.Code == table.ErDuplicateIndex && strings.HasPrefix(warning.Message, "Duplicate index"):
		// go-mysql-server says this of any two indexes with as many columns. The table has a warning of its own.
	case s.WarningCount() < maxWarnings:
		s.BaseSession.Warn(warning)
	default:
		s.unlistedWarnings++
	}
}

// SetQuiet has the session drop all warnings, or take them again.
func (s *Session) SetQuiet(quiet bool) (was bool) { return s.isQuiet.Swap(quiet) }

var _ sql.TransactionSession = (*Session)(nil)

// NewSession starts a session, which must be closed.
func (e *Engine) NewSession(client Client) *Session {
	s := &Session{engine: e, client: client, ended: make(chan struct{})}
	if s.client.Password = ""; e.uplink == nil {
		s.namedLocks.keeper = e.newKeptLocks(namedlock.Holder{Connection: client.ID})
	} else {
		s.visit = e.uplink.NewVisit(client.User, client.Password)
		s.namedLocks.keeper = &distantLocks{engine: e, visit: s.visit, connection: client.ID}
	}
	s.witness.session, s.lookups.s = s, s
	s.start()
	s.activity.since = time.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sessions[client.ID] = s
	return s
}

func (s *Session) start() {
	identity := sql.Client{User: s.client.User, Address: hostOf(s.client.Address)}
	if s.client.FoundRows {
		identity.Capabilities = mysql.CapabilityClientFoundRows
	}
	s.BaseSession = sql.NewBaseSessionWithClientServer("", identity, s.client.ID)
	ctx := s.Context(context.Background())
	for name, value := range s.engine.config.Variables {
		// This fails only for a value that the variable cannot hold, and then the default is shown.
		if s.InitSessionVariable(ctx, name, value) != nil { // which it refuses once there is a global value
			_ = s.BaseSession.SetSessionVariable(ctx, name, value)
		}
	}
	s.settings, s.writeShapes = settings{}, writeShapes{}
	s.ownWrites, s.staging = vcs.OwnWrites{}, procedure.Staging{}
	s.readSettings(ctx)
	s.traits = s.settings.traits
}

func hostOf(address string) string {
	if i := strings.LastIndexByte(address, ':'); i >= 0 {
		return address[:i]
	}
	return address
}

// Close rolls back the open transaction and frees the session's locks.
func (s *Session) Close() {
	s.engine.mu.Lock()
	delete(s.engine.sessions, s.client.ID)
	s.engine.mu.Unlock()
	defer close(s.ended)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release()
}

// Reset makes the session like a new one on the same database. It still reads its own earlier writes.
func (s *Session) Reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release()
	database := s.GetCurrentDatabase()
	s.start()
	s.SetCurrentDatabase(database)
	s.branches, s.variables, s.prepared, s.lost = nil, holdings{}, preparedStatements{}, nil
}

func (s *Session) release() {
	s.locks = nil
	s.witness.close()
	s.endTransaction()
	s.namedLocks.close()
}

// Context returns a context in which go-mysql-server finds this session.
func (s *Session) Context(ctx context.Context) *sql.Context {
	disconnect := func(id uint32) error { return processList{session: s}.disconnect(ctx, id) }
	return sql.NewContext(calendar.WithView(ctx, &s.times),
		sql.WithSession(s),
		sql.WithQuery(s.current.text),
		sql.WithMemoryManager(s.engine.gms.MemoryManager),
		sql.WithProcessList(processList{session: s}),
		sql.WithServices(sql.Services{KillConnection: disconnect, LoadInfile: s.client.OpenFile}))
}

func sessionOf(ctx *sql.Context) *Session { return ctx.Session.(*Session) }

// GetPrivilegeSet implements sql.Session. information_schema shows what it allows of the databases that the user sees.
func (s *Session) GetPrivilegeSet() (sql.PrivilegeSet, uint64) {
	return mysql_db.NewPrivilegeSetWithAllPrivileges(), 1
}

// UseDatabase implements sql.Session.
func (s *Session) UseDatabase(ctx *sql.Context, db sql.Database) error {
	if db, ours := db.(database); ours {
		return s.checkDatabase(ctx, db.name)
	}
	return nil
}

// checkDatabase fails unless a database can be opened. USE reads none of a branch's data, which this node may not keep.
func (s *Session) checkDatabase(ctx context.Context, name string) error {
	if _, isUse := s.current.meant.AST.(*sqlparser.Use); isUse && s.tx.NamesRef(ctx, s.locate(name)) {
		return nil
	}
	_, err := s.open(ctx, name)
	return s.unlessOutdated(err)
}

// Use makes a database, or a revision of one, the current one.
func (s *Session) Use(ctx context.Context, name string) error {
	text := "USE `" + strings.ReplaceAll(name, "`", "``") + "`"
	statement := Statement{Text: text, AST: &sqlparser.Use{DBName: sqlparser.NewTableIdent(name)}}
	return s.Query(ctx, statement, nil, func(*sql.Context, sql.Schema, sql.RowIter) error { return nil })
}

// locate splits `database/revision`. Without a revision, the session's own branch stands in, if it chose one.
func (s *Session) locate(name string) vcs.Name {
	database, revision, qualified := strings.Cut(name, "/")
	if !qualified {
		revision = s.branches[strings.ToLower(database)]
	} else if revision == "" {
		return vcs.Name{}
	}
	return vcs.Name{Database: database, Revision: revision}
}

// open finds a database by the name that the engine uses for it.
func (s *Session) open(ctx context.Context, name string) (*vcs.Checkout, error) {
	if name == "" {
		return nil, sql.ErrNoDatabaseSelected.New()
	}
	s.current.noteDatabase(name)
	checkout, err := s.tx.Open(ctx, s.locate(name))
	switch {
	case errors.Is(err, vcs.ErrDefaultLost):
		return nil, sql.ErrDatabaseNotFound.New(err.Error())
	case vcs.IsNotFound(err):
		return nil, sql.ErrDatabaseNotFound.New(name)
	}
	return checkout, err
}
