package engine

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/show"
)

// These variables tell of the session's earlier statements.
const (
	varWarningCount = "warning_count"
	varErrorCount   = "error_count"
	varLastInsertID = "last_insert_id"
	varIdentity     = "identity"
)

var diagnosticVariables = []string{varWarningCount, varErrorCount, varLastInsertID, varIdentity}

const levelError = "Error"

func declareDiagnostics() {
	for _, name := range diagnosticVariables {
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session),
			Dynamic: name == varLastInsertID || name == varIdentity,
			Type:    types.NewSystemUintType(name, 0, math.MaxUint64), Default: uint64(0),
		}})
	}
}

// conditionCounts are those of one statement.
type conditionCounts struct{ all, errors uint64 }

// diagnostic gives one of those variables, by its name in lower case.
func (s *Session) diagnostic(name string) (value uint64, found bool) {
	switch name {
	case varWarningCount:
		return s.current.earlier.all, true
	case varErrorCount:
		return s.current.earlier.errors, true
	case varLastInsertID, varIdentity:
		return uint64(s.GetLastQueryInfo().LastInsertId.Load()), true //nolint:gosec // it has the bits of a key
	}
	return 0, false
}

// CountWarnings gives the number that ends the answer to a statement. It includes those that are not listed, as far as the
// protocol's 16 bits go.
func CountWarnings(s *Session) uint16 {
	listed := s.WarningCount()
	if listed < maxWarnings { // any others are of an earlier statement
		return listed
	}
	return uint16(min(uint64(listed)+s.unlistedWarnings, math.MaxUint16))
}

// NoteError keeps an error that the client is sent, for SHOW WARNINGS and SHOW ERRORS.
func (s *Session) NoteError(refusal *mysql.SQLError) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ClearWarnings()
	if len(s.BaseSession.Warnings()) < maxWarnings { // which lock_warnings may have kept
		s.BaseSession.Warn(&sql.Warning{Level: levelError, Code: refusal.Num, Message: refusal.Message})
	}
	s.ClearWarningCount()
}

// Warnings implements sql.Session.
func (s *Session) Warnings() []*sql.Warning {
	conditions := s.BaseSession.Warnings()
	if show.ListsOnlyErrors(s.Statement()) {
		return slices.DeleteFunc(conditions, func(c *sql.Warning) bool { return c.Level != levelError })
	}
	return conditions
}

// ClearWarnings implements sql.Session.
func (s *Session) ClearWarnings() {
	if !show.CountsConditions(s.Statement()) {
		s.BaseSession.ClearWarnings()
		s.unlistedWarnings = 0
	}
}

// retireConditions counts and forgets the warnings of the last statement, unless the present one is to show or keep them.
func (s *Session) retireConditions() {
	switch statement := s.Statement().(type) {
	case *sqlparser.Show:
		if strings.EqualFold(statement.Type, "warnings") {
			return
		}
	case *sqlparser.Set:
		if strings.Contains(strings.ToLower(s.current.text), "lock_warnings") {
			return
		}
	}
	s.current.earlier.all = s.unlistedWarnings
	for _, condition := range s.Warnings() {
		if s.current.earlier.all++; condition.Level == levelError {
			s.current.earlier.errors++
		}
	}
	s.ClearWarnings()
}
