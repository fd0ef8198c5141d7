package engine

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/engine/systable"
)

// function is a SQL function whose value depends on the transaction. Its arguments are text, and a NULL gives NULL.
type function struct {
	name  string
	arity int
	kind  sql.Type
	eval  evaluator
	args  []sql.Expression
	// steady marks one that has no effect, and the same value throughout a statement.
	steady bool
	// onLocks marks one that reads nothing of the transaction.
	onLocks bool
	// timeless marks one whose value no write changes.
	timeless bool
}

var _ sql.NonDeterministicExpression = (*function)(nil)

type evaluator func(s *Session, ctx *sql.Context, args []string) (any, error)

var ownFunctions = map[string]function{
	"active_branch":       {kind: types.Text, eval: activeBranch, timeless: true},
	"hashof":              {arity: 1, kind: types.Text, eval: hashOf, steady: true},
	"dolt_hashof":         {arity: 1, kind: types.Text, eval: hashOf, steady: true},
	"dolt_merge_base":     {arity: 2, kind: types.Text, eval: mergeBase, steady: true},
	"relaychain_position": {kind: types.Uint64, eval: position},
	"relaychain_epoch":    {kind: types.Uint64, eval: epoch, timeless: true},
	"load_file":           {arity: 1, kind: types.LongBlob, eval: loadFile},
	"get_lock":            {arity: 2, kind: types.Int8, eval: onLocks((*namedLocks).getLock), onLocks: true},
	"release_lock":        {arity: 1, kind: types.Int8, eval: onLocks((*namedLocks).releaseLock), onLocks: true},
	"is_free_lock":        {arity: 1, kind: types.Int8, eval: onLocks((*namedLocks).isFreeLock), onLocks: true},
	"is_used_lock":        {arity: 1, kind: types.Uint32, eval: onLocks((*namedLocks).isUsedLock), onLocks: true},
	"release_all_locks":   {kind: types.Int64, eval: onLocks((*namedLocks).releaseAll), onLocks: true},
}

func (provider) Function(_ *sql.Context, _, name string) (sql.Function, bool) {
	f, found := ownFunctions[strings.ToLower(name)]
	if !found {
		return nil, false
	}
	f.name = strings.ToLower(name)
	return sql.FunctionN{Name: f.name, Fn: f.WithChildren}, true
}

func loadFile(*Session, *sql.Context, []string) (any, error) { return nil, errServerFiles }

func activeBranch(s *Session, ctx *sql.Context, _ []string) (any, error) {
	name := s.GetCurrentDatabase()
	if name == "" || strings.EqualFold(name, sql.InformationSchemaDatabaseName) {
		return nil, nil
	}
	checkout, err := s.open(ctx, name)
	if err != nil || checkout.Branch == "" {
		return nil, err
	}
	return checkout.Branch, nil
}

func hashOf(s *Session, ctx *sql.Context, args []string) (any, error) {
	if s.GetCurrentDatabase() == "" {
		return nil, sql.ErrNoDatabaseSelected.New()
	}
	revision, err := s.tx.ResolveHistory(ctx, s.locate(s.GetCurrentDatabase()).Relative(args[0]))
	if err != nil {
		return nil, err
	}
	return revision.Commit.Addr.String(), nil
}

func position(s *Session, ctx *sql.Context, _ []string) (any, error) {
	view, err := s.tx.View(ctx)
	if err != nil {
		return nil, err
	}
	return uint64(view.Head().Position), s.tx.Outdated()
}

func epoch(s *Session, ctx *sql.Context, _ []string) (any, error) {
	view, err := s.tx.View(ctx)
	if err != nil {
		return nil, err
	}
	return view.Head().Epoch.Number, s.tx.Outdated()
}

func (f *function) Resolved() bool { return expression.ExpressionsResolved(f.args...) }

func (f *function) String() string {
	args := make([]string, len(f.args))
	for i, arg := range f.args {
		args[i] = arg.String()
	}
	return fmt.Sprintf("%s(%s)", f.name, strings.Join(args, ", "))
}

// FunctionName and Description implement sql.FunctionExpression, by which the engine keeps it out of a CHECK.
func (f *function) FunctionName() string { return f.name }
func (f *function) Description() string  { return f.name }

func (f *function) Type(*sql.Context) sql.Type   { return f.kind }
func (f *function) IsNullable(*sql.Context) bool { return true }
func (f *function) IsNonDeterministic() bool     { return true }
func (f *function) Children() []sql.Expression   { return f.args }

func (f *function) WithChildren(_ *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	if len(args) != f.arity {
		return nil, sql.ErrInvalidArgumentNumber.New(f.name, f.arity, len(args))
	}
	bound := *f
	bound.args = args
	return &bound, nil
}

func (f *function) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	args := make([]string, len(f.args))
	for i, arg := range f.args {
		value, err := arg.Eval(ctx, row)
		if value == nil || err != nil {
			return nil, err
		}
		if args[i], _, err = types.ConvertToCollatedString(ctx, value, arg.Type(ctx)); err != nil {
			return nil, err
		}
	}
	return f.eval(sessionOf(ctx), ctx, args)
}

// IsSteady implements systable.Function.
func (f *function) IsSteady() bool { return f.steady }

var _ systable.Function = (*function)(nil)

func mergeBase(s *Session, ctx *sql.Context, args []string) (any, error) {
	if s.GetCurrentDatabase() == "" {
		return nil, sql.ErrNoDatabaseSelected.New()
	}
	base, err := systable.MergeBase(ctx, tableHost{s}, s.GetCurrentDatabase(), args[0], args[1])
	if err != nil {
		return nil, err
	}
	return base.Addr.String(), nil
}
