package table

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// withIndexOf stores t with an index as another version has it, which is what a writer leaves that misses its keys.
func (f *fixture) withIndexOf(addr, other chunk.Addr, name string) chunk.Addr {
	s := f.open(addr)
	table, err := s.table("t").writable(s.ctx)
	require.NoError(f, err)
	donor, err := f.open(other).table("t").current(s.ctx)
	require.NoError(f, err)
	table = table.copy()
	table.maps[table.indexNamed(name)] = donor.maps[donor.indexNamed(name)]
	s.set("t", table)
	defer f.forgetTables()
	return f.unsealed(s.flush())
}

// forgetTables makes every version one that another node has written. What is known of tree nodes stays.
func (f *fixture) forgetTables() { f.store.Cache.tables = NewCache(1 << 20).tables }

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
				f, search := newFixture(t), "SELECT name FROM t WHERE "+c.where
				before := f.withNames(c.others, "utf8mb4_0900_ai_ci", numberedNames(1500))
				for added := range strings.SplitSeq(strings.TrimPrefix(c.columns+";"+c.index, ";"), ";") {
					before = f.commit(before, "ALTER TABLE t ADD "+added)
				}
				after := f.commit(before, writes...)
				f.restart()
				require.Equal(t, "new", f.open(after).ask(search))
				damaged := f.withIndexOf(after, before, "ix")
				require.Regexp(t, disagrees, f.open(damaged).ask(search), "after a sound version")
				f.restart()
				require.Regexp(t, disagrees, f.open(damaged).ask(search), "after a start")
				require.Equal(t, "new", f.open(damaged).ask("SELECT name FROM t WHERE n + id * 0 = 77"))
				mended := f.commit(damaged, "ALTER TABLE t DROP INDEX ix", "ALTER TABLE t ADD "+c.index)
				f.restart()
				require.Equal(t, "new", f.open(mended).ask(search))
			})
		}
	}
}

func TestOurWritesDoNotHideThatAnIndexDisagrees(t *testing.T) {
	f := newFixture(t)
	before := f.withNames("PRIMARY KEY (id), KEY byname (name), KEY ix (n)", "utf8mb4_0900_ai_ci",
		persianNames(rand.New(rand.NewPCG(1, 1)), 1500, 10))
	after := f.reordered(f.commit(before, "UPDATE t SET n = 77 WHERE id = 7"), func(i int) bool { return i%2 == 0 })
	sorted := f.commit(f.withIndexOf(after, before, "ix"), "UPDATE t SET name = 'new' WHERE id = 8")
	for range 2 {
		require.Regexp(t, disagrees, f.open(sorted).ask("SELECT id FROM t WHERE n = 77"))
		require.Regexp(t, disagrees, f.open(sorted).ask("ALTER TABLE t DROP INDEX byname"))
		f.restart()
	}
}

func TestAnIndexIsComparedOnlyWhereItHasChanged(t *testing.T) {
	f := newFixture(t)
	base := f.withNames("PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(40_000))
	base, next := f.unsealed(base), f.unsealed(f.commit(base, "UPDATE t SET name = 'new' WHERE id = 7"))
	counted := &countedChunks{ReadWriter: f.chunks}
	f.store.Chunks = counted
	f.restart() // with a cache that is smaller than the trees
	require.Empty(t, f.open(base).ask("SELECT id FROM t WHERE name = 'new'"))
	counted.gets.Store(0)
	require.Equal(t, "7", f.open(next).ask("SELECT id FROM t WHERE name = 'new'"))
	require.Less(t, counted.gets.Load(), int64(30), "of about 500 nodes")
}

func TestForeignKeysPassOverTheLeftoversOfATableWithoutAKey(t *testing.T) {
	t.Run("one is no parent in a merge", func(t *testing.T) {
		f := newFixture(t)
		base := f.commit(chunk.Addr{}, "CREATE TABLE t (k INT, KEY ix (k))", "INSERT INTO t VALUES (1)",
			"CREATE TABLE c (id INT PRIMARY KEY, k INT, FOREIGN KEY (k) REFERENCES t (k))")
		ours, theirs := f.withIndexOf(f.commit(base, "DELETE FROM t WHERE k = 1"), base, "ix"), f.commit(base, "INSERT INTO c VALUES (1, 1)")
		_, err := RowChanges(nil).Merge(f.open(base).ctx, f.store, MergeBranches, base, ours, theirs)
		require.ErrorContains(t, err, "which table t no longer has")
	})
	t.Run("one hides no child", func(t *testing.T) {
		f := newFixture(t)
		both := f.commit(chunk.Addr{}, "CREATE TABLE t (k INT, n INT, KEY ix (k))", "INSERT INTO t VALUES (1, 0), (1, 1)")
		for n := range 2 { // the leftover comes first for one of them
			one := f.commit(chunk.Addr{}, "CREATE TABLE p (k INT PRIMARY KEY)", "INSERT INTO p VALUES (1)",
				"CREATE TABLE t (k INT, n INT, UNIQUE ix (k), FOREIGN KEY (k) REFERENCES p (k))",
				fmt.Sprintf("INSERT INTO t VALUES (1, %d)", n))
			require.Contains(t, f.open(f.withIndexOf(one, both, "ix")).ask("DELETE FROM p WHERE k = 1"), "a parent row")
		}
	})
}
