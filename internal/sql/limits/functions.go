package limits

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// LimitFunctions puts limits on those of the engine's functions that can make a value larger or deeper than their
// arguments. It changes a global, once, before any engine is made: stored defaults and checks know no other list.
func LimitFunctions() {
	for i, builtIn := range function.BuiltIns {
		if predict := forecastFor(builtIn.FunctionName()); predict != nil {
			function.BuiltIns[i] = sql.FunctionN{
				Name: builtIn.FunctionName(), Fn: (&limited{builtIn: builtIn, predict: predict}).WithChildren,
			}
		}
	}
}

// forecast says how large a function's result may become, or refuses its arguments. It can leave out any growth by a
// small factor, as the result is measured too.
type forecast func(arguments) (float64, error)

func forecastFor(name string) forecast {
	switch name {
	case "repeat":
		return func(a arguments) (float64, error) { return a.length(0) * a.number(1), nil }
	case "space":
		return func(a arguments) (float64, error) { return a.number(0), nil }
	case "lpad", "rpad":
		return func(a arguments) (float64, error) { return a.number(1), nil }
	case "concat_ws":
		return func(a arguments) (float64, error) { return a.length(0) * float64(len(a.values)-2), nil }
	case "export_set":
		return func(a arguments) (float64, error) { return 64 * (max(a.length(1), a.length(2)) + a.length(3)), nil }
	case "replace":
		return func(a arguments) (float64, error) {
			if a.text(1) == "" || a.length(2) <= a.length(1) {
				return 0, nil
			}
			return float64(strings.Count(a.text(0), a.text(1))) * a.length(2), nil
		}
	case "regexp_replace":
		return arguments.replacements
	case "json_pretty", "json_search":
		return arguments.paths
	case "concat", "make_set", "insert", "hex", "to_base64", "quote", "date_format", "time_format",
		"upper", "ucase", "lower", "lcase", "reverse",
		"json_array", "json_object", "json_quote", "json_set", "json_insert", "json_replace", "json_array_append",
		"json_array_insert", "json_merge", "json_merge_patch", "json_merge_preserve", "json_extract",
		"polygon", "multilinestring", "multipolygon", "geometrycollection", "geomcollection", "st_geomfromgeojson":
		return func(arguments) (float64, error) { return 0, nil }
	}
	switch {
	case strings.HasSuffix(name, "fromwkb"):
		return func(a arguments) (float64, error) {
			if data, ok := a.values[0].([]byte); ok {
				return 0, geometry.CheckWKB(data)
			}
			return 0, nil
		}
	case strings.HasPrefix(name, "st_") && (strings.HasSuffix(name, "fromtext") || strings.HasSuffix(name, "fromtxt")):
		return func(a arguments) (float64, error) { return 0, geometry.CheckWKT(a.text(0)) }
	}
	return nil
}

// arguments reads values as the functions will. One that is missing or unfit counts as empty; the function reports it.
type arguments struct {
	ctx    *sql.Context
	values sql.Row
}

func (a arguments) as(t sql.Type, i int) (value any) {
	if i < len(a.values) {
		value, _, _ = t.Convert(a.ctx, a.values[i])
	}
	return value
}

func (a arguments) text(i int) string {
	if i < len(a.values) {
		if text, ok := a.values[i].(string); ok {
			return text
		}
	}
	data, _ := a.as(types.LongBlob, i).([]byte)
	return string(data)
}

func (a arguments) length(i int) float64 { return float64(len(a.text(i))) }

func (a arguments) number(i int) float64 {
	n, _ := a.as(types.Int64, i).(int64)
	return float64(n)
}

// replacements counts the matches only if one at every place would be too many.
func (a arguments) replacements() (float64, error) {
	each, limit := a.length(2), float64(maxValue(a.ctx))
	groups := float64(strings.Count(a.text(2), "$")) * a.length(0)
	if most := (a.length(0) + 1) * each; most <= limit || a.number(4) > 0 {
		return groups, nil
	}
	var matches int
	for _, flags := range []string{"", "(?i)", "(?m)", "(?s)", "(?ims)"} {
		if pattern, err := regexp.Compile(flags + a.text(1)); err == nil {
			matches = max(matches, len(pattern.FindAllStringIndex(a.text(0), int(limit/each)+1)))
		}
	}
	return float64(matches)*each + groups, nil
}

func (a arguments) paths() (float64, error) {
	m := meter{ctx: a.ctx, limit: maxValue(a.ctx), paths: true}
	if document, ok := a.as(types.JSON, 0).(sql.JSONWrapper); ok {
		if value, err := document.ToInterface(a.ctx); err == nil {
			m.add(value, 0, 0)
		}
	}
	return float64(m.size), m.err
}

// limited is a call of a function. It evaluates the arguments itself, and hands them to the function as a row.
type limited struct {
	sql.Expression
	builtIn sql.Function
	predict forecast
	args    []sql.Expression
}

var _ interface {
	sql.FunctionExpression
	sql.CollationCoercible
	sql.Disposable
} = (*limited)(nil)

func (f *limited) FunctionName() string       { return f.builtIn.FunctionName() }
func (f *limited) Description() string        { return "" }
func (f *limited) Children() []sql.Expression { return f.args }
func (f *limited) Dispose(ctx *sql.Context)   { sql.Dispose(ctx, f.Expression) }

// Operator is what tells two functions apart when the planner looks for an index on an expression.
func (f *limited) Operator() string { return f.FunctionName() }

func (f *limited) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, f.Expression)
}

func (f *limited) WithChildren(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	// With one path it returns a part of its argument, and measuring that would cost more than the call.
	if f.FunctionName() == "json_extract" && len(args) <= 2 {
		return f.builtIn.NewInstance(ctx, args)
	}
	slots := make([]sql.Expression, len(args))
	for i, arg := range args {
		slots[i] = &slot{arg, i}
	}
	call, err := f.builtIn.NewInstance(ctx, slots)
	if err != nil {
		return nil, err
	}
	return &limited{call, f.builtIn, f.predict, slices.Clone(args)}, nil
}

// Eval lets a result be as large as its largest argument, since a stored value may be over the limit.
func (f *limited) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	limit, values := maxValue(ctx), make(sql.Row, len(f.args))
	var total, largest int64
	for i, arg := range f.args {
		if values[i], err = arg.Eval(ctx, row); err != nil {
			return nil, err
		}
		size, err := Admit(ctx, values[i])
		if err != nil {
			return nil, err
		}
		if total, largest = total+size, max(largest, size); total-largest > limit {
			return nil, tooLarge(f.FunctionName(), limit)
		}
	}
	limit = max(limit, largest)
	size, err := f.predict(arguments{ctx, values})
	if err != nil {
		return nil, err
	}
	if size > float64(limit) {
		return nil, tooLarge(f.FunctionName(), limit)
	}
	if err := Claim(ctx, int64(max(size, 0))); err != nil {
		return nil, err
	}
	if size > 1<<10 && f.FunctionName() == "space" { // the engine's takes quadratic time
		return strings.Repeat(" ", int(size)), nil
	}
	result, err := f.Expression.Eval(ctx, values)
	if err != nil {
		return nil, err
	}
	return result, checkResult(ctx, f.FunctionName(), result, limit)
}

// slot is an argument that has been evaluated. It shows the function what it stands for, since some keep their result
// if their arguments are constant.
type slot struct {
	sql.Expression
	index int
}

func (s *slot) Eval(_ *sql.Context, values sql.Row) (any, error) { return values[s.index], nil }
func (s *slot) Children() []sql.Expression                       { return []sql.Expression{s.Expression} }

func (s *slot) IsNonDeterministic() bool {
	e, ok := s.Expression.(sql.NonDeterministicExpression)
	return ok && e.IsNonDeterministic()
}

func (s *slot) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, s.Expression)
}
