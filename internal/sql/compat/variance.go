package compat

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// The engine gives a variance or a deviation the type of its argument, and so rounds that of integers.
func init() {
	register(Correction{Name: "variance", Functions: slices.Concat(
		overDoubles("std stddev stddev_pop", aggregation.NewStdDevPop),
		overDoubles("stddev_samp", aggregation.NewStdDevSamp),
		overDoubles("variance var_pop", aggregation.NewVarPop),
		overDoubles("var_samp", aggregation.NewVarSamp),
	)})
}

func overDoubles[T sql.Aggregation](names string, build func(sql.Expression) T) (functions []sql.Function) {
	for name := range strings.FieldsSeq(names) {
		functions = append(functions,
			sql.Function1{Name: name, Fn: func(_ *sql.Context, e sql.Expression) sql.Expression {
				return build(castTo(e, types.Float64))
			}})
	}
	return functions
}
