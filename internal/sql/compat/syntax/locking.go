package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The engine ignores a locking clause, and its parser lacks FOR SHARE. Here a lock is a check at commit, so the two
// kinds are one, and there is no lock to skip or to wait for.
func Locking() hook.Correction {
	return hook.Correction{Name: "locking", Tokens: restateForShare, Syntax: refuseLockOptions}
}

func restateForShare(tokens []lex.Token) ([]lex.Token, error) {
	for i := len(tokens) - 1; i > 0; i-- {
		if tokens[i-1].Kind == sqlparser.FOR && tokens[i].Is("share") {
			tokens = slices.Replace(tokens, i, i+1, lex.Tokens("UPDATE")...)
		}
	}
	return tokens, nil
}

func refuseLockOptions(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if ddl, ok := node.(*sqlparser.DDL); ok && ddl.ViewSpec != nil && HasLockingRead(ddl.ViewSpec.ViewExpr) {
		return nil, hook.Unsupported("a view cannot have a locking clause; put it on the query that reads the view")
	}
	clause := lockingClause(node)
	if strings.HasSuffix(clause, " nowait") || strings.HasSuffix(clause, " skip locked") {
		return nil, hook.Unsupported("NOWAIT and SKIP LOCKED are not supported, since locks are checked at commit; " +
			"leave them out, and run the transaction again after error 1213")
	}
	return node, nil
}

func lockingClause(node sqlparser.SQLNode) string {
	var lock *sqlparser.Lock
	switch n := node.(type) {
	case *sqlparser.Select:
		lock = n.Lock
	case *sqlparser.SetOp:
		lock = n.Lock
	}
	if lock == nil {
		return ""
	}
	return lock.Type
}

// HasLockingRead reports whether any query of a statement has FOR UPDATE or its kin.
func HasLockingRead(statement sqlparser.SQLNode) (found bool) {
	_ = RewriteSyntax(&statement, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		found = found || lockingClause(node) != ""
		return node, nil
	}) // it fails only over a replacement
	return found
}
