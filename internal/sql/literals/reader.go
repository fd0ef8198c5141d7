package literals

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/parameters"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Constant is a value, with the type that scalar.SourceType gives its expression. The zero Constant is DEFAULT.
type Constant struct {
	Value any
	Type  sql.Type
}

// Reader evaluates the constants of a Write, as the planner's expressions for them would be.
type Reader struct {
	lexer
	*Functions
	builder  *planbuilder.Builder
	textType sql.Type
	// arguments is a stack.
	arguments sql.Row
}

// Functions keeps those that constants have called, for one Reader after another.
type Functions struct {
	Catalog sql.Catalog
	// calls take their arguments from a row.
	calls map[callShape]sql.Expression
}

type callShape struct {
	name      string
	arguments int
}

// NewReader returns one that is not safe for concurrent use. Seek must come first.
func (w *Write) NewReader(ctx *sql.Context, functions *Functions) *Reader {
	return &Reader{lexer: w.source, Functions: functions, textType: types.CreateLongText(ctx.GetCollation())}
}

// Seek goes to the first constant of a list.
func (r *Reader) Seek(list List) { r.at, r.placeholders = list.at, list.placeholders }

// Rest gives what is left of the list, if that is so many items. The reader must be between two.
func (r *Reader) Rest(count int) List { return r.rest(count) }

// Next evaluates the list's next constant, row by row. There must be one. The value is meant for a column of a type.
func (r *Reader) Next(ctx *sql.Context, column sql.Type) (_ Constant, err error) {
	r.take(punctuation)
	var e sql.Expression
	t := r.next()
	if t.typed {
		if e, err = parameters.TypedOf(r.bindings[placeholderName(r.placeholders)]).Planned(ctx); err != nil {
			return Constant{}, err
		}
		return Evaluate(ctx, e, nil)
	}
	switch t.kind {
	case byDefault:
		return Constant{}, nil
	case null:
		return Constant{nil, types.Null}, nil
	case truth:
		return Constant{len(t.text) == len("true"), types.Boolean}, nil
	case text:
		return Constant{t.unescaped(), r.textType}, nil
	case binaryText:
		return Constant{t.unescaped(), binaryTextType}, nil
	case clock:
		if e, err = r.function(ctx, callShape{name: t.text}); err != nil {
			return Constant{}, err
		}
	case call:
		return r.call(ctx, t.text)
	case integer:
		// The planner would pick the smallest type, which is all the same to a column of integers.
		if n, err := strconv.ParseInt(t.text, 10, 64); err == nil && types.IsInteger(column) {
			return Constant{n, types.Int64}, nil
		}
		e = r.planned(ctx, sqlparser.NewIntVal([]byte(t.text)))
	case hexadecimal:
		e = r.planned(ctx, sqlparser.NewHexVal([]byte(t.text)))
	case negatedFraction:
		e = expression.NewUnaryMinus(r.planned(ctx, sqlparser.NewFloatVal([]byte(t.text))))
	default:
		e = r.planned(ctx, sqlparser.NewFloatVal([]byte(t.text)))
	}
	return Evaluate(ctx, e, nil)
}

func (r *Reader) planned(ctx *sql.Context, value *sqlparser.SQLVal) sql.Expression {
	if r.builder == nil {
		r.builder = planbuilder.New(ctx, r.Catalog, nil)
	}
	return r.builder.ConvertVal(value)
}

var (
	punctuation    = classOf(" \n\t\r(),")
	binaryTextType = types.CreateLongText(sql.Collation_binary)
)

// Evaluate gives the value of any expression in that form.
func Evaluate(ctx *sql.Context, e sql.Expression, row sql.Row) (Constant, error) {
	value, err := e.Eval(ctx, row)
	return Constant{value, scalar.SourceType(ctx, e)}, err
}

func (r *Reader) call(ctx *sql.Context, name string) (Constant, error) {
	first := len(r.arguments)
	defer func() { r.arguments = r.arguments[:first] }()
	for !r.skip(')') {
		argument, err := r.Next(ctx, types.Int64)
		if err != nil {
			return Constant{}, err
		}
		r.arguments = append(r.arguments, argument.Value)
	}
	function, err := r.function(ctx, callShape{name, len(r.arguments) - first})
	if err != nil {
		return Constant{}, err
	}
	return Evaluate(ctx, function, r.arguments[first:])
}

func (f *Functions) function(ctx *sql.Context, shape callShape) (sql.Expression, error) {
	const maxCalls = 64
	if known, found := f.calls[shape]; found {
		return known, nil
	}
	declared, found := f.Catalog.Function(ctx, "", strings.ToLower(shape.name))
	if !found {
		return nil, sql.ErrFunctionNotFound.New(shape.name)
	}
	arguments := make([]sql.Expression, shape.arguments)
	for i := range arguments {
		arguments[i] = expression.NewGetField(i, types.LongText, "", true)
	}
	function, err := declared.NewInstance(ctx, arguments)
	if f.calls == nil || len(f.calls) == maxCalls {
		f.calls = make(map[callShape]sql.Expression)
	}
	if err == nil {
		shape.name = strings.Clone(shape.name) // which would keep the statement's text
		f.calls[shape] = function
	}
	return function, err
}
