package table_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// tablesWithTwins are definitions in which ref is a unique key.
var tablesWithTwins = []string{
	"id INT PRIMARY KEY, $ref UNIQUE, lanes INT",
	"id INT, $ref PRIMARY KEY, lanes INT",
	"id INT PRIMARY KEY, $ref UNIQUE, lanes INT, width INT AS (lanes * 3) VIRTUAL",
	"id INT, $ref PRIMARY KEY, lanes INT, width INT AS (lanes * 3) VIRTUAL",
	"id INT, $ref NOT NULL UNIQUE, lanes INT",
}

// withTwins makes a table as Dolt may: its unique key pads, and has both 'a' and 'a '.
func withTwins(f *tabletest.Fixture, columns string) chunk.Addr {
	s := f.Open(chunk.Addr{})
	s.Must("CREATE TABLE t ("+strings.Replace(columns, "$ref", "ref VARCHAR(9) COLLATE utf8mb4_0900_bin", 1)+
		") COLLATE utf8mb4_general_ci", "INSERT INTO t (id, ref, lanes) VALUES (1, 'a', 1), (2, 'a ', 1), (3, 'c', 1)")
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(f, err)
	definition, padded := table.Layout.Definition(), table.Copy()
	definition.Columns[1].SQLType = "varchar(9) COLLATE utf8mb4_bin"
	padded.Layout, err = definition.Build()
	require.NoError(f, err)
	require.True(f, edits.MayHaveTwins(padded.Index(len(padded.Maps)-1)))
	s.Set("t", padded)
	return s.MustFlush()
}

func TestAWriteToARowLeavesItsTwinAndThatOnesChildren(t *testing.T) {
	f := tabletest.New(t)
	base := f.Commit(withTwins(f, tablesWithTwins[0]),
		"CREATE TABLE child (id INT PRIMARY KEY, ref VARCHAR(9) COLLATE utf8mb4_bin, "+
			"FOREIGN KEY (ref) REFERENCES t (ref) ON DELETE CASCADE ON UPDATE CASCADE)",
		"INSERT INTO child VALUES (1, 'a'), (2, 'a '), (3, 'c ')")
	for write, children := range map[string]string{
		"DELETE FROM t WHERE id = 1":            "2,a ; 3,c ",
		"DELETE FROM t WHERE id > 1":            "1,a",
		"DELETE FROM t WHERE id < 3":            "3,c ",
		"UPDATE t SET ref = 'b' WHERE id = 1":   "1,b; 2,a ; 3,c ",
		"UPDATE t SET ref = 'b' WHERE id = 2":   "1,a; 2,b; 3,c ",
		"REPLACE INTO t VALUES (3, 'other', 1)": "1,a; 2,a ",
	} {
		s := f.Open(base)
		s.HidesForeignKeys = true
		s.Must(write)
		require.Equal(t, children, s.Ask("SELECT * FROM child ORDER BY id"), write)
	}
	s := f.Open(base)
	s.HidesForeignKeys = true
	require.Contains(t, s.Ask("REPLACE INTO t VALUES (1, 'a', 7)"), "would remove two rows")
}

func TestAMergeChangesARowWhoseKeyHasATwin(t *testing.T) {
	for _, columns := range tablesWithTwins {
		f := tabletest.New(t)
		base := withTwins(f, columns)
		ours := f.Commit(base, "UPDATE t SET lanes = 3 WHERE id <> 2")
		theirs := f.Commit(base, "UPDATE t SET lanes = 2 WHERE id = 2")
		merged, err := merge.RowChanges(nil).Merge(f.Open(base).Ctx, f.Store, merge.MergeBranches, base, ours, theirs)
		require.NoError(t, err, columns)
		require.Equal(t, "3; 2; 3", f.Open(merged).Ask("SELECT lanes FROM t ORDER BY id"), columns)
	}
}

func TestATableWithTwinsIsRewritten(t *testing.T) {
	for _, columns := range tablesWithTwins {
		f := tabletest.New(t)
		s := f.Open(withTwins(f, columns))
		s.Must("ALTER TABLE t MODIFY lanes VARCHAR(9)")
		s.Must("ALTER TABLE t ADD n INT DEFAULT 7 FIRST")
		require.Equal(t, "7,1; 7,2", s.Ask("SELECT n, id FROM t WHERE ref = 'a' ORDER BY id"), columns)
		require.Contains(t, s.Ask("INSERT INTO t (id, ref) VALUES (4, 'a  ')"), "duplicate", columns)
		require.Contains(t, s.Ask("ALTER TABLE t ADD UNIQUE (ref, n)"), "duplicate", columns)
		require.Contains(t, s.Ask("ALTER TABLE t MODIFY ref VARCHAR(9) COLLATE utf8mb4_unicode_ci"), "duplicate", columns)
	}
}
