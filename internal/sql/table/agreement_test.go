package table_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// withIndexOf stores t with an index as another version has it, which is what a writer leaves that misses its keys.
func withIndexOf(f *tabletest.Fixture, addr, other chunk.Addr, name string) chunk.Addr {
	s := f.Open(addr)
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(f, err)
	donor, err := f.Open(other).MustTable("t").Current(s.Ctx)
	require.NoError(f, err)
	table = table.Copy()
	table.Maps[table.IndexNamed(name)] = donor.Maps[donor.IndexNamed(name)]
	s.Set("t", table)
	defer forgetTables(f)
	return unsealed(f, s.MustFlush())
}

// forgetTables makes every version one that another node has written. What is known of tree nodes stays.
func forgetTables(f *tabletest.Fixture) { f.Store.Cache.ForgetTables() }

const disagrees = `index ix \(.*drop it and make it again`

func TestALostEntryAndALeftoverDoNotCancel(t *testing.T) {
	damages := map[string][]string{
		"two rows": {"DELETE FROM t WHERE id = 7", "INSERT INTO t (id, name, n) VALUES (2000, 'new', 77)"},
		"one row":  {"UPDATE t SET name = 'new', n = 77 WHERE id = 7"},
	}
	for _, c := range []struct{ others, columns, index, where string }{
		{"PRIMARY KEY (name)", "", "KEY ix (n)", "n = 77"},
		{"PRIMARY KEY (id)", "", "UNIQUE ix (name)", "name = 'new'"},
		{"PRIMARY KEY (id)", "", "KEY ix (name(4))", "name = 'new'"},
		{"PRIMARY KEY (id), KEY (name, n)", "", "KEY ix (n)", "n = 77"},
		{"PRIMARY KEY (id), KEY (name)", "v INT AS (n + 1)", "KEY ix (v)", "v = 78"},
		{"PRIMARY KEY (name)", "j JSON AS (JSON_OBJECT('a', n)) STORED; v VARCHAR(40) AS (j->>'$.a')", "KEY ix (v)", "v = '77'"},
	} {
		for damage, writes := range damages {
			t.Run(c.others+" "+c.index+" "+damage, func(t *testing.T) {
				f, search := tabletest.New(t), "SELECT name FROM t WHERE "+c.where
				before := withNames(f, c.others, "utf8mb4_0900_ai_ci", numberedNames(1500))
				for added := range strings.SplitSeq(strings.TrimPrefix(c.columns+";"+c.index, ";"), ";") {
					before = f.Commit(before, "ALTER TABLE t ADD "+added)
				}
				after := f.Commit(before, writes...)
				restart(f)
				require.Equal(t, "new", f.Open(after).Ask(search))
				damaged := withIndexOf(f, after, before, "ix")
				require.Regexp(t, disagrees, f.Open(damaged).Ask(search), "after a sound version")
				restart(f)
				require.Regexp(t, disagrees, f.Open(damaged).Ask(search), "after a start")
				require.Equal(t, "new", f.Open(damaged).Ask("SELECT name FROM t WHERE n + id * 0 = 77"))
				mended := f.Commit(damaged, "ALTER TABLE t DROP INDEX ix", "ALTER TABLE t ADD "+c.index)
				restart(f)
				require.Equal(t, "new", f.Open(mended).Ask(search))
			})
		}
	}
}

func TestOurWritesDoNotHideThatAnIndexDisagrees(t *testing.T) {
	f := tabletest.New(t)
	before := withNames(f, "PRIMARY KEY (id), KEY byname (name), KEY ix (n)", "utf8mb4_0900_ai_ci",
		persianNames(rand.New(rand.NewPCG(1, 1)), 1500, 10))
	after := reordered(f, f.Commit(before, "UPDATE t SET n = 77 WHERE id = 7"), func(i int) bool { return i%2 == 0 })
	sorted := f.Commit(withIndexOf(f, after, before, "ix"), "UPDATE t SET name = 'new' WHERE id = 8")
	for range 2 {
		require.Regexp(t, disagrees, f.Open(sorted).Ask("SELECT id FROM t WHERE n = 77"))
		require.Regexp(t, disagrees, f.Open(sorted).Ask("ALTER TABLE t DROP INDEX byname"))
		restart(f)
	}
}

func TestAnIndexIsComparedOnlyWhereItHasChanged(t *testing.T) {
	f := tabletest.New(t)
	base := withNames(f, "PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(40_000))
	base, next := unsealed(f, base), unsealed(f, f.Commit(base, "UPDATE t SET name = 'new' WHERE id = 7"))
	counted := &countedChunks{ReadWriter: f.Chunks}
	f.Store.Chunks = counted
	restart(f) // with a cache that is smaller than the trees
	require.Empty(t, f.Open(base).Ask("SELECT id FROM t WHERE name = 'new'"))
	counted.gets.Store(0)
	require.Equal(t, "7", f.Open(next).Ask("SELECT id FROM t WHERE name = 'new'"))
	require.Less(t, counted.gets.Load(), int64(30), "of about 500 nodes")
}

func TestForeignKeysPassOverTheLeftoversOfATableWithoutAKey(t *testing.T) {
	t.Run("one is no parent in a merge", func(t *testing.T) {
		f := tabletest.New(t)
		base := f.Commit(chunk.Addr{}, "CREATE TABLE t (k INT, KEY ix (k))", "INSERT INTO t VALUES (1)",
			"CREATE TABLE c (id INT PRIMARY KEY, k INT, FOREIGN KEY (k) REFERENCES t (k))")
		ours, theirs := withIndexOf(f, f.Commit(base, "DELETE FROM t WHERE k = 1"), base, "ix"), f.Commit(base, "INSERT INTO c VALUES (1, 1)")
		_, err := merge.RowChanges(nil).Merge(f.Open(base).Ctx, f.Store, merge.MergeBranches, base, ours, theirs)
		require.ErrorContains(t, err, "which table t no longer has")
	})
	t.Run("one hides no child", func(t *testing.T) {
		f := tabletest.New(t)
		both := f.Commit(chunk.Addr{}, "CREATE TABLE t (k INT, n INT, KEY ix (k))", "INSERT INTO t VALUES (1, 0), (1, 1)")
		for n := range 2 { // the leftover comes first for one of them
			one := f.Commit(chunk.Addr{}, "CREATE TABLE p (k INT PRIMARY KEY)", "INSERT INTO p VALUES (1)",
				"CREATE TABLE t (k INT, n INT, UNIQUE ix (k), FOREIGN KEY (k) REFERENCES p (k))",
				fmt.Sprintf("INSERT INTO t VALUES (1, %d)", n))
			require.Contains(t, f.Open(withIndexOf(f, one, both, "ix")).Ask("DELETE FROM p WHERE k = 1"), "a parent row")
		}
	})
}
