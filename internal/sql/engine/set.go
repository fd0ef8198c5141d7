package engine

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/execution"
)

const erTraitsInTransaction = 1568

// setter is the part of a session that runs SET.
type setter struct{ *Session }

// runSet computes and checks every value of a SET before any is assigned, as MySQL does. The engine then assigns them.
func (s setter) runSet(ctx *sql.Context, set *plan.Set, row sql.Row) (sql.RowIter, error) {
	if s.current.setChecked {
		return nil, nil
	}
	s.current.setChecked = true
	var ofUser, assignments []sql.Expression
	next, commits := s.traits, false
	for _, assignment := range set.Exprs {
		field, _ := assignment.(*expression.SetField)
		variable, isSystem := field.LeftChild.(*expression.SystemVar)
		if !isSystem {
			value, err := evaluate(ctx, field.RightChild, row)
			if err != nil {
				return nil, err
			}
			ofUser = append(ofUser, expression.NewSetField(field.LeftChild, literalOf(value)))
			continue
		}
		name := strings.ToLower(variable.Name)
		value, err := s.checkedValue(ctx, variable, field.RightChild, row)
		if err != nil {
			return nil, err
		}
		literal := literalOf(value)
		if synonym, isTrait := synonyms[name]; isTrait {
			once := s.current.isForNextTransaction(name)
			if once && s.tx.active() {
				return nil, mysql.NewSQLError(erTraitsInTransaction, "25001",
					"the characteristics of a transaction cannot be changed while it is in progress")
			}
			if variable.Scope.IsSessionOnly() && !s.tx.active() {
				next.set(ctx, variable.Type(ctx), value)
			}
			if once {
				continue
			}
			other := expression.NewSystemVar(synonym, variable.Scope, variable.SpecifiedScope)
			assignments = append(assignments, expression.NewSetField(other, literal))
		}
		if name == sql.AutoCommitSessionVar && variable.Scope.IsSessionOnly() && !s.settings.autocommit {
			on, _, _ := variable.Type(ctx).Convert(ctx, value)
			commits = commits || on == int8(1)
		}
		if name == "max_join_size" { // as in MySQL, setting the limit turns it on
			unlimited := literalOf(value == uint64(math.MaxUint64))
			other := expression.NewSystemVar("sql_big_selects", variable.Scope, variable.SpecifiedScope)
			assignments = append(assignments, expression.NewSetField(other, unlimited))
		}
		assignments = append(assignments, expression.NewSetField(variable, literal))
	}
	if commits && !s.locks.onlyRead() { // which has nothing to commit, and keeps its snapshot
		if err := s.commitEarlierWork(ctx); err != nil {
			return nil, err
		}
	}
	// Only a user variable can still be refused, for its size. So those come first.
	ctx = ctx.WithContext(context.WithoutCancel(ctx.Context))
	rows, err := s.engine.gms.Analyzer.ExecBuilder.Build(ctx, plan.NewSet(append(ofUser, assignments...)), row)
	if err == nil {
		s.traits = next
	}
	return rows, err
}

// evaluate is for a value of a SET, which has not passed the corrections of a node that is about to run.
func evaluate(ctx *sql.Context, e sql.Expression, row sql.Row) (any, error) {
	e, err := execution.AsItRuns(ctx, e)
	if err != nil {
		return nil, err
	}
	return e.Eval(ctx, row)
}

func literalOf(value any) sql.Expression {
	return expression.NewLiteral(value, types.ApproximateTypeFromValue(value))
}

func (s setter) checkedValue(
	ctx *sql.Context, variable *expression.SystemVar, source sql.Expression, row sql.Row,
) (any, error) {
	name := strings.ToLower(variable.Name)
	if !variable.Scope.IsSessionOnly() {
		if err := s.requireAdmin("setting @@global." + name); err != nil {
			return nil, err
		}
	}
	value, err := evaluate(ctx, source, row)
	if err != nil {
		return nil, err
	}
	if value, err = sql.UnwrapAny(ctx, value); err != nil {
		return nil, err
	}
	// Clients lift the limit with MySQL's default, which the engine's signed type would take for -1.
	if limit, ok := value.(uint64); ok && name == "sql_select_limit" {
		value = min(limit, math.MaxInt64)
	}
	if name == "sql_mode" {
		if value, _, err = variable.Type(ctx).Convert(ctx, value); err != nil {
			return nil, err
		}
		if flags, ok := value.(string); ok {
			value = withImpliedModes(flags)
		}
	}
	if name == varMaxStaleness {
		if _, err := parseMaxStaleness(value); err != nil {
			return nil, err
		}
	}
	old, _ := variable.Eval(ctx, row)
	definition, _, _ := sql.SystemVariables.GetGlobal(name)
	return value, checkSetting(ctx, definition, old, value)
}

// isForNextTransaction reports whether a trait is set without a scope, by SET TRANSACTION or SET @@name.
func (st *statementState) isForNextTransaction(name string) bool {
	set, ok := st.meant.AST.(*sqlparser.Set)
	if !ok {
		return false
	}
	first := set.Exprs[0]
	return first.Name.EqualString(sqlparser.TransactionStr) && first.Scope == sqlparser.SetScope_None ||
		slices.Contains(st.meant.unscoped, name)
}

// set takes the value of a variable that is an isolation level, or else says whether writes are refused.
func (t *traits) set(ctx *sql.Context, kind sql.Type, value any) {
	switch value, _, _ := kind.Convert(ctx, value); value := value.(type) {
	case string:
		t.isolation = isolation(value)
	case int8:
		t.readOnly = value != 0
	}
}
