package table_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// alteredByDolt lists the row's key in each index in the order of the columns, and leaves the trees as they are.
func alteredByDolt(f *tabletest.Fixture, addr chunk.Addr) chunk.Addr {
	s := f.Open(addr)
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(f, err)
	message, err := serial.DecodeSchema(table.Layout.Bytes)
	require.NoError(f, err)
	for _, index := range message.Indexes {
		slices.Sort(index.KeyColumns[len(index.Columns):])
	}
	changed := *table.Layout
	changed.Bytes = message.Encode()
	changed.Addr = serial.Format{}.Hash(changed.Bytes)
	table = table.Copy()
	table.Layout = &changed
	s.Set("t", table)
	defer restart(f)
	return unsealed(f, s.MustFlush())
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
		f := tabletest.New(t)
		stored := f.Commit(chunk.Addr{}, create, "INSERT INTO t VALUES (1, 2, 'a', 1), (2, 1, 'a', 2), (5, 6, 'b', 3)")
		altered, plain := f.Open(alteredByDolt(f, stored)), f.Open(stored)
		for _, statement := range []string{
			"SELECT * FROM t WHERE n = 1", "INSERT INTO t VALUES (7, 8, 'c', 3)", "SELECT x, y FROM t WHERE n = 3 ORDER BY x",
			"DELETE FROM t WHERE n = 1", "SELECT * FROM t ORDER BY x",
		} {
			require.Equal(t, plain.Ask(statement), altered.Ask(statement), "%s: %s", create, statement)
		}
		require.Equal(t, plain.MustTable("t").CurrentLayout().ID, altered.MustTable("t").CurrentLayout().ID, create)
	}
}

func TestEntriesWithSwappedKeysAreRefused(t *testing.T) {
	const search = "SELECT x, y FROM t WHERE n = 1"
	f := tabletest.New(t)
	empty := f.Commit(chunk.Addr{}, "CREATE TABLE t (x INT, y INT, n INT, PRIMARY KEY (y, x), KEY ix (n))")
	swapped := withIndexOf(f, f.Commit(empty, "INSERT INTO t VALUES (7, 8, 1)"), f.Commit(empty, "INSERT INTO t VALUES (8, 7, 1)"), "ix")
	for _, damaged := range []chunk.Addr{swapped, alteredByDolt(f, swapped)} {
		require.Regexp(t, disagrees, f.Open(damaged).Ask(search))
		require.Regexp(t, disagrees, f.Open(damaged).Ask("DELETE FROM t WHERE n = 1"))
		mended := f.Commit(damaged, "ALTER TABLE t DROP INDEX ix", "ALTER TABLE t ADD KEY ix (n)")
		restart(f)
		require.Equal(t, f.Open(mended).Ask("SELECT 7, 8"), f.Open(mended).Ask(search))
	}
}
