package functions

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// A function of the engine's is used only if its answers have been compared with MySQL's. Any other is refused when it
// is evaluated, and not before, so that a table whose definition names one still opens.
func Unchecked() hook.Correction {
	return hook.Correction{Name: "unchecked", WrapFunction: refuseUnchecked}
}

// checkedFunctions are the engine's own that answer as MySQL's do.
var checkedFunctions = strings.Fields(`
	any_value bin_to_uuid bit_and bit_or bit_xor char charset coercibility collation compress connection_id
	current_timestamp current_user database dense_rank extract first_value found_rows get_format group_concat
	inet6_ntoa is_ipv4_compat is_ipv4_mapped is_ipv6 is_uuid isnull json_arrayagg json_objectagg json_table
	last_insert_id last_value localtime localtimestamp now percent_rank pi random_bytes rank row_count
	row_number schema sleep timestampdiff user uuid uuid_short uuid_to_bin values
	string_to_vector to_vector
`)

// extensions are functions that MySQL lacks. The engine's suite or Dolt's recorded answers check them.
var extensions = strings.Fields(`
	datetime first last distance vec_distance vec_distance_cosine vec_distance_euclidean vec_distance_l2_squared
	vec_fromtext vec_totext
`)

func refuseUnchecked(f sql.Function) sql.Function {
	name := f.FunctionName()
	if slices.Contains(checkedFunctions, name) || slices.Contains(extensions, name) || hook.DefinesFunction(name) {
		return f
	}
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
		call, err := f.NewInstance(ctx, args)
		return refusedCall{call, name}, err
	}}
}

type refusedCall struct {
	sql.Expression
	name string
}

func (c refusedCall) Eval(*sql.Context, sql.Row) (any, error) {
	return nil, hook.Unsupported("the function %s is not supported", strings.ToUpper(c.name))
}

func (c refusedCall) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	c.Expression, err = c.Expression.WithChildren(ctx, children...)
	return c, err
}
