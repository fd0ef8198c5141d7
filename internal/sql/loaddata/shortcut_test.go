package loaddata

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"
)

func FuzzShortcutsAgreeWithConvert(f *testing.F) {
	for _, text := range []string{"", "007", "+1", "-0", "2147483648", "-9223372036854775808", "é ", "abcd", "\xff"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, typ := range []sql.Type{
			types.Int32, types.Int64, types.MustCreateStringWithDefaults(sqltypes.VarChar, 3),
		} {
			if got := shortcutFor(typ)(text); got != nil {
				want, err := convert(sql.NewContext(t.Context()), &sql.Column{Type: typ}, text, types.LongText)
				require.NoError(t, err)
				require.Equal(t, want, got)
			}
		}
	})
}
