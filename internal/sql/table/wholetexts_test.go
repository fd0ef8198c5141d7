package table

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// storedAs makes an empty table t, and changes its definition to one that only Dolt or an earlier release would store.
func storedAs(f *fixture, change func(*layout.Definition), create ...string) chunk.Addr {
	s := f.open(f.commit(chunk.Addr{}, create...))
	table, err := s.table("t").writable(s.ctx)
	require.NoError(f, err)
	definition, changed := table.layout.Definition(), table.copy()
	change(definition)
	changed.layout, err = definition.Build()
	require.NoError(f, err)
	s.set("t", changed)
	return s.flush()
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
			f := newFixture(t)
			index := "CREATE UNIQUE INDEX k ON t (" + c.key + ")"
			empty := storedAs(f, func(d *layout.Definition) { c.lastColumn(&d.Columns[len(d.Columns)-1]) },
				"CREATE TABLE t (id INT PRIMARY KEY, n INT DEFAULT 1, b BLOB DEFAULT ('b'), s "+c.typ+")", index)
			const insert = "INSERT INTO t (id, s) VALUES "
			twin := fmt.Sprintf("(2, '%s')", c.twin)
			base := f.commit(empty, insert+`(5, 's'), (6, 'ss x'), (7, 'sst'), (8, NULL), (10, '')`)
			for _, rows := range [][2]string{{"(1, 'ss')", twin}, {twin, "(1, 'ss')"}} {
				s := f.open(base)
				require.Contains(t, s.ask(insert+rows[0]+", "+rows[1]), "duplicate")
				s.must(insert + rows[0])
				require.Contains(t, s.ask(insert+rows[1]), "duplicate")
				require.Contains(t, f.open(s.flush()).ask(insert+"(3, 'other'), "+rows[1]), "duplicate")
			}

			ours := f.commit(base, insert+"(1, 'ss')")
			_, err := RowChanges(nil).Merge(f.open(base).ctx, f.store, MergeBranches, base, ours, f.commit(base, insert+twin))
			require.ErrorContains(t, err, "duplicate")

			s := f.open(ours)
			require.Contains(t, s.ask("UPDATE t SET s = '"+c.twin+"' WHERE id = 5"), "duplicate")
			s.must(insert+twin+" ON DUPLICATE KEY UPDATE id = 3", "UPDATE t SET s = '"+c.twin+"' WHERE id = 3")
			require.Equal(t, "3,"+c.twin, s.ask("SELECT id, s FROM t WHERE id < 5"))
			s.must("REPLACE INTO t (id, s) VALUES (4, 'ss')")
			require.Equal(t, "4,ss", s.ask("SELECT id, s FROM t WHERE id < 5"))
			s.must("DELETE FROM t WHERE id = 4", insert+twin, "ALTER TABLE t DROP INDEX k", insert+"(1, 'ss')")
			require.Regexp(t, "duplicate|without a prefix", s.ask(index))
		})
	}
}

func TestANewCollationMakesNoEqualValuesInAUniqueIndex(t *testing.T) {
	for _, key := range []string{"s", "(CONCAT(s, ''))"} {
		s := newFixture(t).open(chunk.Addr{})
		s.must("CREATE TABLE t (id INT PRIMARY KEY, s TEXT)", "CREATE UNIQUE INDEX k ON t ("+key+")",
			"INSERT INTO t VALUES (1, 'a'), (2, 'a ')")
		require.Contains(t, s.ask("ALTER TABLE t MODIFY s TEXT COLLATE utf8mb4_bin"), "duplicate", key)
	}
}

func TestATwinIsFoundThatDoltKeepsInABlob(t *testing.T) {
	for _, spaces := range []int{9000, 90000} {
		s := newFixture(t).open(chunk.Addr{})
		s.must("CREATE TABLE t (id INT PRIMARY KEY, s LONGTEXT COLLATE utf8mb4_bin, UNIQUE k (s))")
		indexed := s.table("t").currentLayout()
		s.must("ALTER TABLE t DROP INDEX k", fmt.Sprintf("INSERT INTO t VALUES (1, CONCAT('a', REPEAT(' ', %d)))", spaces))
		empty, err := emptyContents(indexed).maps[1].Tree(s.ctx, &s.storage, indexed.Indexes[0])
		require.NoError(t, err)
		editor := empty.Edit(s.storage.Out)
		require.NoError(t, s.table("t").eachRow(s.ctx, func(row layout.Row) error {
			require.Less(t, len(row.Value), 100)
			return editor.Put(s.ctx, tuple.Append(nil, row.Value.Field(0), row.Key.Field(0)), noValue())
		}))
		entries, err := editor.Finish(s.ctx)
		require.NoError(t, err)
		table, err := s.table("t").writable(s.ctx)
		require.NoError(t, err)
		table = table.copy()
		table.layout, table.maps = indexed, append(table.maps, edits.FromRoot(entries.Root))
		s.set("t", table)

		require.Contains(t, s.ask("INSERT INTO t VALUES (2, 'a')"), "duplicate")
		s.must("INSERT INTO t VALUES (2, 'a b'), (3, '')")
	}
}

func TestAnOldUniqueExpressionThatIgnoresCaseByMistakeReplacesNoOtherRow(t *testing.T) {
	f := newFixture(t)
	s := f.open(storedAs(f, func(d *layout.Definition) {
		d.Columns[len(d.Columns)-1].SQLType = "varchar(9) COLLATE utf8mb4_general_ci"
	},
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9))", "CREATE UNIQUE INDEX k ON t ((COALESCE(s, s)))"))
	s.must("INSERT INTO t VALUES (1, 'ab')")
	require.Contains(t, s.ask("REPLACE INTO t VALUES (2, 'AB')"), "make it again")
	require.Contains(t, s.ask("INSERT INTO t VALUES (2, 'ab')"), "duplicate")
	s.must("UPDATE t SET s = 'AB'", "ALTER TABLE t DROP INDEX k", "CREATE UNIQUE INDEX k ON t ((COALESCE(s, s)))",
		"INSERT INTO t VALUES (2, 'ab')")
}
