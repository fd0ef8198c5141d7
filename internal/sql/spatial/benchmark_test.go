package spatial

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	engine "github.com/dolthub/go-mysql-server/sql/expression/function/spatial"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"
)

// BenchmarkOneRow times what a load and a search by box do for each row, beside the engine's planar functions.
func BenchmarkOneRow(b *testing.B) {
	ctx := sql.NewEmptyContext()
	must := func(e sql.Expression, err error) sql.Expression {
		require.NoError(b, err)
		return e
	}
	ours := func(name string, family map[string]function, args ...sql.Expression) sql.Expression {
		return must((&call{name: name, function: new(family[name])}).WithChildren(ctx, args...))
	}
	column, srid := expression.NewGetField(0, types.LongText, "g", false), expression.NewLiteral(4326, types.Int32)
	parse := ours("st_geomfromtext", textAndBinary(), column, srid)
	shape := func(text string) any {
		g, err := parse.Eval(ctx, sql.Row{text})
		require.NoError(b, err)
		return g
	}
	box := expression.NewLiteral(shape("POLYGON((40 10,41 10,41 11,40 11,40 10))"), anyGeometry)
	for kind, text := range map[string]string{
		"point":   "POINT(40.123456 10.654321)",
		"polygon": "POLYGON((40.123456 10.654321,40.126 10.6545,40.1265 10.657,40.1235 10.6572,40.123456 10.654321))",
	} {
		run := func(name string, e sql.Expression, argument any) {
			b.Run(kind+"/"+name, func(b *testing.B) {
				for row := (sql.Row{argument}); b.Loop(); {
					if result, err := e.Eval(ctx, row); result == false || err != nil {
						b.Fatal(result, err)
					}
				}
			})
		}
		run("parse", parse, text)
		run("parse by the engine", must(engine.NewGeomFromText(ctx, column, srid)), text)
		run("intersects", ours("st_intersects", relations(), column, box), shape(text))
		run("intersects by the engine", engine.NewIntersects(ctx, column, box), shape(text))
	}
}
