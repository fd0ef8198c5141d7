package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// activity is what other sessions may see of one.
type activity struct {
	mu              sync.Mutex
	query, database string
	since           time.Time
	// cancel is nil between statements.
	cancel context.CancelFunc
	// lookup is the context of the session's lookups, or nil. One that is running lists itself only when it is overseen.
	lookup atomic.Pointer[lookupContext]
}

func (a *activity) begin(query, database string, cancel context.CancelFunc) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.query, a.database, a.cancel, a.since = query, database, cancel, time.Now()
}

// Announce lists a statement that has arrived, until end is called. A KILL before it runs calls cancel.
func (s *Session) Announce(text string, cancel context.CancelFunc) (end func()) {
	const shown = 1024
	s.activity.begin(strings.ToValidUTF8(strings.Clone(text[:min(len(text), shown)]), "?"), s.GetCurrentDatabase(), cancel)
	return func() { s.activity.begin("", s.GetCurrentDatabase(), nil) }
}

// processList is the connections as one session sees them: its user's, or all for an admin.
type processList struct {
	sql.EmptyProcessList
	session *Session
}

func (p processList) Processes() []sql.Process {
	e := p.session.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	var processes []sql.Process
	for _, other := range e.sessions {
		if p.sees(other) {
			processes = append(processes, other.activity.process(&other.client))
		}
	}
	slices.SortFunc(processes, func(a, b sql.Process) int { return cmp.Compare(a.Connection, b.Connection) })
	return processes
}

func (p processList) Kill(id uint32) {
	if other := p.session.engine.session(id); other != nil {
		if cancel := other.activity.process(&other.client).Kill; cancel != nil {
			cancel()
		}
	}
}

func (a *activity) process(client *Client) sql.Process {
	if lookup := a.lookup.Load(); lookup != nil {
		lookup.oversee()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	process := sql.Process{
		Connection: client.ID, User: client.User, Host: client.Address,
		Command: sql.ProcessCommandSleep, Database: a.database, Query: a.query, StartedAt: a.since, Kill: a.cancel,
	}
	if a.cancel != nil {
		process.Command = sql.ProcessCommandQuery
	}
	return process
}

func (p processList) sees(other *Session) bool {
	return other.client.isOf(p.session.current.rights.Author) || p.session.requireAdmin("") == nil
}

func (p processList) checkKill(id uint32) error {
	s := p.session
	other := s.engine.session(id)
	if other == nil {
		return mysql.NewSQLError(mysql.ERNoSuchThread, mysql.SSUnknownSQLState, "there is no connection %d", id)
	}
	if !p.sees(other) {
		return s.requireAdmin("ending another user's connection")
	}
	return nil
}

func (e *Engine) session(id uint32) *Session {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.sessions[id]
}

// disconnect returns once the other session has ended. Its write has then landed, failed or become a doubt, so a look
// that follows is final.
func (p processList) disconnect(ctx context.Context, id uint32) error {
	s := p.session
	other := s.engine.session(id)
	if other == nil || other.client.Disconnect == nil {
		return nil
	}
	other.client.Disconnect()
	if other != s {
		if err := parallel.Await(ctx, other.ended); err != nil {
			s.current.failLater(err) // go-mysql-server drops what is returned
		}
	}
	return nil
}

// showStatus gives the rows of SHOW STATUS, before its LIKE or WHERE.
func (s *Session) showStatus() sql.RowIter {
	show, _ := s.Statement().(*sqlparser.Show)
	values := s.client.Status(show != nil && strings.EqualFold(show.Scope, sqlparser.GlobalStr))
	var rows []sql.Row
	for _, name := range slices.Sorted(maps.Keys(values)) {
		rows = append(rows, sql.Row{name, values[name]})
	}
	return sql.RowsToRowIter(rows...)
}
