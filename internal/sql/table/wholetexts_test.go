package table_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// storedAs makes an empty table t, and changes its definition to one that only Dolt or an earlier release would store.
func storedAs(f *tabletest.Fixture, change func(*layout.Definition), create ...string) chunk.Addr {
	s := f.Open(f.Commit(chunk.Addr{}, create...))
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(f, err)
	definition, changed := table.Layout.Definition(), table.Copy()
	change(definition)
	changed.Layout, err = definition.Build()
	require.NoError(f, err)
	s.Set("t", changed)
	return s.MustFlush()
}

func TestAUniqueIndexOnAWholeTextOrAnExpressionTakesNoEqualValues(t *testing.T) {
	const general, member = "TEXT COLLATE utf8mb4_general_ci", "(JSON_UNQUOTE(JSON_EXTRACT(JSON_OBJECT('k', s), '$.k')))"
	asItIs := func(*serial.Column) {}
	byAddress := func(c *serial.Column) { c.Encoding, c.Adaptive = uint8(tuple.TextAddr), false }
	untyped := func(formula string) func(*serial.Column) {
		return func(c *serial.Column) { c.SQLType, c.Default = "longtext", formula }
	}
	for name, c := range map[string]struct {
		typ, key, twin string
		lastColumn     func(*serial.Column)
	}{
		"padded":         {"TEXT COLLATE utf8mb4_bin", "s", "ss ", asItIs},
		"folded":         {"TEXT", "s", "SS  ", func(c *serial.Column) { c.SQLType = general }},
		"expanded":       {"TEXT", "s", "ß", func(c *serial.Column) { c.SQLType = "text COLLATE utf8mb4_0900_ai_ci" }},
		"beside a blob":  {"VARCHAR(9) COLLATE utf8mb4_bin", "b, s", "ss ", asItIs},
		"after a prefix": {"TEXT COLLATE utf8mb4_bin", "b(2), s", "ss ", asItIs},
		"padded address": {"TEXT COLLATE utf8mb4_bin", "s", "ss ", byAddress},
		"folded address": {"TEXT", "n, s", "SS", func(c *serial.Column) { byAddress(c); c.SQLType = general }},
		"expression":     {general, "(CONCAT(s, ''))", "SS ", asItIs},
		"choice":         {general, "(IF(n > 0, s, NULL))", "SS ", asItIs},
		"member":         {"TEXT", member, "ss ", asItIs},
		"old expression": {general, "(CONCAT(s, ''))", "SS", untyped("(concat(s,''))")},
		"old member":     {"TEXT", member, "ss ", untyped(member)},
	} {
		t.Run(name, func(t *testing.T) {
			f := tabletest.New(t)
			index := "CREATE UNIQUE INDEX k ON t (" + c.key + ")"
			empty := storedAs(f, func(d *layout.Definition) { c.lastColumn(&d.Columns[len(d.Columns)-1]) },
				"CREATE TABLE t (id INT PRIMARY KEY, n INT DEFAULT 1, b BLOB DEFAULT ('b'), s "+c.typ+")", index)
			const insert = "INSERT INTO t (id, s) VALUES "
			twin := fmt.Sprintf("(2, '%s')", c.twin)
			base := f.Commit(empty, insert+`(5, 's'), (6, 'ss x'), (7, 'sst'), (8, NULL), (10, '')`)
			for _, rows := range [][2]string{{"(1, 'ss')", twin}, {twin, "(1, 'ss')"}} {
				s := f.Open(base)
				require.Contains(t, s.Ask(insert+rows[0]+", "+rows[1]), "duplicate")
				s.Must(insert + rows[0])
				require.Contains(t, s.Ask(insert+rows[1]), "duplicate")
				require.Contains(t, f.Open(s.MustFlush()).Ask(insert+"(3, 'other'), "+rows[1]), "duplicate")
			}

			ours := f.Commit(base, insert+"(1, 'ss')")
			_, err := merge.RowChanges(nil).Merge(f.Open(base).Ctx, f.Store, merge.MergeBranches, base, ours, f.Commit(base, insert+twin))
			require.ErrorContains(t, err, "duplicate")

			s := f.Open(ours)
			require.Contains(t, s.Ask("UPDATE t SET s = '"+c.twin+"' WHERE id = 5"), "duplicate")
			s.Must(insert+twin+" ON DUPLICATE KEY UPDATE id = 3", "UPDATE t SET s = '"+c.twin+"' WHERE id = 3")
			require.Equal(t, "3,"+c.twin, s.Ask("SELECT id, s FROM t WHERE id < 5"))
			s.Must("REPLACE INTO t (id, s) VALUES (4, 'ss')")
			require.Equal(t, "4,ss", s.Ask("SELECT id, s FROM t WHERE id < 5"))
			s.Must("DELETE FROM t WHERE id = 4", insert+twin, "ALTER TABLE t DROP INDEX k", insert+"(1, 'ss')")
			require.Regexp(t, "duplicate|without a prefix", s.Ask(index))
		})
	}
}

func TestANewCollationMakesNoEqualValuesInAUniqueIndex(t *testing.T) {
	for _, key := range []string{"s", "(CONCAT(s, ''))"} {
		s := tabletest.New(t).Open(chunk.Addr{})
		s.Must("CREATE TABLE t (id INT PRIMARY KEY, s TEXT)", "CREATE UNIQUE INDEX k ON t ("+key+")",
			"INSERT INTO t VALUES (1, 'a'), (2, 'a ')")
		require.Contains(t, s.Ask("ALTER TABLE t MODIFY s TEXT COLLATE utf8mb4_bin"), "duplicate", key)
	}
}

func TestATwinIsFoundThatDoltKeepsInABlob(t *testing.T) {
	for _, spaces := range []int{9000, 90000} {
		s := tabletest.New(t).Open(chunk.Addr{})
		s.Must("CREATE TABLE t (id INT PRIMARY KEY, s LONGTEXT COLLATE utf8mb4_bin, UNIQUE k (s))")
		indexed := s.MustTable("t").CurrentLayout()
		s.Must("ALTER TABLE t DROP INDEX k", fmt.Sprintf("INSERT INTO t VALUES (1, CONCAT('a', REPEAT(' ', %d)))", spaces))
		empty, err := table.EmptyContents(indexed).Maps[1].Tree(s.Ctx, &s.Storage, indexed.Indexes[0])
		require.NoError(t, err)
		editor := empty.Edit(s.Storage.Out)
		require.NoError(t, s.MustTable("t").EachRow(s.Ctx, func(row layout.Row) error {
			require.Less(t, len(row.Value), 100)
			return editor.Put(s.Ctx, tuple.Append(nil, row.Value.Field(0), row.Key.Field(0)), table.NoValue())
		}))
		entries, err := editor.Finish(s.Ctx)
		require.NoError(t, err)
		table, err := s.MustTable("t").Writable(s.Ctx)
		require.NoError(t, err)
		table = table.Copy()
		table.Layout, table.Maps = indexed, append(table.Maps, edits.FromRoot(entries.Root))
		s.Set("t", table)

		require.Contains(t, s.Ask("INSERT INTO t VALUES (2, 'a')"), "duplicate")
		s.Must("INSERT INTO t VALUES (2, 'a b'), (3, '')")
	}
}

func TestAnOldUniqueExpressionThatIgnoresCaseByMistakeReplacesNoOtherRow(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(storedAs(f, func(d *layout.Definition) {
		d.Columns[len(d.Columns)-1].SQLType = "varchar(9) COLLATE utf8mb4_general_ci"
	},
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9))", "CREATE UNIQUE INDEX k ON t ((COALESCE(s, s)))"))
	s.Must("INSERT INTO t VALUES (1, 'ab')")
	require.Contains(t, s.Ask("REPLACE INTO t VALUES (2, 'AB')"), "make it again")
	require.Contains(t, s.Ask("INSERT INTO t VALUES (2, 'ab')"), "duplicate")
	s.Must("UPDATE t SET s = 'AB'", "ALTER TABLE t DROP INDEX k", "CREATE UNIQUE INDEX k ON t ((COALESCE(s, s)))",
		"INSERT INTO t VALUES (2, 'ab')")
}
