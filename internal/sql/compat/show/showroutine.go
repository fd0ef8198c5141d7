package show

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks SHOW CREATE FUNCTION, without which mydumper crashes. And the engine's SHOW CREATE PROCEDURE has no
// SQL mode, so that a dump would load a name in double quotes as a text.
func Routine() hook.Correction {
	return hook.Correction{
		Name: "showroutine", Tokens: restateShowFunction, Plan: hook.OverPlan(planShowFunction), Iterator: showRoutine,
	}
}

// RoutineDatabase has stored functions as well as procedures.
type RoutineDatabase interface {
	sql.StoredProcedureDatabase
	GetStoredFunctions(ctx *sql.Context) ([]sql.StoredProcedureDetails, error)
}

// functionMark turns a function's name into a procedure's. No real name ends with a space.
const functionMark = " function "

func restateShowFunction(tokens []lex.Token) ([]lex.Token, error) {
	const nameAt = 3
	if !lex.Pattern("show create function").Begins(tokens) || len(tokens) <= nameAt {
		return tokens, nil
	}
	last := min(lex.AfterName(tokens, nameAt), len(tokens)) - 1
	name := tokens[last]
	name.Value += functionMark
	return lex.Joined(tokens[:nameAt-1], tokens[nameAt-1].Respelt("PROCEDURE"), tokens[nameAt:last], lex.QuotedName(name), tokens[last+1:]), nil
}

type showCreateFunction struct {
	sql.Node
	db   sql.Database
	name string
}

func (s showCreateFunction) Schema(ctx *sql.Context) sql.Schema {
	schema := s.Node.Schema(ctx).Copy()
	for _, column := range schema {
		column.Name = strings.Replace(column.Name, "Procedure", "Function", 1)
	}
	return schema
}

func planShowFunction(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if show, ok := node.(*plan.ShowCreateProcedure); ok {
		if name, isFunction := strings.CutSuffix(show.ProcedureName, functionMark); isFunction {
			return showCreateFunction{show, show.Database(), name}, transform.NewTree, nil
		}
	}
	return node, transform.SameTree, nil
}

func showRoutine(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, _ sql.Row) (sql.RowIter, error) {
	switch show := node.(type) {
	case *plan.ShowCreateProcedure:
		return findRoutine(ctx, show.Database(), RoutineDatabase.GetStoredProcedures, show.ProcedureName)
	case showCreateFunction:
		found, err := findRoutine(ctx, show.db, RoutineDatabase.GetStoredFunctions, show.name)
		if found == nil && err == nil {
			err = sql.ErrFunctionNotFound.New(show.name)
		}
		return found, err
	}
	return nil, nil
}

// findRoutine returns the answer of SHOW CREATE, or nil.
func findRoutine(
	ctx *sql.Context, in sql.Database, list func(RoutineDatabase, *sql.Context) ([]sql.StoredProcedureDetails, error), name string,
) (sql.RowIter, error) {
	db, ok := in.(RoutineDatabase)
	if !ok {
		return nil, nil
	}
	routines, err := list(db, ctx)
	i := slices.IndexFunc(routines, func(r sql.StoredProcedureDetails) bool { return strings.EqualFold(r.Name, name) })
	if i < 0 || err != nil {
		return nil, err
	}
	row := sql.Row{routines[i].Name, routines[i].SqlMode, routines[i].CreateStatement}
	for _, variable := range []string{"character_set_client", "collation_connection"} {
		value, err := ctx.GetSessionVariable(ctx, variable)
		if err != nil {
			return nil, err
		}
		row = append(row, value)
	}
	return sql.RowsToRowIter(append(row, plan.GetDatabaseCollation(ctx, db).String())), nil
}
