package merge

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// allChanges makes a merge take the rows of a table one by one.
func allChanges(f *tabletest.Fixture, name string, base, changed chunk.Addr) (_ RowChanges, count int) {
	before, after := f.Open(base), f.Open(changed)
	from, err := before.Get(before.Ctx, name)
	require.NoError(f, err)
	to, err := after.Get(after.Ctx, name)
	require.NoError(f, err)
	differ, err := after.Differ(after.Ctx, from, to)
	require.NoError(f, err)
	for all := []tree.Difference{}; ; {
		difference, found, err := differ.Next(after.Ctx)
		require.NoError(f, err)
		if !found {
			return RowChanges{versions{from.Addr, to.Addr}: all}, len(all)
		}
		all = append(all, difference)
	}
}

func TestMergingTreesGivesWhatMergingRowsDoes(t *testing.T) {
	const rows = 600
	f := tabletest.New(t)
	s := f.Open(chunk.Addr{})
	s.Must("CREATE TABLE parent (id INT PRIMARY KEY)", "INSERT INTO parent VALUES (0), (1), (2), (3), (4), (5)",
		"CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, code INT UNIQUE, parent INT, note TEXT, "+
			"at POINT NOT NULL SRID 0, SPATIAL INDEX (at), KEY (note(3)), FOREIGN KEY (parent) REFERENCES parent (id))")
	s.Insert("t", rows, func(i int) sql.Row {
		return sql.Row{int32(i + 1), int32(i + 1), nil, "none", types.Point{X: float64(i)}}
	})
	base := s.MustFlush()
	// Each ? is one of a few values, and each # one of many.
	changes := []string{
		"UPDATE t SET parent = ? WHERE id > # LIMIT 20", "UPDATE t SET at = POINT(#, id) WHERE id % 30 = # % 30",
		"UPDATE t SET code = NULL WHERE id > # LIMIT 20", "UPDATE t SET code = -? WHERE id = #", "UPDATE t SET code = -? WHERE id = #",
		"UPDATE t SET code = 1000 + id + # WHERE id > # LIMIT 30", "UPDATE t SET code = # WHERE id = #",
		"UPDATE t SET note = REPEAT('?', 9 * #) WHERE id > # LIMIT 20", "DELETE FROM t WHERE id > # LIMIT 60",
		"INSERT INTO t SELECT id + 1000 * (1 + ?), NULL, parent, note, at FROM t WHERE id > # LIMIT 100",
		"DELETE FROM parent WHERE id = ?",
	}
	blank := regexp.MustCompile(`[?#]`)
	var merged, refused int
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 4))
		edit := func(root chunk.Addr) chunk.Addr {
			s := f.Open(root)
			s.HidesForeignKeys = true
			for range 1 + random.IntN(4) {
				change := blank.ReplaceAllStringFunc(changes[random.IntN(len(changes))], func(kind string) string {
					return fmt.Sprint(random.IntN(map[string]int{"?": 3, "#": rows}[kind]))
				})
				if before := s.Savepoint(); strings.HasPrefix(s.Ask(change), "error") {
					s.Rollback(before)
				}
			}
			return s.MustFlush()
		}
		start, mode := edit(base), Mode(seed%2)
		ours, theirs := edit(start), edit(start)
		listed, count := allChanges(f, "t", start, theirs)
		byRows, rowErr := listed.Merge(s.Ctx, f.Store, mode, start, ours, theirs)
		byTrees, treeErr := RowChanges(nil).Merge(s.Ctx, f.Store, mode, start, ours, theirs)
		require.Equal(t, byRows, byTrees, "seed %d: %v, and %v", seed, rowErr, treeErr)
		if rowErr != nil {
			require.ErrorAs(t, treeErr, new(*table.ClashError))
			refused++
		} else if count > fewDifferences {
			merged++
		}
	}
	require.Greater(t, merged, 100)
	require.Greater(t, refused, 30)
}

func TestTablesThatAreJoinedSideBySideGiveWhatTheirRowsDo(t *testing.T) {
	f, names := tabletest.New(t), []string{"a", "b", "c"}
	s := f.Open(chunk.Addr{})
	for _, name := range names {
		s.Must("CREATE TABLE " + name + " (id INT PRIMARY KEY, x INT, y INT, KEY (x))")
		s.Insert(name, 600, func(i int) sql.Row { return sql.Row{int32(i), int32(i), int32(i)} })
	}
	base, outcomes := s.MustFlush(), map[bool]int{}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 5))
		edit := func() chunk.Addr {
			var changes []string
			for _, name := range names {
				changes = append(changes, fmt.Sprintf("UPDATE %s SET %c = -%d WHERE id >= %d LIMIT %d",
					name, "xy"[random.IntN(2)], random.IntN(1000), random.IntN(700), random.IntN(120)))
			}
			return f.Commit(base, changes...)
		}
		ours, theirs, listed := edit(), edit(), RowChanges{}
		for _, name := range names {
			changes, _ := allChanges(f, name, base, theirs)
			maps.Copy(listed, changes)
		}
		byRows, rowErr := listed.Merge(s.Ctx, f.Store, MergeBranches, base, ours, theirs)
		byTrees, treeErr := RowChanges(nil).Merge(s.Ctx, f.Store, MergeBranches, base, ours, theirs)
		require.Equal(t, rowErr, treeErr, "seed %d", seed)
		require.Equal(t, byRows, byTrees, "seed %d", seed)
		outcomes[rowErr == nil]++
	}
	require.Greater(t, outcomes[true], 50)
	require.Greater(t, outcomes[false], 5)
}

// BenchmarkMerge joins 3,000 rows from each side, which lie in runs of some length among 300,000.
func BenchmarkMerge(b *testing.B) {
	f := tabletest.New(b)
	f.Store.Cache = table.NewCache(1 << 30)
	s := f.Open(f.Commit(chunk.Addr{}, "CREATE TABLE t (id INT PRIMARY KEY, tile INT, name VARCHAR(40), KEY (tile))"))
	s.Insert("t", 300_000, func(i int) sql.Row { return sql.Row{int32(i), int32(i), "a place on the map"} })
	base := s.MustFlush()
	for _, run := range []int{1, 20, 3000} {
		move := func(side int) chunk.Addr {
			return f.Commit(base, fmt.Sprintf("UPDATE t SET tile = tile + 1 WHERE id DIV %d %% %d = %d", run, 100-2*side, side))
		}
		ours, theirs := move(0), move(1)
		all, _ := allChanges(f, "t", base, theirs)
		for way, listed := range map[string]RowChanges{"by rows": all, "by trees": nil} {
			b.Run(fmt.Sprintf("runs of %d/%s", run, way), func(b *testing.B) {
				for b.Loop() {
					_, err := listed.Merge(s.Ctx, f.Store, MergeBranches, base, ours, theirs)
					require.NoError(b, err)
				}
			})
		}
	}
}
