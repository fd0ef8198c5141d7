package engine

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// function is a SQL function whose value depends on the transaction. Its arguments are text, and a NULL gives NULL.
type function struct {
	name  string
	arity int
	kind  sql.Type
	eval  func(s *Session, ctx *sql.Context, args []string) (any, error)
	args  []sql.Expression
	// steady marks one that has no effect, and the same value throughout a statement.
	steady bool
}

var _ sql.NonDeterministicExpression = (*function)(nil)

func findFunction(name string) *function {
	switch name = strings.ToLower(name); name {
	case "active_branch":
		return &function{name: name, kind: types.Text, eval: (*Session).activeBranch}
	case "hashof", "dolt_hashof":
		return &function{name: name, arity: 1, kind: types.Text, eval: (*Session).hashOf, steady: true}
	case "dolt_merge_base":
		return &function{name: name, arity: 2, kind: types.Text, eval: (*Session).mergeBase, steady: true}
	case "relaychain_position":
		return &function{name: name, kind: types.Uint64, eval: (*Session).position}
	case "relaychain_epoch":
		return &function{name: name, kind: types.Uint64, eval: (*Session).epoch}
	case "load_file":
		refuse := func(*Session, *sql.Context, []string) (any, error) { return nil, errServerFiles }
		return &function{name: name, arity: 1, kind: types.LongBlob, eval: refuse}
	}
	return findLockFunction(name)
}

func (provider) Function(_ *sql.Context, _, name string) (sql.Function, bool) {
	f := findFunction(name)
	if f == nil {
		return nil, false
	}
	return sql.FunctionN{Name: f.name, Fn: f.WithChildren}, true
}

func (s *Session) activeBranch(ctx *sql.Context, _ []string) (any, error) {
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

func (s *Session) hashOf(ctx *sql.Context, args []string) (any, error) {
	if s.GetCurrentDatabase() == "" {
		return nil, sql.ErrNoDatabaseSelected.New()
	}
	revision, err := s.tx.Resolve(ctx, s.locate(s.GetCurrentDatabase()).Relative(args[0]))
	if err != nil {
		return nil, err
	}
	return revision.Commit.Addr.String(), nil
}

func (s *Session) position(ctx *sql.Context, _ []string) (any, error) {
	view, err := s.tx.View(ctx)
	if err != nil {
		return nil, err
	}
	return uint64(view.Head().Position), s.tx.Outdated()
}

func (s *Session) epoch(ctx *sql.Context, _ []string) (any, error) {
	view, err := s.tx.View(ctx)
	if err != nil {
		return nil, err
	}
	return view.Head().Epoch.Number, s.tx.Outdated()
}

func (f *function) Resolved() bool {
	for _, arg := range f.args {
		if !arg.Resolved() {
			return false
		}
	}
	return true
}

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
