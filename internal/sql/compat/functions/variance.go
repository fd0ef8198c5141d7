package functions

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine gives a variance or a deviation the type of its argument, and so rounds that of integers.
func Variance() hook.Correction {
	return hook.Correction{Name: "variance", Functions: slices.Concat(
		overDoubles("std stddev stddev_pop", aggregation.NewStdDevPop),
		overDoubles("stddev_samp", aggregation.NewStdDevSamp),
		overDoubles("variance var_pop", aggregation.NewVarPop),
		overDoubles("var_samp", aggregation.NewVarSamp),
	)}
}

func overDoubles[T sql.Aggregation](names string, build func(sql.Expression) T) (functions []sql.Function) {
	for name := range strings.FieldsSeq(names) {
		functions = append(functions,
			sql.Function1{Name: name, Fn: func(_ *sql.Context, e sql.Expression) sql.Expression {
				return build(scalar.CastTo(e, types.Float64))
			}})
	}
	return functions
}
