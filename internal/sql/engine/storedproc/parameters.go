package storedproc

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

func isWritten(parameter sqlparser.ProcedureParam) bool {
	return parameter.Direction != sqlparser.ProcedureParamDirection_In
}

// bindParameters makes the outermost block.
func (r *procedureRun) bindParameters(
	procedure *sqlparser.ProcedureSpec,
	node *plan.Call,
	row sql.Row,
) (*block, error) {
	if len(node.Params) != len(procedure.Params) {
		return nil, sql.ErrCallIncorrectParameterCount.New(node.Name, len(procedure.Params), len(node.Params))
	}
	outermost := newBlock(nil)
	for i, parameter := range procedure.Params {
		v, err := r.newVariable(parameter.Name, &parameter.Type)
		if err != nil {
			return nil, err
		}
		given := node.Params[i]
		outermost.variables[strings.ToLower(parameter.Name)] = v
		if _, found := r.host.Receiver(node, i); !found && isWritten(parameter) {
			const erNotVariable = 1414
			return nil, mysql.NewSQLError(
				erNotVariable,
				"42000",
				"argument %d of %s must be a variable",
				i+1,
				node.Name,
			)
		}
		if parameter.Direction == sqlparser.ProcedureParamDirection_Out {
			continue
		}
		value, err := given.Eval(r.ctx, row)
		if err == nil {
			err = v.set(r.ctx, value, scalar.SourceType(r.ctx, given))
		}
		if err != nil {
			return nil, err
		}
	}
	return outermost, nil
}

// giveParameters hands out the OUT and INOUT ones, once the procedure has ended.
func (r *procedureRun) giveParameters(
	procedure *sqlparser.ProcedureSpec,
	node *plan.Call,
	outermost *block,
) error {
	var schema sql.Schema
	var row sql.Row
	for i, parameter := range procedure.Params {
		v := outermost.variable(parameter.Name)
		switch name, _ := r.host.Receiver(node, i); {
		case !isWritten(parameter):
		case name == "":
			schema = append(schema, &sql.Column{Name: v.name, Type: v.typ, Nullable: true, Source: node.Name})
			row = append(row, v.value)
		default:
			if err := typing.SetUserVariable(r.ctx, name, v.value, v.typ); err != nil {
				return err
			}
		}
	}
	if len(row) > 0 {
		return r.host.Output(r.ctx, schema, row)
	}
	return nil
}
