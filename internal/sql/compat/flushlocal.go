package compat

import "github.com/dolthub/vitess/go/vt/sqlparser"

// The engine refuses FLUSH LOCAL, which dump programs send before they lock all tables. The word only keeps the
// statement out of MySQL's binary log.
func init() {
	forgetLocal := func(statement sqlparser.Statement) (sqlparser.Statement, error) {
		if flush, ok := statement.(*sqlparser.Flush); ok {
			flush.Type = ""
		}
		return statement, nil
	}
	register(Correction{Name: "flushlocal", Statement: forgetLocal})
}
