package table_test

import (
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// leadingFields are those of the entries in the first secondary index of t, in their order.
func leadingFields(f *tabletest.Fixture, root chunk.Addr) (fields []string) {
	s := f.Open(root)
	contents, err := s.MustTable("t").Current(s.Ctx)
	require.NoError(f, err)
	entries, err := contents.Maps[1].Tree(s.Ctx, &s.Storage, contents.Index(1))
	require.NoError(f, err)
	for entry, err := range entries.All(s.Ctx) {
		require.NoError(f, err)
		fields = append(fields, string(tuple.Tuple(entry.Key).Field(0)))
	}
	return fields
}

// Dolt 2.3.0 ends such a key with a zero, as it does a VARCHAR. Only in a unique index does the zero come first.
func TestATextKeyIsSpeltAsDoltSpellsIt(t *testing.T) {
	for key, want := range map[string][]string{
		"INDEX k ON t ((CONCAT(name, 'x')))":        {"", "abx\x00", "x\x00"},
		"INDEX k ON t ((CAST(name AS CHAR(60))))":   {"", "\x00", "ab\x00"},
		"UNIQUE INDEX k ON t ((CONCAT(name, 'x')))": {"", "\x00abx", "\x00x"},
	} {
		f := tabletest.New(t)
		root := f.Commit(chunk.Addr{}, "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9))", "CREATE "+key,
			"INSERT INTO t VALUES (1, 'ab'), (2, NULL), (3, ''), (4, 'gone')", "DELETE FROM t WHERE id = 4")
		require.Equal(t, want, leadingFields(f, root), key)
	}
}

// Releases up to 10173b19 spelt the keys of every such index as those of a unique one.
func TestAWriteRespellsTheKeysOfAnEarlierRelease(t *testing.T) {
	const rows = 3000
	for _, collation := range []string{"utf8mb4_0900_bin", "utf8mb4_0900_ai_ci"} {
		f := tabletest.New(t)
		filled := func(kind string) *tabletest.Session {
			s := f.Open(f.Commit(chunk.Addr{}, "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), kind VARCHAR(9) COLLATE "+collation+")",
				"CREATE "+kind+" INDEX k ON t ((CONCAT(name, '0')), kind)"))
			s.Insert("t", rows, func(i int) sql.Row { return sql.Row{int32(i), fmt.Sprint(i * 7 % rows), "k", nil} })
			return f.Open(s.MustFlush())
		}
		s := filled("UNIQUE")
		contents, err := s.MustTable("t").Writable(s.Ctx)
		require.NoError(t, err)
		message, err := serial.DecodeSchema(contents.Layout.Bytes)
		require.NoError(t, err)
		message.Indexes[0].Unique = false
		contents = contents.Copy()
		contents.Layout, err = layout.Parse(message.Encode())
		require.NoError(t, err)
		s.Set("t", contents)
		earlier := s.MustFlush()
		restart(f)
		require.Equal(t, "\x0000", leadingFields(f, earlier)[0])

		writes := []string{"DELETE FROM t WHERE id < 5", "UPDATE t SET name = 'new' WHERE id = 9"}
		want := leadingFields(f, f.Commit(filled("").MustFlush(), writes...))
		require.Len(t, want, rows-5)
		require.Equal(t, want, leadingFields(f, f.Commit(earlier, writes...)), collation)

		// Dolt finds no key in the earlier spelling, and so leaves it when it deletes the row.
		haunted := withEntries(f, earlier, 0, func(entries []tree.Entry) []tree.Entry { return entries[1:] })
		restart(f)
		require.Equal(t, want, leadingFields(f, f.Commit(haunted, writes...)), collation)
	}
}

// Dolt's CREATE UNIQUE INDEX leaves the table's name in its formulas.
func TestAFormulaThatNamesItsTableOutlastsThatName(t *testing.T) {
	f := tabletest.New(t)
	root := declaredByDolt(f, "CREATE TABLE t (id INT PRIMARY KEY, tags JSON, name VARCHAR(9) AS (tags->>'$.name'), "+
		"half DOUBLE DEFAULT (id * 0.5), KEY (name), CHECK (id > 0))", func(message *serial.Schema) {
		message.Columns[2].Default = "(json_unquote(json_extract(`t`.`tags`, '$.name')))"
		message.Columns[3].Default = "((t.id * 0.5))"
		message.Checks[0].Expression = "(NOT `db`.`t`.`id` <= 0)"
	})
	root = f.Commit(root, `INSERT INTO t (id, tags) VALUES (1, '{"name": "t.a"}')`)
	restart(f)
	s := f.Open(root)
	require.Equal(t, "1", s.Ask("SELECT id FROM t WHERE name = 't.a'"))
	s.Must("UPDATE t r SET r.id = 2", "RENAME TABLE t TO roads", "INSERT INTO roads (id) VALUES (3)")
	require.Equal(t, "t.a", s.Ask("SELECT name FROM roads WHERE id = 2"))
	require.Equal(t, "1.5", s.Ask("SELECT half FROM roads WHERE id = 3"))
	require.Contains(t, s.Ask("INSERT INTO roads (id) VALUES (0)"), "violated")
}
