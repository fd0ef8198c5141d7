package table

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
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
func withTwins(f *fixture, columns string) chunk.Addr {
	s := f.open(chunk.Addr{})
	s.must("CREATE TABLE t ("+strings.Replace(columns, "$ref", "ref VARCHAR(9) COLLATE utf8mb4_0900_bin", 1)+
		") COLLATE utf8mb4_general_ci", "INSERT INTO t (id, ref, lanes) VALUES (1, 'a', 1), (2, 'a ', 1), (3, 'c', 1)")
	table, err := s.table("t").writable(s.ctx)
	require.NoError(f, err)
	definition, padded := table.layout.Definition(), table.copy()
	definition.Columns[1].SQLType = "varchar(9) COLLATE utf8mb4_bin"
	padded.layout, err = definition.Build()
	require.NoError(f, err)
	require.True(f, edits.MayHaveTwins(padded.index(len(padded.maps)-1)))
	s.set("t", padded)
	return s.flush()
}

func TestAWriteToARowLeavesItsTwinAndThatOnesChildren(t *testing.T) {
	f := newFixture(t)
	base := f.commit(withTwins(f, tablesWithTwins[0]),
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
		s := f.open(base)
		s.hidesForeignKeys = true
		s.must(write)
		require.Equal(t, children, s.ask("SELECT * FROM child ORDER BY id"), write)
	}
	s := f.open(base)
	s.hidesForeignKeys = true
	require.Contains(t, s.ask("REPLACE INTO t VALUES (1, 'a', 7)"), "would remove two rows")
}

func TestAMergeChangesARowWhoseKeyHasATwin(t *testing.T) {
	for _, columns := range tablesWithTwins {
		f := newFixture(t)
		base := withTwins(f, columns)
		ours := f.commit(base, "UPDATE t SET lanes = 3 WHERE id <> 2")
		theirs := f.commit(base, "UPDATE t SET lanes = 2 WHERE id = 2")
		merged, err := RowChanges(nil).Merge(f.open(base).ctx, f.store, MergeBranches, base, ours, theirs)
		require.NoError(t, err, columns)
		require.Equal(t, "3; 2; 3", f.open(merged).ask("SELECT lanes FROM t ORDER BY id"), columns)
	}
}

func TestATableWithTwinsIsRewritten(t *testing.T) {
	for _, columns := range tablesWithTwins {
		f := newFixture(t)
		s := f.open(withTwins(f, columns))
		s.must("ALTER TABLE t MODIFY lanes VARCHAR(9)")
		s.must("ALTER TABLE t ADD n INT DEFAULT 7 FIRST")
		require.Equal(t, "7,1; 7,2", s.ask("SELECT n, id FROM t WHERE ref = 'a' ORDER BY id"), columns)
		require.Contains(t, s.ask("INSERT INTO t (id, ref) VALUES (4, 'a  ')"), "duplicate", columns)
		require.Contains(t, s.ask("ALTER TABLE t ADD UNIQUE (ref, n)"), "duplicate", columns)
		require.Contains(t, s.ask("ALTER TABLE t MODIFY ref VARCHAR(9) COLLATE utf8mb4_unicode_ci"), "duplicate", columns)
	}
}
