package scalar

import (
	"math"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

func TestWhatFitsPlainlyFitsSoByAllRules(t *testing.T) {
	ctx, plain := sql.NewEmptyContext(), 0
	all := []sql.Type{
		types.Int8, types.Int24, types.Int32, types.Uint32, types.Int64, types.Uint64, types.Year, types.Float64, types.JSON,
		types.TinyText, types.LongText, types.LongBlob, types.MustCreateBitType(8),
		types.MustCreateEnumType([]string{"a"}, sql.Collation_Default),
		types.MustCreateString(sqltypes.VarChar, 3, sql.Collation_utf8mb4_general_ci),
		types.MustCreateString(sqltypes.VarChar, 3, sql.Collation_latin1_bin),
		types.MustCreateString(sqltypes.Char, 3, sql.Collation_Default),
	}
	for _, value := range []any{
		int32(-1), int64(0), int64(math.MaxInt32), int64(math.MaxInt32 + 1), int64(math.MinInt32 - 1), int64(math.MinInt64),
		"", "a ", "abc ", "é", "\xff", "\x00", "12", strings.Repeat("x", 256), jsondoc.NewStored([]byte("[1]")),
	} {
		for _, to := range all {
			for _, from := range all {
				d := Destination{Type: to}
				if got := d.fitPlainly(value, from); got != nil {
					want, err := d.fitByRules(ctx, value, from)
					require.NoError(t, err)
					require.Equal(t, want, got, "from %s to %s", from, to)
					plain++
				}
			}
		}
	}
	require.Greater(t, plain, 100)
	require.Zero(t, ctx.WarningCount())
}
