package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat"
)

func (st *statementState) isCall() bool {
	_, isCall := st.meant.AST.(*sqlparser.Call)
	return isCall
}

// procedureRunner runs the statements of a procedure that came from Dolt, for the engine's interpreter. It runs only
// those that read, whatever the node and the user may do, so a procedure needs no rights of its own.
type procedureRunner struct {
	session executor
	call    *sql.Context
	// targets has the clause of each SELECT ... INTO. The interpreter removes it, and forgets to put it back.
	targets    map[*sqlparser.Select]*sqlparser.Into
	checkpoint *sqlparser.Select
}

// abort is a panic that ends a procedure. The procedure's own handlers could swallow an error, and then a refused
// write would seem to have happened, and a loop could outlive KILL.
type abort struct{ cause error }

// callStored runs a procedure to its end, with its own database as the current one.
func (s executor) callStored(ctx *sql.Context, node *plan.Call, row sql.Row) (_ sql.RowIter, err error) {
	if node.AsOf() != nil {
		return nil, compat.Unsupported("CALL takes no AS OF; write CALL `database/revision`.%s(...)", node.Name)
	}
	runner, procedure, database := node.Runner, node.Procedure, s.GetCurrentDatabase()
	defer func() {
		node.Runner, node.Procedure = runner, procedure
		s.SetCurrentDatabase(database)
		switch cause := recover().(type) {
		case nil:
		case abort:
			err = cause.cause
		default:
			panic(cause)
		}
	}()
	targets := make(map[*sqlparser.Select]*sqlparser.Into)
	for _, operation := range node.GetStatements() {
		if query, isQuery := operation.PrimaryData.(*sqlparser.Select); isQuery && query.Into != nil {
			targets[query] = query.Into
		}
	}
	checkpoint := newCheckpoint()
	node.Runner, node.Procedure = procedureRunner{s, ctx, targets, checkpoint}, new(*procedure)
	node.Procedure.Ops = withCheckpoints(procedure.Ops, checkpoint)
	s.SetCurrentDatabase(node.Database().Name())
	s.current.share.Gathers()
	return s.engine.gms.Analyzer.ExecBuilder.Build(ctx, node, row)
}

func (r procedureRunner) QueryWithBindings(
	_ *sql.Context, _ string, ast sqlparser.Statement, _ Bindings, _ *sql.QueryFlags,
) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	if err := r.call.Err(); err != nil {
		panic(abort{err})
	}
	if ast == r.checkpoint {
		return nil, sql.RowsToRowIter(sql.Row{true}), nil, nil
	}
	if !onlyReads(ast) {
		panic(abort{compat.Unsupported("a stored procedure may only SELECT, without locks, and SET user variables; "+
			"it has: %.80s",
			sqlparser.String(ast))})
	}
	compat.ReadAtHome(ast, r.session.GetCurrentDatabase())
	schema, rows, err := r.session.query(r.call, Statement{AST: ast}, nil)
	if query, isQuery := ast.(*sqlparser.Select); isQuery && r.targets[query] != nil {
		query.Into = r.targets[query]
		if err == nil {
			rows, err = singleRow(r.call, rows)
		}
	}
	return schema, rows, nil, err
}

// singleRow checks the result of a SELECT ... INTO. With any other count, the interpreter would start over, for ever.
func singleRow(ctx *sql.Context, rows sql.RowIter) (sql.RowIter, error) {
	found, err := sql.RowIterToRows(ctx, &firstRows{RowIter: rows, left: 2})
	switch {
	case err != nil:
		return nil, err
	case len(found) == 0:
		return nil, expression.FetchEOF
	case len(found) > 1:
		return nil, sql.ErrMoreThanOneRow.New()
	}
	return sql.RowsToRowIter(found...), nil
}

func onlyReads(ast sqlparser.Statement) bool {
	switch ast := ast.(type) {
	case sqlparser.SelectStatement:
		return !compat.HasLockingRead(ast)
	case *sqlparser.Set:
		isSystem := func(e *sqlparser.SetVarExpr) bool { return e.Scope != sqlparser.SetScope_User }
		return !slices.ContainsFunc(ast.Exprs, isSystem)
	}
	return false
}

// NewStoredProcParam implements sql.Session. The engine's would keep a parameter for as long as the session, where it
// would hide the columns of that name from all later procedures.
func (s *Session) NewStoredProcParam(name string, param *sql.StoredProcParam) *sql.StoredProcParam {
	if s.current.procedureParams == nil {
		s.current.procedureParams = make(map[string]*sql.StoredProcParam)
	}
	s.current.procedureParams[strings.ToLower(name)] = param
	return param
}

// GetStoredProcParam implements sql.Session.
func (s *Session) GetStoredProcParam(name string) *sql.StoredProcParam {
	return s.current.procedureParams[strings.ToLower(name)]
}

// SetStoredProcParam implements sql.Session.
func (s *Session) SetStoredProcParam(name string, value any) error {
	param := s.GetStoredProcParam(name)
	if param == nil {
		return fmt.Errorf("the procedure has no variable %s", name)
	}
	param.SetValue(value)
	return nil
}
