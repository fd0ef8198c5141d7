package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// withTwins makes a table as Dolt may: its unique key pads, and has both 'a' and 'a '.
func withTwins(f *fixture) chunk.Addr {
	s := f.open(chunk.Addr{})
	s.must("CREATE TABLE t (id INT PRIMARY KEY, ref VARCHAR(9) COLLATE utf8mb4_0900_bin UNIQUE, lanes INT) "+
		"COLLATE utf8mb4_general_ci", "INSERT INTO t VALUES (1, 'a', 1), (2, 'a ', 1), (3, 'c', 1)")
	table, err := s.table("t").writable(s.ctx)
	require.NoError(f, err)
	definition, padded := table.layout.Definition(), table.copy()
	definition.Columns[1].SQLType = "varchar(9) COLLATE utf8mb4_bin"
	padded.layout, err = definition.Build()
	require.NoError(f, err)
	require.True(f, edits.MayHaveTwins(padded.layout.Indexes[0]))
	s.set("t", padded)
	return s.flush()
}

func TestAMergeChangesARowWhoseKeyHasATwin(t *testing.T) {
	f := newFixture(t)
	base := withTwins(f)
	ours := f.commit(base, "UPDATE t SET lanes = 3 WHERE id <> 2")
	theirs := f.commit(base, "UPDATE t SET lanes = 2 WHERE id = 2")
	merged, err := RowChanges(nil).Merge(f.open(base).ctx, f.store, MergeBranches, base, ours, theirs)
	require.NoError(t, err)
	require.Equal(t, "3; 2; 3", f.open(merged).ask("SELECT lanes FROM t ORDER BY id"))
}

func TestATableWithTwinsIsRewritten(t *testing.T) {
	f := newFixture(t)
	answer := f.open(withTwins(f)).ask("ALTER TABLE t MODIFY lanes VARCHAR(9)")
	knownbug.Open(t, "q48-merge-of-padded-twins", func(t require.TestingT) { require.NotContains(t, answer, "duplicate") })
}
