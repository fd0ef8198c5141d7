package merge

import (
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// diffRows lists the differences of table t, and checks that the diff resumes after every seventh.
func diffRows(f *tabletest.Fixture, from, to chunk.Addr) []string {
	ctx := sql.NewContext(f.Context())
	diff, err := DiffTable(ctx, f.Store, from, to, "t", "t")
	require.NoError(f, err)
	list := func(after tree.Progress) (rows []string, stops []tree.Progress) {
		rows = []string{}
		for row, err := range diff.Rows(ctx, after) {
			require.NoError(f, err)
			rows, stops = append(rows, fmt.Sprint(row.Before, row.After, row.Copies)), append(stops, row.Progress)
		}
		return rows, stops
	}
	rows, stops := list(tree.Progress{})
	for i := 0; i < len(rows); i += 7 {
		rest, _ := list(stops[i])
		require.Equal(f, rows[i+1:], rest)
	}
	return rows
}

func TestDiffOfRows(t *testing.T) {
	f := tabletest.New(t)
	base := f.Commit(chunk.Addr{}, "create table t (id int primary key, a int, b int)",
		"insert into t values (1,5,5), (2,6,7)")
	for statement, want := range map[string][]string{
		"update t set a = 0 where id = 2":        {"[2 6 7] [2 0 7] 1"},
		"alter table t add c int":                {},
		"alter table t rename column a to z":     {},
		"alter table t modify a int after b":     {"[1 5 5] [1 5 5] 1", "[2 6 7] [2 7 6] 1"},
		"alter table t modify id bigint":         {"[1 5 5] [] 1", "[2 6 7] [] 1", "[] [1 5 5] 1", "[] [2 6 7] 1"},
		"drop table t":                           {"[1 5 5] [] 1", "[2 6 7] [] 1"},
		"alter table t add c int default 3":      {"[1 5 5] [1 5 5 3] 1", "[2 6 7] [2 6 7 3] 1"},
		"replace into t values (1,5,5), (3,0,0)": {"[] [3 0 0] 1"},
	} {
		require.Equal(t, want, diffRows(f, base, f.Commit(base, statement)), statement)
	}
	keyless := f.Commit(chunk.Addr{}, "create table t (a int)", "insert into t values (1), (1), (1)")
	require.Equal(t, []string{"[1] [] 2"}, diffRows(f, keyless, f.Commit(keyless, "delete from t limit 2")))
}

func TestDiffResumesInLargeTrees(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(chunk.Addr{})
	s.Must("create table t (id int primary key, a int)")
	s.Insert("t", 60_000, func(i int) sql.Row { return sql.Row{int32(2 * i), int32(0)} })
	base := s.MustFlush()
	changed := f.Commit(base, "update t set a = 1 where id % 1000 = 0", "delete from t where id between 2002 and 2600",
		"insert into t values (-1, 0), (7777, 0), (500000, 0)")
	require.Len(t, diffRows(f, base, changed), 120+300+3)
	require.Len(t, diffRows(f, changed, base), 120+300+3)
}
