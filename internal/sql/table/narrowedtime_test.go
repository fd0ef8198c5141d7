package table

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

func TestAFractionThatDoltLeftInANarrowedColumnIsCut(t *testing.T) {
	s := newFixture(t).open(chunk.Addr{})
	stored := time.Date(2024, 12, 31, 23, 59, 59, 7e8, time.UTC)
	codec := layout.Codec{Type: types.Datetime, Encoding: tuple.Datetime}
	value, err := codec.Decode(s.ctx, nil, binary.LittleEndian.AppendUint64(nil, uint64(stored.UnixMicro())))
	require.NoError(t, err)
	shown, err := scalar.WireValue(s.ctx, codec.Type, nil, value)
	require.NoError(t, err)
	require.Equal(t, "2024-12-31 23:59:59", shown.ToString())
	text, err := coerce.Text(s.ctx, value, codec.Type)
	require.NoError(t, err)
	require.Equal(t, shown.ToString(), text)

	copied, err := scalar.Destination{Type: codec.Type}.Fit(s.ctx, value, codec.Type)
	require.NoError(t, err)
	knownbug.Open(t, "dolt-narrowed-time-shows-next-day", "2025-01-01 00:00:00", func(t require.TestingT) {
		require.Equal(t, text, copied.(time.Time).Format(time.DateTime))
	})
}
