package syntax

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine refuses FLUSH LOCAL, which dump programs send before they lock all tables. The word only keeps the
// statement out of MySQL's binary log.
func FlushLocal() hook.Correction {
	forgetLocal := func(statement sqlparser.Statement) (sqlparser.Statement, error) {
		if flush, ok := statement.(*sqlparser.Flush); ok {
			flush.Type = ""
		}
		return statement, nil
	}
	return hook.Correction{Name: "flushlocal", Statement: forgetLocal}
}
