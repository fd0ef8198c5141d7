package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestATableOfAnUnknownTypeCanBeDropped(t *testing.T) {
	f := newFixture(t)
	s := f.open(f.commit(chunk.Addr{}, "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (id INT)"))
	_, table, err := s.find(s.ctx, "t")
	require.NoError(t, err)
	message, err := serial.DecodeSchema(table.layout.Bytes)
	require.NoError(t, err)
	message.Columns[0].SQLType = "hologram"
	spoiled := *table.layout
	spoiled.Bytes = message.Encode()
	spoiled.Addr = serial.Format{}.Hash(spoiled.Bytes)
	require.NoError(t, s.makeWritable())
	s.set("t", emptyContents(&spoiled))
	addr := s.flush()

	f.store.Cache = NewCache(1 << 20)
	s = f.open(addr)
	require.Contains(t, s.ask("SELECT * FROM t"), "hologram")
	require.NoError(t, s.DropTable(s.ctx, "T"))
	require.Equal(t, "u", f.open(s.flush()).ask("SHOW TABLES"))
}
