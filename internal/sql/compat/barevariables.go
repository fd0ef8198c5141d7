package compat

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Where no table has a column such as version or timestamp, the engine takes the system variable of that name. The plan
// does not tell that from @@version, so the statement must.
func init() {
	register(Correction{Name: "barevariables", Order: -400, Plan: OverPlan(refuseBareVariables), PlansSimpleWrites: true})
}

func refuseBareVariables(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	session, ours := ctx.Session.(Session)
	if !ours {
		return root, transform.SameTree, nil
	}
	var bare map[string]bool
	var name string
	found := hasExpression(ctx, root, func(e sql.Expression) bool {
		variable, ok := e.(*expression.SystemVar)
		if !ok || variable.SpecifiedScope != "" {
			return false
		}
		if bare == nil {
			bare = namesOfOnlyColumns(session.Statement())
		}
		name = strings.ToLower(variable.Name)
		return bare[name] && !session.ViewMentions("@@"+name)
	})
	switch {
	case !found:
		return root, transform.SameTree, nil
	case name == "sql_buffer_result":
		return nil, transform.SameTree, Unsupported("SQL_BUFFER_RESULT is not supported; leave it out")
	}
	return nil, transform.SameTree, sql.ErrColumnNotFound.New(name)
}

// namesOfOnlyColumns are the names that a statement uses for a column without its table, and never for a variable.
func namesOfOnlyColumns(statement sqlparser.Statement) map[string]bool {
	names := make(map[string]bool)
	walkWhole(statement, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.SetVarExpr:
			if n.Scope != sqlparser.SetScope_User {
				names[n.Name.Name.Lowered()] = false
			}
		case *sqlparser.ColName:
			name, isVariable := strings.CutPrefix(n.Name.Lowered(), "@@")
			if _, seen := names[name]; isVariable || !seen && n.Qualifier.IsEmpty() {
				names[name] = !isVariable
			}
		}
		return true
	})
	return names
}
