package storedproc

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/engine/errnum"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// The classes of SQLSTATE that are no exceptions.
const (
	classWarning  = "01"
	classNotFound = "02"
)

const erNoData = 1329

var errNoData = mysql.NewSQLError(erNoData, classNotFound+"000", "no data: no row was fetched or selected")

// warning is a condition after which a procedure goes on, if no handler takes it.
type warning struct{ error }

func (w warning) Unwrap() error { return w.error }

// fatal ends a procedure, whatever handlers it has.
type fatal struct{ cause error }

func (f fatal) Error() string { return f.cause.Error() }

// handle runs the handler for a statement's error. It returns nil if the next statement is to run.
// No handler gets a refusal or a fault of the node: a write would then seem to have happened, or a read to be complete.
func (r *procedureRun) handle(in *block, err error) error {
	if err == nil || errors.As(err, new(jump)) || errors.As(err, new(fatal)) {
		return err
	}
	condition := r.host.Condition(err)
	uncatchable := []int{
		mysql.ERNotSupportedYet,
		mysql.ERQueryInterrupted,
		errnum.Temporary,
		errnum.Internal,
		limits.ErrMemory.Num,
	}
	if r.ctx.Err() != nil || slices.Contains(uncatchable, condition.Num) {
		return fatal{cmp.Or(r.ctx.Err(), err)}
	}
	kind := sqlparser.DeclareHandlerCondition_SqlException
	if strings.HasPrefix(condition.State, classNotFound) {
		kind = sqlparser.DeclareHandlerCondition_NotFound
	} else if strings.HasPrefix(condition.State, classWarning) {
		r.ctx.Warn(condition.Num, "%s", condition.Message)
		return nil
	}
	for b := in; b != nil; b = b.outer {
		if b.handling != nil {
			b = b.outer
		} else if handler := b.handlerFor(kind); handler != nil {
			own := newBlock(b)
			own.handling = err
			if err := r.statements(own, sqlparser.Statements{handler.Statement}); err != nil ||
				handler.Action == sqlparser.DeclareHandlerAction_Continue {
				return err
			}
			return jump{exits: b}
		} else if b.willHandle(kind) { // MySQL chooses that handler, and then finds that it is not there yet
			break
		}
	}
	if errors.As(err, new(warning)) {
		r.ctx.Warn(condition.Num, "%s", condition.Message)
		return nil
	}
	return fatal{err}
}

// handlerFor finds the block's own handler of a kind, or nil.
func (b *block) handlerFor(kind sqlparser.DeclareHandlerConditionValue) *sqlparser.DeclareHandler {
	for _, handler := range b.handlers {
		if isFor(handler, kind) {
			return handler
		}
	}
	return nil
}

func (b *block) willHandle(kind sqlparser.DeclareHandlerConditionValue) bool {
	return slices.ContainsFunc(b.statements, func(statement sqlparser.Statement) bool {
		declaration, ok := statement.(*sqlparser.Declare)
		return ok && declaration.Handler != nil && isFor(declaration.Handler, kind)
	})
}

func isFor(handler *sqlparser.DeclareHandler, kind sqlparser.DeclareHandlerConditionValue) bool {
	return slices.ContainsFunc(handler.ConditionValues,
		func(value sqlparser.DeclareHandlerCondition) bool { return value.ValueType == kind })
}

// addHandler takes the kinds that Dolt can define.
func (b *block) addHandler(handler *sqlparser.DeclareHandler) error {
	for _, value := range handler.ConditionValues {
		if value.ValueType != sqlparser.DeclareHandlerCondition_NotFound &&
			value.ValueType != sqlparser.DeclareHandlerCondition_SqlException ||
			handler.Action == sqlparser.DeclareHandlerAction_Undo {
			return hook.Unsupported("a handler must CONTINUE or EXIT, and be for NOT FOUND or SQLEXCEPTION")
		}
	}
	b.handlers = append(b.handlers, handler)
	return nil
}

// signal makes a condition. That of a RESIGNAL starts from the one that is being handled.
func (r *procedureRun) signal(in *block, statement *sqlparser.Signal, handled *mysql.SQLError) error {
	state := statement.SqlStateValue
	if statement.ConditionName != "" {
		named := in.condition(statement.ConditionName)
		if named == nil || named.SqlStateValue == "" {
			return fatal{sql.ErrDeclareConditionNotFound.New(statement.ConditionName)}
		}
		state = named.SqlStateValue
	}
	raised := unnamedCondition(state)
	if handled != nil && state == "" {
		raised = new(*handled)
	} else if handled != nil {
		raised.Message = handled.Message
	}
	for i, item := range statement.Info {
		found, err := r.evaluate(in, &statement.Info[i].Value)
		if err != nil {
			return err
		} else if found.rows[0][0] == nil {
			return fmt.Errorf("the %s of a signal cannot be NULL", item.ConditionItemName)
		}
		text, err := coerce.Text(r.ctx, found.rows[0][0], found.schema[0].Type)
		if item.ConditionItemName == sqlparser.SignalConditionItemName_MessageText {
			raised.Message = text
		} else if item.ConditionItemName == sqlparser.SignalConditionItemName_MysqlErrno && err == nil {
			raised.Num, err = strconv.Atoi(text)
		}
		if err != nil {
			return err
		}
	}
	return raised
}

func unnamedCondition(state string) *mysql.SQLError {
	const erSignalWarning, erSignalNotFound, erSignalException = 1642, 1643, 1644
	switch {
	case strings.HasPrefix(state, classWarning):
		return mysql.NewSQLError(erSignalWarning, state, "Unhandled user-defined warning condition")
	case strings.HasPrefix(state, classNotFound):
		return mysql.NewSQLError(erSignalNotFound, state, "Unhandled user-defined not found condition")
	}
	return mysql.NewSQLError(erSignalException, state, "Unhandled user-defined exception condition")
}

func (r *procedureRun) resignal(in *block, statement *sqlparser.Resignal) error {
	for b := in; b != nil; b = b.outer {
		if b.handling != nil {
			return r.signal(in, &statement.Signal, r.host.Condition(b.handling))
		}
	}
	const erNoActiveHandler = 1645
	return mysql.NewSQLError(erNoActiveHandler, "0K000", "RESIGNAL is outside a handler")
}
