package server

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// SHOW STATUS has the variables of MySQL's that are counted here. Others are left out, since a zero would be false.

// counter is a status variable that each connection counts for itself, so that no two write to one place.
type counter uint8

const (
	questions counter = iota
	slowQueries
	bytesReceived
	bytesSent
	comSelect
	comInsert
	comInsertSelect
	comReplace
	comReplaceSelect
	comUpdate
	comDelete
	comLoad
	comCall
	comBegin
	comCommit
	comRollback
	comSet
	comCreateTable
	comAlterTable
	comDropTable
	comPrepare
	comExecute
	comClose
	numberOfCounters
)

var counterNames = [numberOfCounters]string{
	questions: "Questions", slowQueries: "Slow_queries", bytesReceived: "Bytes_received", bytesSent: "Bytes_sent",
	comSelect: "Com_select", comInsert: "Com_insert", comInsertSelect: "Com_insert_select", comReplace: "Com_replace",
	comReplaceSelect: "Com_replace_select", comUpdate: "Com_update", comDelete: "Com_delete", comLoad: "Com_load",
	comCall: "Com_call_procedure", comBegin: "Com_begin", comCommit: "Com_commit", comRollback: "Com_rollback",
	comSet: "Com_set_option", comCreateTable: "Com_create_table", comAlterTable: "Com_alter_table",
	comDropTable: "Com_drop_table", comPrepare: "Com_stmt_prepare", comExecute: "Com_stmt_execute",
	comClose: "Com_stmt_close",
}

// counters are those of one connection. Others may read them.
type counters struct {
	counts [numberOfCounters]atomic.Uint64
	// prepared is how many prepared statements it has now.
	prepared atomic.Int64
}

func (c *counters) add(which counter, n int) { c.counts[which].Add(uint64(n)) }

func (c *counters) addTo(sums *[numberOfCounters]uint64) {
	for i := range sums {
		sums[i] += c.counts[i].Load()
	}
}

// counterOf is false for a kind of statement that has none.
func counterOf(statement sqlparser.Statement) (_ counter, counted bool) {
	switch s := statement.(type) {
	case sqlparser.SelectStatement:
		return comSelect, true
	case *sqlparser.Insert:
		_, selects := s.Rows.(sqlparser.SelectStatement)
		switch replaces := s.Action == sqlparser.ReplaceStr; {
		case replaces && selects:
			return comReplaceSelect, true
		case replaces:
			return comReplace, true
		case selects:
			return comInsertSelect, true
		}
		return comInsert, true
	case *sqlparser.Update:
		return comUpdate, true
	case *sqlparser.Delete:
		return comDelete, true
	case *sqlparser.Load:
		return comLoad, true
	case *sqlparser.Call:
		return comCall, true
	case *sqlparser.Begin:
		return comBegin, true
	case *sqlparser.Commit:
		return comCommit, true
	case *sqlparser.Rollback:
		return comRollback, true
	case *sqlparser.Set:
		return comSet, true
	case *sqlparser.AlterTable:
		return comAlterTable, true
	case *sqlparser.DDL:
		if s.Action == sqlparser.DropStr {
			return comDropTable, len(s.FromTables) > 0
		}
		ofTable := s.TableSpec != nil || s.OptLike != nil || s.OptSelect != nil
		return comCreateTable, s.Action == sqlparser.CreateStr && ofTable
	}
	return 0, false
}

// serverStatus is what the open connections do not tell. Server.mu guards it.
type serverStatus struct {
	started time.Time
	// closed sums the counters of the connections that have ended.
	closed [numberOfCounters]uint64
	// Of all connections, some found no room, some did not get past the login, and some ended without saying so.
	connections, turnedAway, failedLogins, vanished uint64
	mostOpen                                        int
}

// ending says how a connection ended.
type ending uint8

const (
	endedInLogin ending = iota
	endedUnannounced
	endedInOrder
)

func (s *serverStatus) noteEnd(counters *counters, how ending) {
	counters.addTo(&s.closed)
	switch how {
	case endedInLogin:
		s.failedLogins++
	case endedUnannounced:
		s.vanished++
	}
}

// noteTurnedAway counts a login that found no room once its user was known.
func (s *Server) noteTurnedAway() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.status.turnedAway++
}

// globalStatus gives the variables that are numbers, by name.
func (s *Server) globalStatus() map[string]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	sums, running, prepared := s.status.closed, uint64(0), int64(0)
	for socket := range s.sockets {
		socket.counters.addTo(&sums)
		prepared += socket.counters.prepared.Load()
		if socket.busy.Load() {
			running++
		}
	}
	uptime := uint64(time.Since(s.status.started) / time.Second)
	values := map[string]uint64{
		"Uptime": uptime, "Uptime_since_flush_status": uptime, "Queries": sums[questions],
		"Threads_connected": uint64(len(s.sockets)), "Threads_running": running,
		"Connections": s.status.connections, "Max_used_connections": uint64(s.status.mostOpen),
		"Aborted_connects": s.status.failedLogins, "Aborted_clients": s.status.vanished,
		"Connection_errors_max_connections": s.status.turnedAway, "Prepared_stmt_count": uint64(prepared),
	}
	for i, name := range counterNames {
		values[name] = sums[i]
	}
	return values
}

// status answers SHOW STATUS. That of the session has its own counters in the place of their sums.
func (c *client) status(global bool) map[string]string {
	values := make(map[string]string)
	for name, value := range c.server.globalStatus() {
		values[name] = strconv.FormatUint(value, 10)
	}
	if !global {
		for i, name := range counterNames {
			values[name] = strconv.FormatUint(c.socket.counters.counts[i].Load(), 10)
		}
		values["Ssl_version"], values["Ssl_cipher"] = c.conn.Encryption()
	}
	return values
}

// statistics is the line that `mysqladmin status` prints.
func (s *Server) statistics() string {
	status := s.globalStatus()
	return fmt.Sprintf("Uptime: %d  Threads: %d  Questions: %d  Slow queries: %d  Queries per second avg: %.3f",
		status["Uptime"], status["Threads_connected"], status["Questions"], status["Slow_queries"],
		float64(status["Questions"])/float64(max(status["Uptime"], 1)))
}
