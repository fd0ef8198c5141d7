// Package storedproc runs a procedure that came from Dolt. The engine's interpreter gives a variable no type, and runs
// only some handlers. A procedure may only read, whatever the node and the user may do, so it needs no rights of its own.
package storedproc

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// Host is the session whose statement is the CALL.
type Host interface {
	// Query plans and starts a statement of the procedure, in the transaction of the CALL.
	Query(ctx *sql.Context, statement sqlparser.Statement) (sql.Schema, sql.RowIter, error)
	// Receiver finds what takes the last value of the i-th parameter: a user variable, or else the client.
	Receiver(node *plan.Call, i int) (userVariable string, found bool)
	// Output keeps the values of those parameters that the client takes.
	Output(ctx *sql.Context, schema sql.Schema, row sql.Row) error
	// Gathers says that the statement begins to hold rows in memory.
	Gathers()
	// Condition is an error as the client would get it.
	Condition(err error) *mysql.SQLError
}

// procedureRun is one call of a stored procedure.
type procedureRun struct {
	host Host
	ctx  *sql.Context
	// collation is that of the procedure's database.
	collation sql.CollationID
	// queries has those that have run, by the address of the syntax that each was made from.
	queries map[queryKey]*procedureQuery
	// result is that of the last query without INTO. The client gets no other.
	result *resultSet
}

type resultSet struct {
	schema sql.Schema
	rows   []sql.Row
}

// Call runs a procedure to its end, with its own database as the current one. The collation is that database's.
func Call(
	ctx *sql.Context, host Host, stored sql.StoredProcedureDetails, collation sql.CollationID, node *plan.Call, row sql.Row,
) (sql.RowIter, error) {
	procedure, err := parse(ctx, stored, node.Name)
	if err != nil {
		return nil, err
	}
	run := &procedureRun{
		host: host, ctx: ctx, collation: collation, queries: make(map[queryKey]*procedureQuery),
		result: &resultSet{types.OkResultSchema, []sql.Row{{types.NewOkResult(0)}}},
	}
	parameters, err := run.bindParameters(procedure, node, row)
	if err != nil {
		return nil, err
	}
	defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
	ctx.SetCurrentDatabase(node.Database().Name())
	host.Gathers()
	if err := run.statements(parameters, sqlparser.Statements{procedure.Body}); err != nil {
		if ended, unhandled := err.(fatal); unhandled { //nolint:errorlint // it is never wrapped
			err = ended.cause
		}
		return nil, err
	}
	if err := run.giveParameters(procedure, node, parameters); err != nil {
		return nil, err
	}
	node.SetSchema(run.result.schema)
	return sql.RowsToRowIter(run.result.rows...), nil
}

// parse gives syntax that is this call's own to change.
func parse(ctx *sql.Context, stored sql.StoredProcedureDetails, name string) (*sqlparser.ProcedureSpec, error) {
	options := sql.NewSqlModeFromString(stored.SqlMode).ParserOptions()
	parsed, text, _, err := typing.NewProcedureParser(limits.NewParser()).
		ParseWithOptions(ctx.Context, stored.CreateStatement, ';', false, options)
	if create, ok := parsed.(*sqlparser.DDL); ok && create.ProcedureSpec != nil {
		naming.NameResults(create.ProcedureSpec.Body, text)
		return create.ProcedureSpec, err
	}
	return nil, cmp.Or(err, hook.Unsupported("the definition of %s is not that of a procedure", name))
}

func errOnlyReads(statement sqlparser.Statement) error {
	return hook.Unsupported("a stored procedure may only SELECT, without locks, and SET user variables; it has: %.80s",
		sqlparser.String(statement))
}

// queryKey is the statement, or the place of the expression, that a query stands for.
type queryKey struct {
	statement  sqlparser.Statement
	expression *sqlparser.Expr
}

// procedureQuery is a statement with places for the values of variables.
type procedureQuery struct {
	statement sqlparser.Statement
	places    []naming.Placeholder
	// into names the variables that take its row.
	into []string
}

// prepare is for a SELECT, or for a SET of one user variable.
func (r *procedureRun) prepare(in *block, statement sqlparser.Statement) (q *procedureQuery, err error) {
	q = &procedureQuery{statement: statement}
	if syntax.HasLockingRead(statement) {
		return nil, errOnlyReads(statement)
	}
	naming.ReadAtHome(statement, r.ctx.GetCurrentDatabase())
	switch s := statement.(type) {
	case *sqlparser.Set:
		q.places, err = naming.PlaceVariables(&s.Exprs[0].Expr, in.typeOf)
		return q, err
	case *sqlparser.Select:
		q.takeInto(&s.Into)
	case *sqlparser.SetOp:
		q.takeInto(&s.Into)
	}
	q.places, err = naming.PlaceVariables(&q.statement, in.typeOf)
	return q, err
}

func (q *procedureQuery) takeInto(into **sqlparser.Into) {
	if *into != nil && len((*into).Variables) > 0 {
		for _, name := range (*into).Variables {
			q.into = append(q.into, name.String())
		}
		*into = nil
	}
}

// query runs the statement that build gives, which it asks for once.
func (r *procedureRun) query(
	in *block, key queryKey, build func() (sqlparser.Statement, error),
) (*procedureQuery, *resultSet, error) {
	q := r.queries[key]
	if q == nil {
		statement, err := build()
		if err == nil {
			q, err = r.prepare(in, statement)
		}
		if err != nil {
			return nil, nil, fatal{err} // the syntax may be half changed
		}
		r.queries[key] = q
	}
	for _, place := range q.places {
		v := in.variable(place.Variable)
		literal, err := naming.LiteralOf(r.ctx, v.value, v.typ, r.collation)
		if err != nil {
			return nil, nil, err
		}
		place.Fill(literal)
	}
	if _, selects := key.statement.(sqlparser.SelectStatement); !selects {
		info := r.ctx.GetLastQueryInfo() // which only a statement of the procedure's own may change
		defer info.FoundRows.Store(info.FoundRows.Load())
		defer info.RowCount.Store(info.RowCount.Load())
	}
	r.ctx.SetQueryTime(sql.Now()) // NOW() is the start of each statement, not of the CALL
	schema, rows, err := r.host.Query(r.ctx, q.statement)
	if err != nil {
		return nil, nil, err
	}
	if q.into != nil {
		rows = &limits.FirstRows{RowIter: rows, Left: 2}
	}
	all, err := sql.RowIterToRows(r.ctx, rows)
	return q, &resultSet{schema, all}, err
}

func (r *procedureRun) selected(in *block, statement sqlparser.SelectStatement) (*procedureQuery, *resultSet, error) {
	return r.query(in, queryKey{statement: statement}, func() (sqlparser.Statement, error) { return statement, nil })
}

func (r *procedureRun) selectStatement(in *block, statement sqlparser.SelectStatement) error {
	q, found, err := r.selected(in, statement)
	switch {
	case err != nil:
		return err
	case q.into == nil:
		r.result = found
		return nil
	case len(found.schema) != len(q.into):
		return sql.ErrColumnNumberDoesNotMatch.New()
	}
	r.ctx.GetLastQueryInfo().RowCount.Store(int64(len(found.rows)))
	if len(found.rows) == 0 {
		return warning{errNoData}
	}
	if err = in.assign(r.ctx, q.into, found.schema, found.rows[0]); err == nil && len(found.rows) > 1 {
		return sql.ErrMoreThanOneRow.New()
	}
	return err
}

// evaluate gives a result of one row and one column.
func (r *procedureRun) evaluate(in *block, e *sqlparser.Expr) (*resultSet, error) {
	_, found, err := r.query(
		in,
		queryKey{expression: e},
		func() (sqlparser.Statement, error) { return syntax.SelectOf(*e), nil },
	)
	return found, err
}

// choose evaluates naming.Choice, and gives -1 for NULL. There is at least one value.
func (r *procedureRun) choose(in *block, subject sqlparser.Expr, values ...*sqlparser.Expr) (int, error) {
	_, found, err := r.query(in, queryKey{expression: values[0]}, func() (sqlparser.Statement, error) {
		var all []sqlparser.Expr
		for _, value := range values {
			all = append(all, *value)
		}
		choice, err := naming.Choice(subject, all...)
		return syntax.SelectOf(choice), err
	})
	if err != nil || found.rows[0][0] == nil {
		return -1, err
	}
	number, _, err := types.Int32.Convert(r.ctx, found.rows[0][0])
	chosen, _ := number.(int32)
	return int(chosen), err
}

// set has one assignment, since the parser makes a block of several.
func (r *procedureRun) set(in *block, statement *sqlparser.Set) error {
	e := statement.Exprs[0]
	if e.Scope == sqlparser.SetScope_User {
		_, _, err := r.query(
			in,
			queryKey{statement: statement},
			func() (sqlparser.Statement, error) { return statement, nil },
		)
		r.ctx.GetLastQueryInfo().RowCount.Store(0)
		return err
	}
	if e.Scope != sqlparser.SetScope_None || in.variable(e.Name.String()) == nil {
		return errOnlyReads(statement)
	}
	return r.compute(in, in.variable(e.Name.String()), &e.Expr)
}
