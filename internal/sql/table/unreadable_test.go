package table_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

func TestATableOfAnUnknownTypeCanBeDropped(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(f.Commit(chunk.Addr{}, "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (id INT)"))
	_, contents, err := s.Find(s.Ctx, "t")
	require.NoError(t, err)
	message, err := serial.DecodeSchema(contents.Layout.Bytes)
	require.NoError(t, err)
	message.Columns[0].SQLType = "hologram"
	spoiled := *contents.Layout
	spoiled.Bytes = message.Encode()
	spoiled.Addr = serial.Format{}.Hash(spoiled.Bytes)
	require.NoError(t, s.MakeWritable())
	s.Set("t", table.EmptyContents(&spoiled))
	addr := s.MustFlush()

	f.Store.Cache = table.NewCache(1 << 20)
	s = f.Open(addr)
	require.Contains(t, s.Ask("SELECT * FROM t"), "hologram")
	require.NoError(t, s.DropTable(s.Ctx, "T"))
	require.Equal(t, "u", f.Open(s.MustFlush()).Ask("SHOW TABLES"))
}
