package engine

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/access"
)

// acceptsWrites reports whether the node is a follower that takes writes now.
func (e *Engine) acceptsWrites() bool { return e.uplink != nil && e.uplink.Accepting() }

// mayWriteOnOldView reports whether the node takes writes, and gives this session the latest view only when asked to. A
// voter does so once the session has a bound on staleness of its own.
func (r rules) mayWriteOnOldView() bool {
	return r.s.engine.acceptsWrites() || r.s.engine.uplink == nil && r.s.settings.maxStaleness != 0
}

// writesFromHere reports whether the first view of such a transaction is the base of this statement's write, and whether
// it may be that of a later one. It must then be the latest. The commit would catch a row that has changed, but not what
// a merge's source has gained, and a statement that is refused, or finds nothing to change, has no commit.
//
// The later views of READ COMMITTED are the follower's own, or each statement would take a round trip.
func (r rules) writesFromHere() (now, later bool) {
	s := r.s
	if !r.mayWriteOnOldView() || s.tx == nil || s.tx.Started() {
		return false, false
	}
	opensTransaction := s.spansStatements() && !s.current.incidental
	readOnly, writes := s.traits.readOnly, isRepeatable(s.current.meant.AST)
	switch ast := s.current.meant.AST.(type) {
	case *sqlparser.Begin:
		if opensTransaction = true; ast.TransactionCharacteristic != "" {
			readOnly = ast.TransactionCharacteristic == sqlparser.TxReadOnly
		}
	case *sqlparser.Set: // which may read before it has turned autocommit off, or read-only
		opensTransaction = opensTransaction || !s.current.incidental && slices.ContainsFunc(ast.Exprs, mayEndAutocommit)
		readOnly = readOnly && !slices.ContainsFunc(ast.Exprs, setsReadOnly)
	case *sqlparser.LockTables:
		opensTransaction = true
	case *sqlparser.Load, *sqlparser.DBDDL:
		writes = true
	case *sqlparser.Call:
		writes = !isCallOf(ast, "dolt_checkout") || len(ast.Params) > 1
	}
	if readOnly || !writes && !opensTransaction || s.client.Rights().Highest() < access.ReadWrite {
		return false, false
	}
	return writes, opensTransaction
}

func mayEndAutocommit(set *sqlparser.SetVarExpr) bool {
	value := strings.ToLower(sqlparser.String(set.Expr))
	return setsVariable(set, "autocommit") && !slices.Contains([]string{"1", "on", "'on'", "true"}, value)
}

func setsReadOnly(set *sqlparser.SetVarExpr) bool {
	return setsVariable(set, "transaction_read_only") || setsVariable(set, "tx_read_only")
}

func setsVariable(set *sqlparser.SetVarExpr, name string) bool {
	return set.Scope != sqlparser.SetScope_User && set.Name.Name.EqualString(name)
}
