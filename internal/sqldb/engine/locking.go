package engine

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sqldb/compat"
)

// protectReads has the transaction note what the statement reads, if a locking clause asks for that.
// A clause covers all the tables of its statement. A query that is a whole transaction needs no protection.
func (s *Session) protectReads() (end func()) {
	ast := s.current.meant.AST
	if _, query := ast.(sqlparser.SelectStatement); ast == nil || query && !s.spansStatements() {
		return func() {}
	}
	if compat.HasLockingRead(ast) {
		return s.tx.LockReads()
	}
	return func() {}
}
