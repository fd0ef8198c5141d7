package functions

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// A variable that takes a field of a binary file holds bytes. The SET clause of LOAD DATA is planned before the variable has
// a type, so each use of it says which.
func LoadedBytes() hook.Correction {
	return hook.Correction{Name: "loadedbytes", Statement: castLoadedVariables}
}

func castLoadedVariables(statement sqlparser.Statement) (sqlparser.Statement, error) {
	load, ok := statement.(*sqlparser.Load)
	if !ok || !strings.EqualFold(load.Charset, "binary") {
		return statement, nil
	}
	return load, syntax.RewriteSyntax(&load.SetExprs, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		used, ok := node.(*sqlparser.ColName)
		if !ok || !syntax.IsVariable(used) || !slices.ContainsFunc(load.Columns, func(target sqlparser.ColIdent) bool {
			name, isVariable := strings.CutPrefix(target.String(), "@")
			return isVariable && strings.EqualFold(syntax.VariableName(name), syntax.VariableName(used.Name.String()[1:]))
		}) {
			return node, nil
		}
		return callCasts(&sqlparser.ConvertExpr{Expr: used, Type: &sqlparser.ConvertType{Type: "binary"}})
	})
}
