package table_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

func TestAFractionThatDoltLeftInANarrowedColumnIsCut(t *testing.T) {
	s := tabletest.New(t).Open(chunk.Addr{})
	stored := time.Date(2024, 12, 31, 23, 59, 59, 7e8, time.UTC)
	codec := layout.Codec{Type: types.Datetime, Encoding: tuple.Datetime}
	value, err := codec.Decode(s.Ctx, nil, binary.LittleEndian.AppendUint64(nil, uint64(stored.UnixMicro())))
	require.NoError(t, err)
	shown, err := scalar.WireValue(s.Ctx, codec.Type, nil, value)
	require.NoError(t, err)
	require.Equal(t, "2024-12-31 23:59:59", shown.ToString())
	text, err := coerce.Text(s.Ctx, value, codec.Type)
	require.NoError(t, err)
	require.Equal(t, shown.ToString(), text)
}

func TestANarrowedTimeIsCopiedAndComputedWithAsItIsShown(t *testing.T) {
	s := tabletest.New(t).Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, at DATETIME(6), other DATETIME, day DATE)",
		"INSERT INTO t (id, at) VALUES (1, '2024-12-31 23:59:59.9997')")
	redefineAsBefore(s, "t", func(d *layout.Definition) { d.SetType(1, types.Datetime) })
	s.Must("CREATE TABLE twin (at DATETIME, fine DATETIME(3), day DATE, n BIGINT)", "INSERT INTO twin SELECT at, at, at, at FROM t",
		"UPDATE t SET other = at")
	const shown = "2024-12-31 23:59:59"
	for query, want := range map[string]string{
		"SELECT * FROM twin":  shown + "," + shown + ".000,2024-12-31,20241231235959",
		"SELECT other FROM t": shown,
		"SELECT CONCAT(at) FROM (SELECT at FROM t UNION SELECT at FROM t) u":           shown,
		"SELECT CONCAT(MAX(at)) FROM (SELECT at FROM t UNION SELECT day FROM t) u":     shown,
		"SELECT CONCAT(MAX(at)) FROM (SELECT at FROM t UNION SELECT fine FROM twin) u": shown + ".000",
		"SELECT CONCAT(MAX(at)) FROM (SELECT at FROM t UNION SELECT NULL) u":           shown,
	} {
		assert.Equal(t, want, s.Ask(query), query)
	}
	for _, same := range []string{
		"at + INTERVAL 0 DAY", "CAST(at AS DATETIME)", "TIMESTAMP(at)", "COALESCE(at, day)", "COALESCE(at, other)", "IFNULL(at, other)",
		"IF(id, at, other)", "CASE WHEN id THEN at END", "GREATEST(at, at)", "MAX(at)", "(SELECT at FROM t)", "NULLIF(at, day)",
	} {
		assert.Equal(t, shown, s.Ask("SELECT CONCAT("+same+") FROM t"), same)
	}
}
