package engine

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat"
)

// protectReads has the transaction note what the statement reads, if a locking clause asks for that.
// A clause covers all the tables of its statement. A query that is a whole transaction needs no protection.
// Under SERIALIZABLE an UPDATE or a DELETE locks what it scans, even if it matches no row.
func (s executor) protectReads() (end func()) {
	ast := s.current.meant.AST
	if _, query := ast.(sqlparser.SelectStatement); ast == nil || query && !s.spansStatements() {
		return func() {}
	}
	_, _, isEdit := editClauses(ast)
	if compat.HasLockingRead(ast) || isEdit && s.traits.isolation == serializable && s.spansStatements() {
		return s.tx.LockReads()
	}
	return func() {}
}
