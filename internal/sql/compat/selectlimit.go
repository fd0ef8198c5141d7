package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine applies @@sql_select_limit to the source of an INSERT or a CREATE TABLE too, which loses rows. Its rule is
// turned off, and the session cuts the result of a SELECT itself.
func init() {
	skip := OverPlan(func(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return node, transform.SameTree, nil
	})
	register(Correction{Name: "selectlimit", Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
		"applyDefaultSelectLimit": func(analyzer.RuleFunc) analyzer.RuleFunc { return skip },
	}})
}
