package engine

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/engine/storedproc"
)

func (st *statementState) isCall() bool {
	_, isCall := st.meant.AST.(*sqlparser.Call)
	return isCall
}

// callStored runs a procedure that came from Dolt.
func (s executor) callStored(ctx *sql.Context, node *plan.Call, row sql.Row) (sql.RowIter, error) {
	if node.AsOf() != nil {
		return nil, hook.Unsupported("CALL takes no AS OF; write CALL `database/revision`.%s(...)", node.Name)
	}
	if err := admission(s).checkGlobalLocks(ctx); err != nil {
		return nil, err
	}
	home := database{node.Database().Name()}
	stored, found, err := described{database: home}.GetStoredProcedure(ctx, node.Name)
	if !found {
		return nil, cmp.Or[error](err, sql.ErrStoredProcedureDoesNotExist.New(node.Name))
	}
	return storedproc.Call(ctx, storedHost{s.Session}, stored, home.GetCollation(ctx), node, row)
}

// storedHost is a session as package storedproc sees it.
type storedHost struct{ s *Session }

func (h storedHost) Gathers()                          { h.s.current.share.Gathers() }
func (storedHost) Condition(err error) *mysql.SQLError { return MySQLError(err) }

func (h storedHost) Query(ctx *sql.Context, statement sqlparser.Statement) (sql.Schema, sql.RowIter, error) {
	if fixesPosition(statement) {
		h.s.tx.noteQuery()
	}
	return executor{h.s}.query(ctx, Statement{AST: statement}, nil)
}

func (h storedHost) Output(ctx *sql.Context, schema sql.Schema, row sql.Row) (err error) {
	h.s.current.outputs, err = h.s.current.encode(ctx, schema, sql.RowsToRowIter(row), nil)
	return err
}

func (h storedHost) Receiver(node *plan.Call, i int) (userVariable string, found bool) {
	if given, ok := node.Params[i].(*expression.UserVar); ok {
		return given.Name, true
	}
	call, ok := h.s.current.meant.AST.(*sqlparser.Call)
	if !ok {
		return "", false
	}
	placeholder := syntax.ParameterName(call.Params[i])
	for j, variable := range h.s.current.using {
		if placeholder == "v"+strconv.Itoa(j+1) {
			return strings.CutPrefix(variable, "@")
		}
	}
	return "", placeholder != ""
}

// TakeOutputs gives the OUT and INOUT parameters for which the CALL that has just run had placeholders, or nil.
func (s *Session) TakeOutputs() (outputs *sqltypes.Result) {
	outputs, s.current.outputs = s.current.outputs, nil
	return outputs
}

// NewStoredProcParam implements sql.Session. The engine's would keep a parameter for as long as the session.
func (*Session) NewStoredProcParam(_ string, param *sql.StoredProcParam) *sql.StoredProcParam {
	return param
}
