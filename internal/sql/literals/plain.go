package literals

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/fit"
)

// Plain gives a parsed constant or a parameter as a column stores it, by the rules for the rows of an INSERT. It
// reports false unless that is NULL, or fits with no rounding, cutting or warning.
func Plain(e sqlparser.Expr, bindings map[string]sqlparser.Expr, column sql.Type) (any, bool) {
	if v, ok := e.(*sqlparser.SQLVal); ok && v.Type == sqlparser.ValArg {
		e = bindings[string(v.Val[1:])]
	}
	t, err := tokenOf(e)
	switch {
	case err != nil:
		return nil, false
	case t.kind == null:
		return nil, true
	case !directKinds(column)[t.kind]:
		return nil, false
	}
	value := fit.ShortcutFor(column)(t.text)
	return value, value != nil
}
