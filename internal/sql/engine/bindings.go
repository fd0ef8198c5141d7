package engine

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/parameters"
)

// Params are Bindings as the wire protocol gives them.
type Params = map[string]*querypb.BindVariable

func bind(params Params) (Bindings, error) {
	if len(params) == 0 {
		return nil, nil
	}
	bindings := make(Bindings, len(params))
	for name, param := range params {
		value, err := sqltypes.BindVariableToValue(param)
		if err == nil {
			bindings[name], err = parameters.FromWire(value)
		}
		if err != nil {
			return nil, err
		}
	}
	return bindings, nil
}

// bindVariables turns an EXECUTE with variables into its statement, with their values. It leaves any other as it is.
func (s executor) bindVariables(ctx *sql.Context, statement Statement, bindings Bindings) (Statement, Bindings, error) {
	execute, ok := statement.AST.(*sqlparser.Execute)
	meant := s.prepared.meant(statement)
	if !ok || len(execute.VarList) == 0 || meant.AST == statement.AST {
		return statement, bindings, nil
	}
	count, err := s.CountPlaceholders(meant)
	if err == nil && count != len(execute.VarList) {
		err = mysql.NewSQLError(mysql.ERWrongArguments, mysql.SSUnknownSQLState,
			"the statement has %d placeholders, and EXECUTE gives %d variables", count, len(execute.VarList))
	}
	bindings = make(Bindings, count)
	for i := 0; i < count && err == nil; i++ {
		name, isVariable := strings.CutPrefix(execute.VarList[i], "@")
		if !isVariable {
			return meant, nil, mysql.NewSQLError(mysql.ERParseError, "42000", "USING takes only user variables")
		}
		bindings["v"+strconv.Itoa(i+1)], err = parameters.FromVariable(ctx, name)
	}
	return meant, bindings, err
}

// convertBindings gives the parameters of a statement the types of their places.
func (s executor) convertBindings(ctx *sql.Context, statement Statement, bindings Bindings) (Bindings, error) {
	defer s.PlanAgain()()
	return parameters.Convert(ctx, statement.AST, bindings, func(open Bindings) (sql.Node, error) {
		return s.planOnly(ctx, statement, open)
	})
}

// planOnly finds the tables and columns that a statement names, and runs nothing.
func (s executor) planOnly(ctx *sql.Context, statement Statement, bindings Bindings) (sql.Node, error) {
	restore, err := s.restate(ctx, statement, bindings)
	defer restore()
	if err != nil {
		return nil, err
	}
	builder := planbuilder.New(ctx, s.engine.gms.Analyzer.Catalog, nil)
	if len(bindings) > 0 {
		builder.SetBindings(bindings)
	}
	node, _, err := builder.BindOnly(statement.AST, statement.Text, nil)
	return node, err
}
