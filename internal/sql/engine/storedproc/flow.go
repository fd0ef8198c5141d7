package storedproc

import (
	"errors"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/turns"
)

// jump is the error with which a statement goes on elsewhere: after the block that it exits, or after or at the start of
// the statement with the label.
type jump struct {
	exits    *block
	label    string
	iterates bool
}

func (j jump) Error() string { return "the procedure has no label " + j.label }

// statements runs each, and gives what fails to the handlers. Its own error is a jump or a fatal.
func (r *procedureRun) statements(in *block, all sqlparser.Statements) error {
	if err := turns.SmallStep(r.ctx); err != nil { // a loop may have no statement
		return fatal{err}
	}
	for _, statement := range all {
		if err := r.handle(in, r.statement(in, statement)); err != nil {
			return err
		}
	}
	return nil
}

func (r *procedureRun) statement(in *block, statement sqlparser.Statement) error {
	switch s := statement.(type) {
	case sqlparser.SelectStatement:
		return r.selectStatement(in, s)
	case *sqlparser.Set:
		return r.set(in, s)
	case *sqlparser.Declare:
		return r.declare(in, s)
	case *sqlparser.OpenCursor:
		return r.open(in, s.Name)
	case *sqlparser.FetchCursor:
		return r.fetch(in, s)
	case *sqlparser.CloseCursor:
		return closeCursor(in, s.Name)
	case *sqlparser.Signal:
		return r.signal(in, s, nil)
	case *sqlparser.Resignal:
		return r.resignal(in, s)
	}
	return r.flow(in, statement)
}

func (r *procedureRun) flow(in *block, statement sqlparser.Statement) error {
	switch s := statement.(type) {
	case *sqlparser.BeginEndBlock:
		inner := newBlock(in)
		inner.statements = s.Statements
		err := r.statements(inner, s.Statements)
		if j, ok := errors.AsType[jump](err); ok && (j.exits == inner || j.isTo(s.Label) && !j.iterates) {
			return nil
		}
		return err
	case *sqlparser.IfStatement:
		return r.branch(in, s)
	case *sqlparser.CaseStatement:
		return r.selectCase(in, s)
	case *sqlparser.Loop:
		return r.loop(in, s.Label, s.Statements, nil, nil)
	case *sqlparser.While:
		return r.loop(in, s.Label, s.Statements, &s.Condition, nil)
	case *sqlparser.Repeat:
		return r.loop(in, s.Label, s.Statements, nil, &s.Condition)
	case *sqlparser.Leave:
		return jump{label: s.Label}
	case *sqlparser.Iterate:
		return jump{label: s.Label, iterates: true}
	}
	return errOnlyReads(statement)
}

func (j jump) isTo(label string) bool { return label != "" && strings.EqualFold(j.label, label) }

func (r *procedureRun) holds(in *block, condition *sqlparser.Expr) (bool, error) {
	chosen, err := r.choose(in, nil, condition)
	return chosen == 0, err
}

func (r *procedureRun) branch(in *block, statement *sqlparser.IfStatement) error {
	for i := range statement.Conditions {
		if taken, err := r.holds(in, &statement.Conditions[i].Expr); err != nil {
			return err
		} else if taken {
			return r.statements(in, statement.Conditions[i].Statements)
		}
	}
	return r.statements(in, statement.Else)
}

func (r *procedureRun) selectCase(in *block, statement *sqlparser.CaseStatement) error {
	var values []*sqlparser.Expr
	for i := range statement.Cases {
		values = append(values, &statement.Cases[i].Case)
	}
	switch chosen, err := r.choose(in, statement.Expr, values...); {
	case err != nil:
		return err
	case chosen >= 0:
		return r.statements(in, statement.Cases[chosen].Statements)
	case statement.Else == nil:
		const erCaseNotFound = 1339
		return mysql.NewSQLError(erCaseNotFound, "20000", "no WHEN of a CASE statement applies, and it has no ELSE")
	}
	return r.statements(in, statement.Else)
}

// loop tests while before each round, and until after one that was not cut short. Either may be nil.
func (r *procedureRun) loop(in *block, label string, body sqlparser.Statements, while, until *sqlparser.Expr) error {
	for {
		if while != nil {
			if goesOn, err := r.holds(in, while); err != nil || !goesOn {
				return err
			}
		}
		err := r.statements(in, body)
		if j, ok := errors.AsType[jump](err); ok && j.isTo(label) {
			if j.iterates {
				continue
			}
			return nil
		}
		ends := false
		if err == nil && until != nil {
			ends, err = r.holds(in, until)
		}
		if err != nil || ends {
			return err
		}
	}
}
