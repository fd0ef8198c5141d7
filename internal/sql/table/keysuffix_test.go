package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// alteredByDolt lists the row's key in each index in the order of the columns, and leaves the trees as they are.
func (f *fixture) alteredByDolt(addr chunk.Addr) chunk.Addr {
	s := f.open(addr)
	table, err := s.table("t").writable(s.ctx)
	require.NoError(f, err)
	message, err := serial.DecodeSchema(table.layout.Bytes)
	require.NoError(f, err)
	for _, index := range message.Indexes {
		slices.Sort(index.KeyColumns[len(index.Columns):])
	}
	changed := *table.layout
	changed.Bytes = message.Encode()
	changed.Addr = serial.Format{}.Hash(changed.Bytes)
	table = table.copy()
	table.layout = &changed
	s.set("t", table)
	defer f.restart()
	return f.unsealed(s.flush())
}

func TestAnIndexEndsWithThePrimaryKeyWhateverItsSchemaLists(t *testing.T) {
	chance := rand.New(rand.NewPCG(3, 4))
	shuffled := func(names ...string) []string {
		chance.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		return names
	}
	for range 20 {
		create := fmt.Sprintf("CREATE TABLE t (x INT, y INT, z VARCHAR(5), n INT, PRIMARY KEY (%s), KEY ix (%s))",
			strings.Join(shuffled("x", "y", "z"), ", "), shuffled("n", "n, x", "n, z")[0])
		f := newFixture(t)
		stored := f.commit(chunk.Addr{}, create, "INSERT INTO t VALUES (1, 2, 'a', 1), (2, 1, 'a', 2), (5, 6, 'b', 3)")
		altered, plain := f.open(f.alteredByDolt(stored)), f.open(stored)
		for _, statement := range []string{
			"SELECT * FROM t WHERE n = 1", "INSERT INTO t VALUES (7, 8, 'c', 3)", "SELECT x, y FROM t WHERE n = 3 ORDER BY x",
			"DELETE FROM t WHERE n = 1", "SELECT * FROM t ORDER BY x",
		} {
			require.Equal(t, plain.ask(statement), altered.ask(statement), "%s: %s", create, statement)
		}
		require.Equal(t, plain.table("t").layout.ID, altered.table("t").layout.ID, create)
	}
}

func TestEntriesWithSwappedKeysAreRefused(t *testing.T) {
	const search = "SELECT x, y FROM t WHERE n = 1"
	f := newFixture(t)
	empty := f.commit(chunk.Addr{}, "CREATE TABLE t (x INT, y INT, n INT, PRIMARY KEY (y, x), KEY ix (n))")
	swapped := f.withIndexOf(f.commit(empty, "INSERT INTO t VALUES (7, 8, 1)"), f.commit(empty, "INSERT INTO t VALUES (8, 7, 1)"), "ix")
	for _, damaged := range []chunk.Addr{swapped, f.alteredByDolt(swapped)} {
		require.Regexp(t, disagrees, f.open(damaged).ask(search))
		require.Regexp(t, disagrees, f.open(damaged).ask("DELETE FROM t WHERE n = 1"))
		mended := f.commit(damaged, "ALTER TABLE t DROP INDEX ix", "ALTER TABLE t ADD KEY ix (n)")
		f.restart()
		require.Equal(t, f.open(mended).ask("SELECT 7, 8"), f.open(mended).ask(search))
	}
}
