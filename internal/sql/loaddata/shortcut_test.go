package loaddata

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/fit"
)

func FuzzShortcutsAgreeWithConvert(f *testing.F) {
	for _, text := range []string{"", "007", "+1", "-0", "2147483648", "-9223372036854775808", "é ", "abcd", "\xff"} {
		f.Add(text)
		f.Add(text + ".5")
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, typ := range []sql.Type{
			types.Int32, types.Int64, types.MustCreateStringWithDefaults(sqltypes.VarChar, 3),
			types.Int8, types.Uint8, types.Int16, types.Uint16, types.Uint32, types.Uint64, types.Float64,
			types.TinyText, types.TinyBlob, types.MustCreateBinary(sqltypes.VarBinary, 3),
			types.MustCreateStringWithDefaults(sqltypes.Char, 3),
		} {
			if got := fit.ShortcutFor(typ)(text); got != nil {
				want, err := convert(sql.NewContext(t.Context()), &sql.Column{Type: typ}, text, types.LongText)
				require.NoError(t, err)
				require.Equal(t, want, got)
			}
		}
	})
}
