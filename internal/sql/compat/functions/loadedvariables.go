package functions

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// A variable that takes a field of a file holds a text in the file's character set, or bytes. The SET clause of LOAD DATA is
// planned before the variable has a type, so each use of it says which.
func LoadedVariables() hook.Correction {
	return hook.Correction{
		Name: "loadedvariables", Statement: typeLoadedVariables,
		Functions: []sql.Function{sql.FunctionN{Name: loadedFunction, Fn: newLoadedVariable}},
	}
}

const loadedFunction = "relaychain_loaded"

func typeLoadedVariables(statement sqlparser.Statement) (sqlparser.Statement, error) {
	load, ok := statement.(*sqlparser.Load)
	if !ok {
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
		if strings.EqualFold(load.Charset, "binary") {
			return callCasts(&sqlparser.ConvertExpr{Expr: used, Type: &sqlparser.ConvertType{Type: "binary"}})
		}
		return syntax.Apply(loadedFunction, used, sqlparser.NewStrVal([]byte(load.Charset))), nil
	})
}

// newLoadedVariable takes a variable and the name of a character set.
func newLoadedVariable(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	if len(args) == 2 {
		variable, isVariable := args[0].(*expression.UserVar)
		if name, isLiteral := args[1].(*expression.Literal); isVariable && isLiteral {
			charset, _ := name.Value().(string)
			typ, err := LoadedType(ctx, charset)
			return expression.NewUserVarWithType(variable.Name, typ), err
		}
	}
	return nil, sql.ErrInvalidArgument.New(loadedFunction)
}

// LoadedType is that of a variable which takes a field of a file. A file that names no character set has the collation of the
// current database, or else one of Unicode like it, since it is read as UTF-8.
func LoadedType(ctx *sql.Context, charset string) (sql.Type, error) {
	if charset != "" {
		if named, err := sql.ParseCharacterSet(strings.ToLower(charset)); err == nil && named.Encoder() != nil {
			return LongStringOf(named.DefaultCollation()), nil
		}
		return types.LongText, nil // the load is refused, with the names of those that it reads
	}
	session, ours := ctx.Session.(hook.Session)
	if !ours || ctx.GetCurrentDatabase() == "" {
		return types.LongText, nil
	}
	database, err := session.Catalog().Database(ctx, ctx.GetCurrentDatabase())
	if sql.ErrDatabaseNotFound.Is(err) {
		return types.LongText, nil
	} else if err != nil {
		return nil, err
	}
	switch collation := plan.GetDatabaseCollation(ctx, database); {
	case collation.CharacterSet() == sql.CharacterSet_utf8mb4, collation.CharacterSet() == sql.CharacterSet_utf8mb3:
		return types.CreateLongText(collation), nil
	case strings.HasSuffix(collation.Name(), "_ci"):
		return types.CreateLongText(sql.Collation_utf8mb4_0900_ai_ci), nil
	}
	return types.LongText, nil
}
