package layout

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
)

func TestOnlyKeysThatDoltComputesAlikeAreSearched(t *testing.T) {
	for expression, want := range map[string]bool{
		"(lower(`name`))": true, "(concat(`name`,'-'))": true, "(json_unquote(json_extract(`j`, '$.a.b')))": true,
		"(rpad(`name`,4,'x'))": false, "(lower(rpad(`name`,4,'x')))": false, "(concat(`name`,1.0))": false,
		"(json_unquote(json_extract(`j`, '$[0]')))": false, "(`j`)": false,
	} {
		d := &Definition{
			PrimaryKey: []uint64{0}, Indexes: []IndexDefinition{{Index: serial.Index{Name: "v"}, Tags: []uint64{2}}},
		}
		short := types.MustCreateStringWithDefaults(sqltypes.VarChar, 9)
		for tag, column := range []*sql.Column{
			{Name: "name", Type: short}, {Name: "j", Type: types.JSON},
			{Name: "v", Type: short, Virtual: true, Generated: unresolved(expression)},
		} {
			stored, err := NewColumn(t.Context(), column, uint64(tag))
			require.NoError(t, err)
			d.Columns = append(d.Columns, stored)
		}
		l, err := d.Build()
		require.NoError(t, err)
		assert.Equal(t, want, l.Indexes[0].Searchable, expression)
	}
}
