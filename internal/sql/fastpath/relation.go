package fastpath

import (
	"slices"
	"strconv"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/spatial"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

var spatialFunctions = sync.OnceValue(func() map[string]sql.Function {
	functions := make(map[string]sql.Function)
	for _, f := range spatial.Functions() {
		functions[f.FunctionName()] = f
	}
	return functions
})

// argumentKind is what a constructor takes in one place. Another kind would be converted, perhaps with a warning.
type argumentKind uint8

const (
	textArgument argumentKind = iota
	integerArgument
	floatArgument
	shapeArgument
)

// constructors are the functions that may make the shape to search for.
var constructors = map[string][]argumentKind{
	"st_geomfromtext":     {textArgument, integerArgument, textArgument},
	"st_geometryfromtext": {textArgument, integerArgument, textArgument},
	"st_polygonfromtext":  {textArgument, integerArgument, textArgument},
	"st_makeenvelope":     {shapeArgument, shapeArgument},
	"st_srid":             {shapeArgument, integerArgument},
	"point":               {floatArgument, floatArgument},
}

// argument is a literal, or a call of a constructor.
type argument struct {
	kind     argumentKind
	slot     slot
	function sql.Function
	args     []argument
}

// relation is a spatial function of a column and a shape, such as MBRContains.
type relation struct {
	function sql.Function
	shape    argument
	// columnAt says which of the two arguments the column is.
	columnAt int
}

func readRelation(call *sqlparser.FuncExpr) (condition, bool) {
	function, args := spatialFunctions()[call.Name.Lowered()], argumentsOf(call)
	if function == nil || len(args) != 2 {
		return condition{}, false
	}
	for i, arg := range args {
		if column, isColumn := columnOf(arg); isColumn {
			shape, ok := readArgument(args[1-i], shapeArgument)
			return condition{column: column, relation: &relation{function, shape, i}, on: inWhere}, ok
		}
	}
	return condition{}, false
}

func readArgument(expr sqlparser.Expr, kind argumentKind) (argument, bool) {
	a := argument{kind: kind, slot: slotOf(expr)}
	call, isCall := expr.(*sqlparser.FuncExpr)
	if kind != shapeArgument || !isCall {
		return a, kind != shapeArgument && a.slot != noSlot
	}
	kinds, args := constructors[call.Name.Lowered()], argumentsOf(call)
	if a.function = spatialFunctions()[call.Name.Lowered()]; a.function == nil || len(args) == 0 ||
		len(args) > len(kinds) {
		return a, false
	}
	for i, expr := range args {
		arg, ok := readArgument(expr, kinds[i])
		if !ok {
			return a, false
		}
		a.args = append(a.args, arg)
	}
	return a, true
}

// evaluate returns nil for whatever the engine might refuse, or warn of.
func (a *argument) evaluate(ctx *sql.Context, literals []literal) sql.Expression {
	if a.kind != shapeArgument {
		return a.kind.take(&literals[a.slot])
	}
	args := make([]sql.Expression, len(a.args))
	for i := range args {
		args[i] = a.args[i].evaluate(ctx, literals)
	}
	if slices.Contains(args, nil) {
		return nil
	}
	call, err := a.function.NewInstance(ctx, args)
	if err != nil {
		return nil
	}
	value, err := call.Eval(ctx, nil)
	if _, isShape := value.(types.GeometryValue); !isShape || err != nil {
		return nil
	}
	return expression.NewLiteral(value, call.Type(ctx))
}

func (k argumentKind) take(l *literal) sql.Expression {
	switch k {
	case textArgument:
		if !l.number && len(l.text) <= maxShape {
			return expression.NewLiteral(l.text, types.LongText)
		}
	case integerArgument:
		if n, err := strconv.ParseInt(l.text, 10, 32); l.number && err == nil {
			return expression.NewLiteral(n, types.Int64)
		}
	default:
		if x, ok := l.float(); ok {
			return expression.NewLiteral(x, types.Float64)
		}
	}
	return nil
}

// call gives the engine's own function, with the column as the only field of a row, or nil.
func (r *relation) call(ctx *sql.Context, column layout.Codec, literals []literal) sql.Expression {
	shape := r.shape.evaluate(ctx, literals)
	if shape == nil {
		return nil
	}
	args := []sql.Expression{shape, shape}
	args[r.columnAt] = expression.NewGetField(0, column.Type, "", true)
	call, err := r.function.NewInstance(ctx, args)
	if err != nil {
		return nil
	}
	return call
}

// spatialSearch is a relation with its shape known. The call decides about each row.
type spatialSearch struct {
	area geometry.Area
	call sql.Expression
	// holdsInside spares it the rows that are known to lie inside the area.
	holdsInside bool
}

// begin declines a relation that can hold between shapes that are far apart, since no index can serve that.
func (r *relation) begin(ctx *sql.Context, column layout.Codec, literals []literal) (*spatialSearch, error) {
	call := r.call(ctx, column, literals)
	if call == nil {
		return nil, ErrDeclined
	}
	area := spatial.FixedArea(ctx, func(*expression.GetField) bool { return true }, call)
	if area.Everywhere {
		return nil, ErrDeclined
	}
	return &spatialSearch{area: area, call: call, holdsInside: spatial.HoldsInside(ctx, call, 1-r.columnAt)}, nil
}

// evaluate calls a function of one stored shape.
func (r *run) evaluate(call sql.Expression, c column, field []byte) (_ any, err error) {
	if err := turns.Step(r.ctx); err != nil {
		return nil, err
	}
	if stored := r.storedShape(c, field); spatial.TakesShapes(call) && r.plain.Read(stored) {
		r.argument[0] = r.plain.Shape()
	} else if r.argument[0], err = r.inputs[c.source].reader.Decode(r.ctx, c.position, field); err != nil {
		return nil, err
	} else if err := turns.Step(r.ctx); err != nil { // the time that a large shape took to read brings the lookup under oversight
		return nil, err
	}
	return call.Eval(r.ctx, r.argument[:])
}

// storedShape returns nil unless the bytes are in the row.
func (r *run) storedShape(c column, field []byte) []byte {
	encoding := r.inputs[c.source].reader.Layout().Columns[c.position].Codec.Encoding
	if field == nil {
		return nil
	} else if content, blob, err := tuple.Content(encoding, field); err == nil && blob.IsZero() {
		return content
	}
	return nil
}
