package planning

import (
	"github.com/dolthub/go-mysql-server/sql/analyzer"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine applies @@sql_select_limit to the source of an INSERT or a CREATE TABLE too, which loses rows. Its rule is
// turned off, and the session cuts the result of a SELECT itself.
func SelectLimit() hook.Correction {
	return hook.Correction{Name: "selectlimit", Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
		"applyDefaultSelectLimit": turnedOff,
	}}
}
