package compat

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// scalarFunction defines one of our functions of dates or JSON.
type scalarFunction struct {
	name string
	// The function takes from minArgs to maxArgs arguments.
	minArgs, maxArgs int
	typ              func(ctx *sql.Context, args []sql.Expression) sql.Type
	eval             func(call *evaluation) (any, error)
	// takesNull is set where a NULL argument need not make the result NULL.
	takesNull bool
	// readsClock is set where the result depends on when the statement runs.
	readsClock bool
	// layout is the format of a call that is not written as name(a, b). Tables store their expressions as they print.
	layout string
	// separator stands between the arguments, where the engine, and so Dolt, has no ", ".
	separator string
}

const manyArgs = math.MaxInt

func returns(typ sql.Type) func(*sql.Context, []sql.Expression) sql.Type {
	return func(*sql.Context, []sql.Expression) sql.Type { return typ }
}

func scalarFunctions(definitions ...scalarFunction) (functions []sql.Function) {
	for _, f := range definitions {
		functions = append(functions, sql.FunctionN{Name: f.name, Fn: f.call})
	}
	return functions
}

func (f scalarFunction) named(name string) scalarFunction {
	f.name = name
	return f
}

func (f scalarFunction) call(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	if len(args) < f.minArgs || len(args) > f.maxArgs {
		return nil, sql.ErrInvalidArgumentNumber.New(f.name, f.minArgs, len(args))
	}
	return &scalarCall{&f, args, f.typ(ctx, args)}, nil
}

type scalarCall struct {
	function *scalarFunction
	args     []sql.Expression
	typ      sql.Type
}

func (c *scalarCall) FunctionName() string         { return c.function.name }
func (c *scalarCall) Description() string          { return "" }
func (c *scalarCall) Type(*sql.Context) sql.Type   { return c.typ }
func (c *scalarCall) IsNullable(*sql.Context) bool { return true }
func (c *scalarCall) Children() []sql.Expression   { return c.args }

// Operator tells calls apart when the engine looks for an index on an expression, where it goes by their Go types.
func (c *scalarCall) Operator() string { return c.function.name + c.function.layout }

func (c *scalarCall) IsNonDeterministic() bool { return c.function.readsClock }

func (c *scalarCall) Resolved() bool {
	return !slices.ContainsFunc(c.args, func(arg sql.Expression) bool { return !arg.Resolved() })
}

func (c *scalarCall) WithChildren(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	return c.function.call(ctx, args...)
}

func (c *scalarCall) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return c.typ.CollationCoercibility(ctx)
}

func (c *scalarCall) String() string {
	texts, values := make([]string, len(c.args)), make([]any, len(c.args))
	for i, arg := range c.args {
		texts[i] = arg.String()
		values[i] = texts[i]
	}
	if c.function.layout != "" {
		return fmt.Sprintf(c.function.layout, values...)
	}
	return c.function.name + "(" + strings.Join(texts, cmp.Or(c.function.separator, ", ")) + ")"
}

func (c *scalarCall) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	call := &evaluation{ctx: ctx, name: c.function.name, typ: c.typ, args: make([]operand, len(c.args))}
	for i, arg := range c.args {
		value, err := arg.Eval(ctx, row)
		if err == nil {
			call.args[i], err = newOperand(ctx, value, arg.Type(ctx))
		}
		if err != nil || value == nil && !c.function.takesNull {
			return nil, err
		}
	}
	return c.function.eval(call)
}

// evaluation is one call of a scalarFunction.
type evaluation struct {
	ctx  *sql.Context
	name string
	// typ is that of the result.
	typ  sql.Type
	args []operand
}

// operand is a value, and the type of the expression that gave it.
type operand struct {
	value any
	typ   sql.Type
}

// newOperand loads a large value, and gives the name of an ENUM or a SET for its number.
func newOperand(ctx *sql.Context, value any, typ sql.Type) (_ operand, err error) {
	if value != nil && (types.IsEnum(typ) || types.IsSet(typ)) {
		value, _, err = types.ConvertToCollatedString(ctx, value, typ)
		return operand{value, types.LongText}, err
	}
	value, err = sql.UnwrapAny(ctx, value)
	return operand{value, typ}, err
}

// constantOperand reports false for an expression that is not a literal, or a negated one.
func constantOperand(ctx *sql.Context, e sql.Expression) (operand, bool) {
	if !e.Resolved() || !isLiteralValue(e) {
		return operand{}, false
	}
	value, err := e.Eval(ctx, nil)
	return operand{value, e.Type(ctx)}, err == nil && value != nil
}
