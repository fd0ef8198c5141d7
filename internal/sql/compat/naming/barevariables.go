package naming

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// Where no table has a column such as version or timestamp, the engine takes the system variable of that name. The plan
// does not tell that from @@version, but does from @@global.version. So a variable gets its scope wherever the two could
// be confused: beside a column of its name, and in a subquery or a view. Likewise the engine takes a missing column
// `@id` for a user variable, so beside such a column the variable gets a second pair of quotes, which the plan keeps.
func BareVariables() hook.Correction {
	return hook.Correction{
		Name: "barevariables", Syntax: computeVariableKeys, Statement: scopeVariables, Definition: syntax.UnmarkVariables,
		Plan: hook.OverPlan(refuseBareVariables), PlansSimpleWrites: true,
	}
}

// computeVariableKeys is for a key of ORDER BY or GROUP BY that is only a variable, which the engine takes for a column.
func computeVariableKeys(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	compute := func(key *sqlparser.Expr) {
		if name, ok := syntax.WithoutParentheses(*key).(*sqlparser.ColName); ok && syntax.IsVariable(name) {
			*key = syntax.Apply("coalesce", name)
		}
	}
	if query, ok := node.(*sqlparser.Select); ok {
		for i := range query.GroupBy {
			compute(&query.GroupBy[i])
		}
		for _, key := range query.OrderBy {
			compute(&key.Expr)
		}
	}
	return node, nil
}

func scopeVariables(statement sqlparser.Statement) (sqlparser.Statement, error) {
	written := make(map[*sqlparser.ColName]sqlparser.ColIdent)
	eachNameRead(statement, func(column *sqlparser.ColName) {
		if syntax.IsVariable(column) {
			written[column] = column.Name
		}
	})
	if len(written) == 0 {
		return statement, nil
	}
	bare := namesOfBareColumns(statement)
	for variable := range written {
		if bare[strings.TrimPrefix(variable.Name.Lowered(), "@@")] {
			giveScope(variable)
		} else if name := "@" + syntax.VariableName(variable.Name.String()[1:]); bare[strings.ToLower(name)] {
			written[variable] = sqlparser.NewColIdent(name)
			variable.Name = sqlparser.NewColIdent("@``" + name[1:] + "``")
		}
	}
	var results sqlparser.SelectExprs
	syntax.WalkWhole(statement, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.Select:
			results = append(results, n.SelectExprs...)
		case *sqlparser.Subquery:
			eachNameRead(n, giveScope)
		case *sqlparser.DDL:
			if n.ViewSpec != nil {
				eachNameRead(n.ViewSpec.ViewExpr, giveScope)
			}
		}
		return true
	})
	for _, item := range results { // which keep their names
		if result, ok := item.(*sqlparser.AliasedExpr); ok && result.As.IsEmpty() {
			variable, _ := result.Expr.(*sqlparser.ColName)
			if name, isVariable := written[variable]; isVariable && !name.Equal(variable.Name) {
				result.As = name
			}
		}
	}
	return statement, nil
}

// giveScope leaves a column alone, and a variable that has a scope.
func giveScope(column *sqlparser.ColName) {
	name, isVariable := strings.CutPrefix(column.Name.Lowered(), "@@")
	if !isVariable {
		return
	}
	switch variable, _, known := sql.SystemVariables.GetGlobal(name); {
	case !known:
	case variable.IsGlobalOnly():
		column.Name = sqlparser.NewColIdent("@@global." + name)
	default:
		column.Name = sqlparser.NewColIdent("@@session." + name)
	}
}

func refuseBareVariables(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	session, ours := ctx.Session.(hook.Session)
	if !ours {
		return root, transform.SameTree, nil
	}
	var names map[string]bool
	bare := func() map[string]bool {
		if names == nil {
			names = namesOfBareColumns(session.Statement())
		}
		return names
	}
	var name string
	found := plantree.HasExpression(ctx, root, func(e sql.Expression) bool {
		if variable, ok := e.(*expression.UserVar); ok {
			name = "@" + strings.ToLower(variable.Name)
			return bare()[name] && !isSetBy(root, variable) && !definesTable(session.Statement())
		}
		variable, ok := e.(*expression.SystemVar)
		if !ok || variable.SpecifiedScope != "" || isSetBy(root, variable) {
			return false
		}
		name = strings.ToLower(variable.Name)
		return bare()[name] || session.ViewMentions(name) && isNested(ctx, root, variable)
	})
	switch {
	case !found:
		return root, transform.SameTree, nil
	case name == "sql_buffer_result":
		return nil, transform.SameTree, hook.Unsupported("SQL_BUFFER_RESULT is not supported; leave it out")
	}
	return nil, transform.SameTree, sql.ErrColumnNotFound.New(name)
}

// definesTable picks the statements in which the engine refuses a variable by itself.
func definesTable(statement sqlparser.Statement) bool {
	ddl, isDDL := statement.(*sqlparser.DDL)
	_, alters := statement.(*sqlparser.AlterTable)
	return alters || isDDL && ddl.TableSpec != nil
}

func isSetBy(root sql.Node, variable sql.Expression) bool {
	set, ok := root.(*plan.Set)
	return ok && slices.ContainsFunc(set.Exprs, func(e sql.Expression) bool {
		field, assigns := e.(*expression.SetField)
		return assigns && field.LeftChild == variable
	})
}

// isNested holds for a variable in a subquery, a derived table or a view.
func isNested(ctx *sql.Context, root sql.Node, variable *expression.SystemVar) bool {
	isIt := func(e sql.Expression) bool { return e == sql.Expression(variable) }
	return plantree.HasNode(root, func(node sql.Node) bool {
		_, derived := node.(*plan.SubqueryAlias)
		return derived && plantree.HasExpression(ctx, node, isIt)
	}) || plantree.HasExpression(ctx, root, func(e sql.Expression) bool {
		query, nested := e.(*plan.Subquery)
		return nested && plantree.HasExpression(ctx, query.Query, isIt)
	})
}

// namesOfBareColumns are the names that a statement uses for a column without its table.
func namesOfBareColumns(statement sqlparser.Statement) map[string]bool {
	names := make(map[string]bool)
	eachNameRead(statement, func(column *sqlparser.ColName) {
		if column.Qualifier.IsEmpty() && !syntax.IsVariable(column) {
			names[column.Name.Lowered()] = true
		}
	})
	return names
}

// eachNameRead visits the names of columns and variables, except for those that a SET statement assigns.
func eachNameRead(root sqlparser.SQLNode, visit func(*sqlparser.ColName)) {
	var assigned *sqlparser.ColName
	syntax.WalkWhole(root, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.SetVarExpr:
			assigned = n.Name
		case *sqlparser.ColName:
			if n != assigned {
				visit(n)
			}
		}
		return true
	})
}
