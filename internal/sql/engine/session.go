package engine

import (
	"cmp"
	"context"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/fastpath"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// Client is the connection that a session serves.
type Client struct {
	ID            uint32
	User, Address string
	// Rights is asked at each statement.
	Rights func() *access.Rights
	// FoundRows makes an UPDATE count the rows that it matched, not those that it changed.
	FoundRows bool
	// OpenFile reads one of the client's files, for LOAD DATA LOCAL.
	OpenFile func(name string) (io.ReadCloser, error)
	// Disconnect is called from another goroutine, by KILL.
	Disconnect func()
}

// Session is the state of one connection. Its methods are for one goroutine at a time.
type Session struct {
	*sql.BaseSession
	engine   *Engine
	client   Client
	activity activity
	// times follows @@time_zone.
	times calendar.View

	// mu is held during a statement, and by the timer that ends an old transaction. It guards all below.
	mu       sync.Mutex
	settings settings
	// branches has the branch that dolt_checkout chose, by the lower-case name of its database.
	branches  map[string]string
	lastWrite reflog.Position
	// tx is nil between transactions. expired tells the next statement that the timer ended one.
	tx      *transaction
	expired bool
	current statementState
	// traits are those of the open transaction, or else of the next.
	traits traits
	// locks is nil unless LOCK TABLES is in force.
	locks *tableLocks
	// namedLocks counts those of GET_LOCK that the session holds.
	namedLocks int
	// released is set by COMMIT RELEASE and ROLLBACK RELEASE.
	released bool
	// named has the statements of PREPARE.
	named map[string]Statement
	// variables are the user variables, and prepared the statements of PREPARE.
	variables, prepared holdings
	scanner             fastpath.Scanner
	// lookupContext serves all lookups. Its query and time are those of the first, and none of them uses either.
	lookupContext *sql.Context
	// uncounted are the lookups since the last countLookups.
	uncounted struct{ questions, selects int }
}

// statementState lasts for one statement.
type statementState struct {
	rights *access.Rights
	text   string
	// meant is the statement, or for EXECUTE the prepared one. It is empty on the direct path.
	meant Statement
	// revisions are the names of the form `database/revision` that the statement uses.
	revisions []string
	// params are set only for a direct lookup.
	params Params
	// share is nil for a direct lookup.
	share *limits.Share
	// mayList marks a statement that needs the list of databases, and prefetchedDatabases one that has had it.
	mayList, prefetchedDatabases bool
	views                        int
	// commit ends the transaction with the statement, whatever @@autocommit says.
	commit bool
	// callDatabase is the database named in CALL db.procedure().
	callDatabase string
	// procedureParams are those of the stored procedure that the statement calls, by their lower-case names.
	procedureParams map[string]*sql.StoredProcParam
	// incidental marks a statement that looks at data without beginning a transaction, such as USE.
	incidental bool
	// setChecked marks a SET whose values runSet has checked.
	setChecked bool
	// firstRead marks the statement that ended transaction.unread.
	firstRead bool
	// wrote tells the client what is confirmed already, should the statement fail afterwards.
	wrote string
	// failure is an error that an interface of go-mysql-server had no way to return.
	failure   error
	iterators map[sql.RowIter]bool
}

// closeLater is for an iterator that must not outlive the statement: go-mysql-server does not close all of them after
// an error. It may be closed twice.
func (st *statementState) closeLater(rows sql.RowIter) {
	if st.iterators == nil {
		st.iterators = make(map[sql.RowIter]bool)
	}
	st.iterators[rows] = true
}

func (s *Session) failLater(err error) { s.current.failure = cmp.Or(s.current.failure, err) }

// maxWarnings bounds what one statement keeps, such as a load that skips a million duplicates.
const maxWarnings = 1024

// Warn implements sql.Session.
func (s *Session) Warn(warning *sql.Warning) {
	if s.failsStatement(warning) {
		s.failLater(mysql.NewSQLError(warning.Code, "22012", "%s", warning.Message))
	}
	if s.WarningCount() < maxWarnings && (s.settings.notes || warning.Level != "Note") {
		s.BaseSession.Warn(warning)
	}
}

// settings are the system variables that every statement needs, read again only when one is set.
type settings struct {
	autocommit bool
	// minPosition is kept only here, since some clients set it before every read.
	minPosition reflog.Position
	// minEpoch, if it is not nil, is the epoch that minPosition is of.
	minEpoch *uint64
	latest   bool
	// maxStaleness is zero where the node's bound applies.
	maxStaleness time.Duration
	traits       traits
	completion   string
	guards       guards
	notes        bool
	mode         sqlMode
	parser       sqlparser.ParserOptions
	// ordinary means that nothing is set which would make the engine's answer differ from the direct path's.
	ordinary bool
}

var _ sql.TransactionSession = (*Session)(nil)

// NewSession starts a session, which must be closed.
func (e *Engine) NewSession(client Client) *Session {
	s := &Session{engine: e, client: client}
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
	s.settings = settings{}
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
	s.branches, s.named, s.variables, s.prepared, s.expired = nil, nil, holdings{}, holdings{}, false
}

func (s *Session) release() {
	s.locks = nil
	s.endTransaction()
	ctx := s.Context(context.Background())
	s.countLookups(ctx)
	if s.namedLocks > 0 {
		s.engine.locks.releaseAll(s)
	}
}

// Context returns a context in which go-mysql-server finds this session.
func (s *Session) Context(ctx context.Context) *sql.Context {
	return sql.NewContext(calendar.WithView(ctx, &s.times),
		sql.WithSession(s),
		sql.WithQuery(s.current.text),
		sql.WithMemoryManager(s.engine.gms.MemoryManager),
		sql.WithProcessList(processList{session: s}),
		sql.WithServices(sql.Services{KillConnection: s.engine.disconnect, LoadInfile: s.client.OpenFile}))
}

func sessionOf(ctx *sql.Context) *Session { return ctx.Session.(*Session) }

// Autocommit reports @@autocommit.
func (s *Session) Autocommit() bool { return s.settings.autocommit }

// ParserOptions follow @@sql_mode.
func (s *Session) ParserOptions() sqlparser.ParserOptions { return s.settings.parser }

// SetSessionVariable implements sql.Session.
func (s *Session) SetSessionVariable(ctx *sql.Context, name string, value any) error {
	if err := s.BaseSession.SetSessionVariable(ctx, name, value); err != nil {
		return err
	}
	if strings.EqualFold(name, varMinPosition) {
		position, _ := s.BaseSession.GetSessionVariable(ctx, name)
		s.settings.minPosition = reflog.Position(position.(int64))
	} else {
		s.readSettings(ctx)
	}
	return nil
}

// GetPrivilegeSet implements sql.Session. information_schema shows what it allows of the databases that the user sees.
func (s *Session) GetPrivilegeSet() (sql.PrivilegeSet, uint64) {
	return mysql_db.NewPrivilegeSetWithAllPrivileges(), 1
}

// GetSessionVariable implements sql.Session.
func (s *Session) GetSessionVariable(ctx *sql.Context, name string) (any, error) {
	if strings.EqualFold(name, varLastWrite) {
		return int64(s.lastWrite), nil
	}
	if strings.EqualFold(name, varMinPosition) {
		return int64(s.settings.minPosition), nil
	}
	value, err := s.BaseSession.GetSessionVariable(ctx, name)
	// One byte over the limit is enough for GROUP_CONCAT to be refused rather than cut.
	if length, ok := value.(uint64); ok && name == "group_concat_max_len" {
		value = min(length, uint64(s.MaxValue())+1)
	}
	return value, err
}

// GetAllSessionVariables implements sql.Session.
func (s *Session) GetAllSessionVariables() map[string]any {
	values := s.BaseSession.GetAllSessionVariables()
	values[varMinPosition], values[varLastWrite] = int64(s.settings.minPosition), int64(s.lastWrite)
	return values
}

func (s *Session) readSettings(ctx *sql.Context) {
	get := func(name string) any {
		value, _ := s.GetSessionVariable(ctx, name)
		return value
	}
	autocommit, _ := sql.ConvertToBool(ctx, get(sql.AutoCommitSessionVar))
	readOnly, _ := sql.ConvertToBool(ctx, get("transaction_read_only"))
	selectLimit, _ := get("sql_select_limit").(int64)
	executionTime, _ := get("max_execution_time").(int64)
	joinSize, _ := get("max_join_size").(uint64)
	if get("sql_big_selects") == int8(1) {
		joinSize = 0
	}
	level, _ := get("transaction_isolation").(string)
	completion, _ := get("completion_type").(string)
	zone, _ := calendar.Zone(get("time_zone").(string))
	s.times.SetZone(zone)
	mode := sql.LoadSqlMode(ctx)
	maxStaleness, _ := parseMaxStaleness(get(varMaxStaleness))
	s.settings = settings{
		maxStaleness: maxStaleness,
		autocommit:   autocommit,
		traits:       traits{isolation: isolation(level), readOnly: readOnly},
		completion:   completion,
		guards:       guards{get("sql_safe_updates") == int8(1), selectLimit, milliseconds(executionTime), joinSize},
		notes:        get("sql_notes") == int8(1),
		mode:         sqlModeOf(mode),
		minPosition:  s.settings.minPosition,
		latest:       get(varConsistency) == "latest",
		parser:       mode.ParserOptions(),
		ordinary: selectLimit >= noSelectLimit && executionTime == 0 && !mode.ModeEnabled(sql.NoBackslashEscapes) &&
			s.GetCharacterSetResults() == sql.CharacterSet_utf8mb4 && get("character_set_connection") == "utf8mb4",
	}
	if epoch, _ := get(varMinEpoch).(int64); epoch >= 0 {
		s.settings.minEpoch = new(uint64(epoch))
	}
}

// UseDatabase implements sql.Session.
func (s *Session) UseDatabase(ctx *sql.Context, db sql.Database) error {
	if db, ours := db.(database); ours {
		_, err := s.open(ctx, db.name)
		return s.unlessOutdated(err)
	}
	return nil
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
	if vcs.IsNotFound(err) {
		return nil, sql.ErrDatabaseNotFound.New(name)
	}
	return checkout, err
}
