package write

import (
	"sync/atomic"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The last part of a round is finished only after all of the round were prepared, and before any of the next.
func TestTheRowsThatAreSketchedAheadAreBoundedByTheirBytes(t *testing.T) {
	const rows = 8192
	for width, wantedInRound := range map[int64]int{200: 4096, 60_000: 528} {
		ctx := sql.NewContext(t.Context())
		d := layout.Definition{PrimaryKey: []uint64{0}, Collation: sql.Collation_Default}
		for tag, typ := range []sql.Type{types.Int64, types.MustCreateBinary(sqltypes.VarBinary, width), types.LongText} {
			column, err := layout.NewColumn(ctx, &sql.Column{Name: string(rune('a' + tag)), Type: typ}, uint64(tag))
			require.NoError(t, err)
			d.Columns = append(d.Columns, column)
		}
		l, err := d.Build()
		require.NoError(t, err)
		g := &sketching{ctx: ctx, layout: l}
		for range mostPartsAhead {
			g.idle = append(g.idle, &sketcher{sketching: g, ctx: ctx})
		}
		var prepared atomic.Int64
		finished := 0
		require.NoError(t, g.each(rows, func(_ *sketcher, first, end int, _ *sketchedPart) { prepared.Add(int64(end - first)) },
			func(first, end int, _ *sketchedPart) error {
				require.Equal(t, finished, first)
				require.LessOrEqual(t, int(prepared.Load()), (first/wantedInRound+1)*wantedInRound)
				finished = end
				return nil
			}))
		require.Equal(t, rows, finished)
		require.Equal(t, wantedInRound, partsAhead(l)*literals.PartSize)
	}
}
