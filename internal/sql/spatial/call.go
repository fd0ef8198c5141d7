// Package spatial is MySQL's spatial functions, for go-mysql-server.
//
// Values are the engine's own, with MySQL's meaning. In a geographic system their X is the longitude, although text, WKB,
// ST_X and ST_Y mostly put the latitude first.
package spatial

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// value is a geometry as the engine holds it.
type value = types.GeometryValue

// function describes one SQL function. Its result is NULL if any argument is.
type function struct {
	// least and most bound the number of arguments.
	least, most int
	result      sql.Type
	// withLast, if not nil, is the type of the result when the last optional argument is given.
	withLast sql.Type
	// needsContact marks a relation that holds only between shapes whose boxes meet, so that an index can serve it.
	needsContact bool
	// takesShapes marks a function that needs only the shapes of its geometries, and not their values.
	takesShapes bool
	// ruler is nil except for a distance, which an index can serve too.
	ruler ruler
	// evaluate reports failure through arguments.fail.
	evaluate func(a *arguments) any
}

// Functions returns every spatial function.
func Functions() []sql.Function {
	var all []sql.Function
	for _, family := range []map[string]function{
		constructors(), textAndBinary(), geoJSON(), geohashes(), accessors(), coordinates(), relations(), measures(),
	} {
		for _, name := range slices.Sorted(maps.Keys(family)) {
			all = append(all, sql.FunctionN{
				Name: name, Fn: (&call{name: name, function: new(family[name])}).WithChildren,
			})
		}
	}
	return all
}

// call is a function with its arguments.
type call struct {
	*function
	name string
	args []sql.Expression
	// prepared keeps the shapes of the first two arguments if they are literals, as they are tested against many rows.
	prepared [2]atomic.Pointer[geometry.Shape]
}

var _ interface {
	sql.FunctionExpression
	sql.CollationCoercible
} = (*call)(nil)

func (c *call) FunctionName() string         { return c.name }
func (c *call) Description() string          { return "" }
func (c *call) Children() []sql.Expression   { return c.args }
func (c *call) Resolved() bool               { return expression.ExpressionsResolved(c.args...) }
func (c *call) IsNullable(*sql.Context) bool { return true }

// Operator keeps the engine from taking an index on one function for an index on another.
func (c *call) Operator() string { return c.name }

func (c *call) Type(*sql.Context) sql.Type {
	if c.withLast != nil && len(c.args) == c.most {
		return c.withLast
	}
	return c.result
}

func (c *call) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	if types.IsTextOnly(c.Type(ctx)) {
		return ctx.GetCollation(), 4
	}
	return sql.Collation_binary, 5
}

// String is also how a default, a check or a generated column is stored.
func (c *call) String() string {
	args := make([]string, len(c.args))
	for i, arg := range c.args {
		args[i] = arg.String()
	}
	return fmt.Sprintf("%s(%s)", c.name, strings.Join(args, ","))
}

func (c *call) WithChildren(_ *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	if len(args) < c.least || len(args) > c.most {
		return nil, newError(erParameterCount, "%s was called with the wrong number of arguments", c.name)
	}
	return &call{function: c.function, name: c.name, args: slices.Clone(args)}, nil
}

func (c *call) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	a := newArguments(ctx, c)
	defer argumentPool.Put(a)
	for _, arg := range c.args {
		v, err := evaluate(ctx, arg, row)
		if v == nil || err != nil {
			return nil, err
		}
		a.values = append(a.values, v)
	}
	result := c.evaluate(a)
	switch {
	case a.err == nil:
		return result, nil
	case errors.Is(a.err, geometry.ErrInvalid):
		return nil, newError(erInvalidData, "%s cannot use this geometry: %v", c.name, a.err)
	case errors.Is(a.err, geometry.ErrBothPoles), errors.Is(a.err, geometry.ErrTooComplex):
		return nil, newError(erNotSupported, "%s is not supported here: %v", c.name, a.err)
	}
	return nil, a.err
}

func evaluate(ctx *sql.Context, arg sql.Expression, row sql.Row) (any, error) {
	v, err := arg.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return sql.UnwrapAny(ctx, v)
}

// IsCall picks the calls of spatial functions.
func IsCall(e sql.Expression) bool {
	_, ok := e.(*call)
	return ok
}
