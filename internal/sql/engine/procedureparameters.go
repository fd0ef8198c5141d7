package engine

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

func isWritten(parameter sqlparser.ProcedureParam) bool {
	return parameter.Direction != sqlparser.ProcedureParamDirection_In
}

// receiver finds what takes the last value of a parameter: a user variable, or else the client.
func (st *statementState) receiver(node *plan.Call, i int) (userVariable string, found bool) {
	if given, ok := node.Params[i].(*expression.UserVar); ok {
		return given.Name, true
	}
	call, ok := st.meant.AST.(*sqlparser.Call)
	if !ok {
		return "", false
	}
	placeholder := syntax.ParameterName(call.Params[i])
	for j, variable := range st.using {
		if placeholder == "v"+strconv.Itoa(j+1) {
			return strings.CutPrefix(variable, "@")
		}
	}
	return "", placeholder != ""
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
		if _, found := r.session.current.receiver(node, i); !found && isWritten(parameter) {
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
) (err error) {
	var schema sql.Schema
	var row sql.Row
	current := &r.session.current
	for i, parameter := range procedure.Params {
		v := outermost.variable(parameter.Name)
		switch name, _ := current.receiver(node, i); {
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
		current.outputs, err = current.encode(r.ctx, schema, sql.RowsToRowIter(row), nil)
	}
	return err
}

// TakeOutputs gives the OUT and INOUT parameters for which the CALL that has just run had placeholders, or nil.
func (s *Session) TakeOutputs() (outputs *sqltypes.Result) {
	outputs, s.current.outputs = s.current.outputs, nil
	return outputs
}
