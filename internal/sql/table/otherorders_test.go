package table_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

const nonJoiner = "\u200c"

// skippingOrder is that of Dolt 2.7.8 and later.
func skippingOrder(index *layout.Index, a, b tuple.Tuple) int {
	skipped := func(key tuple.Tuple) tuple.Tuple {
		fields := make([][]byte, len(index.Fields))
		for i, field := range index.Fields {
			if fields[i] = key.Field(i); index.Order[i].Collation != nil && fields[i] != nil {
				text := strings.ReplaceAll(string(fields[i][:len(fields[i])-1]), nonJoiner, "")
				if textorder.Of(field.Codec.Type.(sql.StringType).Collation()).Pads() {
					text = strings.TrimRight(text, " ")
				}
				fields[i] = append([]byte(text), 0)
			}
		}
		return tuple.Append(nil, fields...)
	}
	return index.Order.Compare(skipped(a), skipped(b))
}

// reordered stores the trees of t as a newer Dolt would have. It finds some entries there in our order, and adds the
// others in many commits. So keeping none gives its order, and keeping half gives neither.
func reordered(f *tabletest.Fixture, addr chunk.Addr, keeps func(i int) bool) chunk.Addr {
	s := f.Open(addr)
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(f, err)
	table = table.Copy()
	for position, stored := range table.Maps {
		index := table.Index(position)
		ours, err := stored.Tree(s.Ctx, &s.Storage, index)
		require.NoError(f, err)
		var added []tree.Entry
		editor, count := s.Storage.Source.Empty(ours.Layout).Edit(f.Chunks), 0
		for entry, err := range ours.All(s.Ctx) {
			require.NoError(f, err)
			if count++; keeps(count) {
				require.NoError(f, editor.Put(s.Ctx, entry.Key, entry.Value))
			} else {
				added = append(added, entry)
			}
		}
		theirs, err := editor.Finish(s.Ctx)
		theirs.Layout = tree.Tuples(func(_ context.Context, a, b []byte) (int, error) { return skippingOrder(index, a, b), nil }, nil)
		slices.SortFunc(added, func(a, b tree.Entry) int { return skippingOrder(index, a.Key, b.Key) })
		for batch := range slices.Chunk(added, max(len(added)/100, 1)) {
			require.NoError(f, err)
			editor = theirs.Edit(f.Chunks)
			for _, entry := range batch {
				require.NoError(f, editor.Put(s.Ctx, entry.Key, entry.Value))
			}
			theirs, err = editor.Finish(s.Ctx)
		}
		require.NoError(f, err)
		table.Maps[position] = edits.FromRoot(theirs.Root)
	}
	s.Set("t", table)
	return s.MustFlush()
}

// restart forgets all that is known about the stored trees.
func restart(f *tabletest.Fixture) { f.Store.Cache = table.NewCache(1 << 20) }

// persianNames are distinct under any collation. One in every few has a character without weight, or ends in a space.
func persianNames(chance *rand.Rand, count, every int) (names []string) {
	for i := range count {
		stem, ending := []string{"mi", "mir", "ket", "kh", "z"}[chance.IntN(5)], fmt.Sprintf("%c%dx", 'a'+chance.IntN(26), i)
		switch i % (2 * every) {
		case every / 2:
			stem += nonJoiner
		case every + every/2:
			ending += " "
		}
		names = append(names, stem+ending)
	}
	return names
}

func withNames(f *tabletest.Fixture, columns, collation string, names []string) chunk.Addr {
	s := f.Open(f.Commit(chunk.Addr{},
		"CREATE TABLE t (id INT NOT NULL, name VARCHAR(20) COLLATE "+collation+" NOT NULL, n INT, "+columns+")"))
	s.Insert("t", len(names), func(i int) sql.Row { return sql.Row{int32(i), names[i], int32(i % 7)} })
	return s.MustFlush()
}

func changesBetween(f *tabletest.Fixture, from, to chunk.Addr) (changes []string) {
	diff, err := merge.DiffTable(f.Context(), f.Store, from, to, "t", "t")
	require.NoError(f, err)
	for row, err := range diff.Rows(sql.NewContext(f.Context()), tree.Progress{}) {
		require.NoError(f, err)
		changes = append(changes, fmt.Sprint(row.Before, row.After))
	}
	return changes
}

func TestTreesInAnotherOrderAnswerAsOursDo(t *testing.T) {
	writers := map[string]func(int) bool{
		"newer": func(int) bool { return false }, "upgraded": func(i int) bool { return i%2 == 0 },
	}
	for seed, c := range []struct {
		keys, collation string
		every           int
	}{
		{"PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", 20},
		{"PRIMARY KEY (id), UNIQUE (name)", "utf8mb4_unicode_ci", 500},
		{"PRIMARY KEY (name), KEY (n)", "utf8mb4_0900_ai_ci", 500},
		{"PRIMARY KEY (name), UNIQUE (id)", "utf8mb4_persian_ci", 10},
		{"PRIMARY KEY (id), KEY (n, name(12))", "utf8mb4_0900_as_cs", 20},
		{"UNIQUE (name, n)", "utf8mb4_unicode_520_ci", 20},
	} {
		for writer, keeps := range writers {
			t.Run(writer+" "+c.keys, func(t *testing.T) {
				t.Parallel()
				f, chance := tabletest.New(t), rand.New(rand.NewPCG(uint64(seed), 0))
				names := persianNames(chance, 1500, c.every)
				ours := withNames(f, c.keys, c.collation, names)
				theirs := reordered(f, ours, keeps)
				require.NotEqual(t, ours, theirs)
				require.Empty(t, changesBetween(f, ours, theirs))
				for round := range 6 {
					odd := c.every/2 + c.every*chance.IntN(len(names)/c.every)
					requireAlike(f, ours, theirs, names[odd], names[chance.IntN(len(names))], round)
				}
			})
		}
	}
}

// requireAlike tries each kind of statement on a node that has just started, and so has checked nothing.
func requireAlike(f *tabletest.Fixture, ours, theirs chunk.Addr, odd, other string, round int) {
	plain := strings.ReplaceAll(odd, nonJoiner, "")
	spelt := strings.NewReplacer("$odd", odd, "$plain", plain, "$other", other, "$stem", plain[:3]).Replace
	for _, where := range []string{
		"name = '$odd'", "name = '$plain'", "name = '$other'", "name IN ('$other', '$plain')", "name LIKE '$stem%'",
		"name BETWEEN '$plain' AND '$plainz'", "name > '$other'", "n = 3 AND name < '$plain'", "n = 2",
		"name IN (SELECT name FROM t WHERE id % 50 = 10)",
	} {
		query := spelt("SELECT id, name FROM t WHERE " + where + " ORDER BY name")
		want := f.Open(ours).Ask(query)
		restart(f)
		require.Equal(f, want, f.Open(theirs).Ask(query), query)
	}
	write := spelt([]string{
		"INSERT INTO t SELECT -1, '$plain', n FROM t WHERE name = '$odd'", "DELETE FROM t WHERE name = '$odd'",
		"UPDATE t SET n = 9 WHERE name = '$other'", "INSERT INTO t SELECT -1, name, n FROM t WHERE name = '$other'",
		"UPDATE t SET name = CONCAT(name, 'y') WHERE id % 10 = 0", "INSERT INTO t VALUES (-1, '$plainy', 1)",
	}[round%6])
	var merged [2]chunk.Addr
	var outcomes [2][]string
	for i, base := range []chunk.Addr{ours, theirs} {
		restart(f)
		s := f.Open(base)
		answer, _, _ := strings.Cut(s.Ask(write), "[") // a duplicate may be named by either spelling
		written, rival := s.MustFlush(), f.Commit(base, "DELETE FROM t WHERE id = 1499")
		restart(f)
		var err error
		merged[i], err = merge.RowChanges(nil).Merge(s.Ctx, f.Store, merge.MergeBranches, base, rival, written)
		require.NoError(f, err, write)
		restart(f)
		outcomes[i] = append(changesBetween(f, base, written), answer,
			f.Open(merged[i]).Ask(spelt("SELECT * FROM t WHERE name IN ('$odd', '$other', '$plainy') ORDER BY id")))
	}
	require.Equal(f, outcomes[0], outcomes[1], write)
	require.Empty(f, changesBetween(f, merged[0], merged[1]), write)
}

func TestEachVersionOfATreeInAnotherOrderIsSortedFromTheLast(t *testing.T) {
	f, chance := tabletest.New(t), rand.New(rand.NewPCG(1, 1))
	names := persianNames(chance, 1500, 10)
	versions := []chunk.Addr{withNames(f, "PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", names)}
	for _, write := range []string{
		"DELETE FROM t WHERE id = 5", "UPDATE t SET n = 0 WHERE id < 100", "DELETE FROM t WHERE id > 40", "INSERT INTO t VALUES (0, 'm', 0)",
	} {
		versions = append(versions, f.Commit(versions[len(versions)-1], write))
	}
	for _, ours := range append(versions, versions[0]) {
		require.Empty(t, changesBetween(f, ours, reordered(f, ours, func(int) bool { return false })))
	}
}

func TestReadersShareOneSortedCopy(t *testing.T) {
	f := tabletest.New(t)
	names := persianNames(rand.New(rand.NewPCG(1, 1)), 6000, 20)
	theirs := reordered(f, withNames(f, "PRIMARY KEY (name), KEY (n)", "utf8mb4_0900_ai_ci", names), func(int) bool { return false })
	restart(f)
	var reading sync.WaitGroup
	for range 4 {
		s := f.Open(theirs)
		reading.Go(func() {
			assert.Equal(t, "6000,17997000", s.Ask("SELECT COUNT(DISTINCT id), CAST(SUM(id) AS SIGNED) FROM t WHERE name > 'a'"))
			for i, name := range names[:50] {
				assert.Equal(t, fmt.Sprint(i), s.Ask("SELECT id FROM t WHERE name = '"+name+"'"))
			}
		})
	}
	reading.Wait()
}

func TestKeysThatOnlyANewerDoltTellsApartAreRefusedByName(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(withNames(f, "PRIMARY KEY (name)", "utf8mb4_0900_bin", []string{"mi a", "mia0", "mi" + nonJoiner + "a"}))
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(t, err)
	definition, relabelled := table.Layout.Definition(), table.Copy()
	definition.Columns[1].SQLType = "varchar(20) COLLATE utf8mb4_unicode_ci"
	relabelled.Layout, err = definition.Build()
	require.NoError(t, err)
	s.Set("t", relabelled)
	s = f.Open(s.MustFlush())
	require.Equal(t, "0; 1; 2", s.Ask("SELECT id FROM t ORDER BY id"))
	for _, statement := range []string{"SELECT id FROM t WHERE name = 'mia'", "INSERT INTO t VALUES (3, 'mia', 0)"} {
		require.Regexp(t, `index PRIMARY \(name\).*invisible character`, s.Ask(statement))
	}
}

type countedChunks struct {
	chunk.ReadWriter
	gets atomic.Int64
}

func (c *countedChunks) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	c.gets.Add(1)
	return c.ReadWriter.Get(ctx, addr)
}

func TestOnlyATreeUnderAUnicodeCollationIsReadWholeAndOnlyOnce(t *testing.T) {
	for collation, isChecked := range map[string]bool{"utf8mb4_0900_ai_ci": true, "utf8mb4_general_ci": false, "utf8mb4_0900_bin": false} {
		f := tabletest.New(t)
		names := persianNames(rand.New(rand.NewPCG(1, 1)), 40_000, 1<<30)
		base := unsealed(f, withNames(f, "PRIMARY KEY (name), KEY (n)", collation, names))
		counted := &countedChunks{ReadWriter: f.Chunks}
		f.Store.Chunks, f.Store.Writable = counted, func() (chunk.ReadWriter, error) { return counted, nil }
		restart(f) // with a cache that is smaller than the trees
		if isChecked {
			f.Commit(base, "DELETE FROM t WHERE name = '"+names[8]+"'")
			counted.gets.Store(0)
		}
		s := f.Open(base)
		s.Must("SELECT * FROM t WHERE name = '"+names[7]+"'", "SELECT * FROM t WHERE name LIKE 'kha12%'",
			"SELECT * FROM t LIMIT 1", "SELECT * FROM t WHERE n = 2 LIMIT 1", "DELETE FROM t WHERE name = '"+names[9]+"'")
		require.Len(t, changesBetween(f, base, s.MustFlush()), 1)
		require.Less(t, counted.gets.Load(), int64(60), "of about 500 nodes, under %s", collation)
	}
}

func TestTheFirstSearchAfterAStartReadsLittleOfATreeThatWasChecked(t *testing.T) {
	f := tabletest.New(t)
	names := persianNames(rand.New(rand.NewPCG(1, 1)), 20_000, 1<<30)
	base := withNames(f, "PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", names)
	counted := &countedChunks{ReadWriter: f.Chunks}
	f.Store.Chunks = counted
	for range 2 {
		restart(f)
		counted.gets.Store(0)
		require.Equal(t, "7", f.Open(base).Ask("SELECT id FROM t WHERE name = '"+names[7]+"'"))
	}
	require.Less(t, counted.gets.Load(), int64(30), "the tree is read again")
}

// A search passes over the odd keys only of those collations that it takes to order texts otherwise than keys.
func TestEveryCollationWithOddKeysHasItsOwnOrderOfTexts(t *testing.T) {
	collations := sql.NewCollationsIterator()
	for collation, more := collations.Next(); more; collation, more = collations.Next() {
		if collation.Sorter == nil {
			continue
		}
		mayBeOdd := tuple.FieldOrder{Collation: tuple.NewCollation(collation.Sorter)}.MayBeOdd()
		isUnicode := strings.HasPrefix(collation.Name, "u") && !strings.HasSuffix(collation.Name, "_bin") &&
			!strings.Contains(collation.Name, "general") && !strings.Contains(collation.Name, "tolower")
		require.Equal(t, isUnicode, mayBeOdd, collation.Name)
		require.True(t, !mayBeOdd || textorder.Of(collation.ID).Plain("a"+nonJoiner+"b") == "ab", collation.Name)
	}
}

// BenchmarkKeysUnderAUnicodeCollation times a lookup on a node that has just started, one on a warm node, and a write.
func BenchmarkKeysUnderAUnicodeCollation(b *testing.B) {
	const count = 500_000
	for _, keys := range []string{"ordinary", "odd", "newer"} {
		f, every := tabletest.New(b), 100
		if keys == "ordinary" {
			every = 2 * count
		}
		names := persianNames(rand.New(rand.NewPCG(1, 1)), count, every)
		head := unsealed(f, withNames(f, "PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", names[:count-1]))
		if keys == "newer" {
			head = reordered(f, head, func(int) bool { return false })
		}
		lookUp := func(s *tabletest.Session, i int) {
			s.Must("SELECT id FROM t WHERE name = '" + names[i*7919%count] + "'")
		}
		b.Run(keys+"/first", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				f.Store.Cache = table.NewCache(256 << 20)
				lookUp(f.Open(head), i)
			}
		})
		b.Run(keys+"/warm", func(b *testing.B) {
			for s, i := f.Open(head), 0; b.Loop(); i++ {
				lookUp(s, i)
			}
		})
		b.Run(keys+"/write", func(b *testing.B) {
			for s, i := f.Open(head), 0; b.Loop(); i++ {
				s.Must(fmt.Sprintf("UPDATE t SET n = %d WHERE name = '%s'", -i, names[i*7919%count]))
				s.MustFlush()
			}
		})
	}
}

// An odd key in an inner node sends ordinary keys astray, and may then leave their path.
func TestKeysThatAnUpgradedDoltMisplacedAreFound(t *testing.T) {
	f, names := tabletest.New(t), persianNames(rand.New(rand.NewPCG(1, 7)), 9000, 1400)
	theirs := reordered(f, withNames(f, "PRIMARY KEY (name)", "utf8mb4_unicode_ci", names), func(i int) bool { return i%2 == 0 })
	for i, name := range names {
		require.Equal(t, fmt.Sprint(i), f.Open(theirs).Ask("SELECT id FROM t WHERE name = '"+name+"'"), name)
	}
}

// rearranged stores a tree of t with the entries that change makes of its own, in that order.
func rearranged(f *tabletest.Fixture, addr chunk.Addr, position int, change func([]tree.Entry) []tree.Entry) chunk.Addr {
	s := f.Open(addr)
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(f, err)
	table = table.Copy()
	ours, err := table.Maps[position].Tree(s.Ctx, &s.Storage, table.Index(position))
	require.NoError(f, err)
	var entries []tree.Entry
	for entry, err := range ours.All(s.Ctx) {
		require.NoError(f, err)
		entries = append(entries, entry)
	}
	asGiven := tree.Tuples(func(context.Context, []byte, []byte) (int, error) { return -1, nil }, nil)
	editor := s.Storage.Source.Empty(asGiven).Edit(f.Chunks)
	for _, entry := range change(entries) {
		require.NoError(f, editor.Put(s.Ctx, entry.Key, entry.Value))
	}
	theirs, err := editor.Finish(s.Ctx)
	require.NoError(f, err)
	table.Maps[position] = edits.FromRoot(theirs.Root)
	s.Set("t", table)
	defer restart(f)
	return unsealed(f, s.MustFlush())
}

// numberedNames rise with their ids.
func numberedNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("n%04d", i))
	}
	return names
}

func TestAStrayIsFoundInATreeWithoutAnOddKey(t *testing.T) {
	for position, keys := range []string{"PRIMARY KEY (name)", "PRIMARY KEY (id), UNIQUE (name)"} {
		f := tabletest.New(t)
		ours := withNames(f, keys, "utf8mb4_0900_ai_ci", numberedNames(1500))
		theirs := rearranged(f, ours, position, func(e []tree.Entry) []tree.Entry {
			return slices.Concat(e[:7], e[8:900], e[7:8], e[900:])
		})
		for round := range 6 {
			requireAlike(f, ours, theirs, "n0007", "n0007", round)
		}
	}
}

// A Dolt that misses a key stores it again, or leaves it when its row goes.
func TestWhatDoltWroteAfterMissingAKeyGivesNoWrongAnswer(t *testing.T) {
	f, names := tabletest.New(t), numberedNames(1500)
	const lookUp = "SELECT id FROM t WHERE name = 'n0007'"
	again := func(e []tree.Entry) []tree.Entry { return slices.Concat(e[:900], e[7:8], e[900:]) }
	s := f.Open(rearranged(f, withNames(f, "PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", names), 0, again))
	require.Regexp(t, `index PRIMARY \(name\).*has a key twice`, s.Ask(lookUp))
	require.Equal(t, "7; 7", s.Ask("SELECT id FROM t WHERE id = 7"))

	indexed := withNames(f, "PRIMARY KEY (id), KEY byname (name)", "utf8mb4_0900_ai_ci", names)
	s = f.Open(rearranged(f, indexed, 0, func(e []tree.Entry) []tree.Entry { return slices.Delete(e, 7, 8) }))
	for _, statement := range []string{lookUp, "SELECT COUNT(*) FROM t WHERE name < 'n001'"} {
		require.Regexp(t, `index byname \(name.*1500 entries for 1499 rows`, s.Ask(statement))
	}
	s.Must("ALTER TABLE t DROP INDEX byname", "ALTER TABLE t ADD INDEX byname (name)")
	require.Empty(t, s.Ask(lookUp))

	s = f.Open(f.Commit(indexed, "INSERT INTO t VALUES (2000, 'n0007', 0)"))
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(t, err)
	definition, relabelled := table.Layout.Definition(), table.Copy()
	definition.Indexes[0].Unique = true
	relabelled.Layout, err = definition.Build()
	require.NoError(t, err)
	s.Set("t", relabelled)
	s = f.Open(s.MustFlush())
	require.Equal(t, "7; 2000", s.Ask(lookUp), "the twins that Dolt let into a unique key")
	require.Equal(t, "7; 2000", s.Ask("SELECT b.id FROM t a JOIN t b ON a.name = b.name WHERE a.id = 7"))
	s.Must("DELETE FROM t WHERE name = 'n0007'")
	require.Empty(t, s.Ask("SELECT id FROM t WHERE id IN (7, 2000)"))
}

// Dolt adds a virtual column without computing it for the rows that are there.
func TestAnIndexIsAuditedWithoutTheFormulasOfOtherColumns(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(f.Commit(chunk.Addr{},
		"CREATE TABLE t (name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, n BIGINT, next BIGINT AS (n + 1), other BIGINT AS (n), KEY (next))",
		"INSERT INTO t (name, n) VALUES ('a', 1), ('b', 9000000000)"))
	table, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(t, err)
	definition, relabelled := table.Layout.Definition(), table.Copy()
	definition.Columns[3].Default = "(n * n)"
	relabelled.Layout, err = definition.Build()
	require.NoError(t, err)
	s.Set("t", relabelled)
	root := s.MustFlush()
	restart(f)
	require.Equal(t, "a", f.Open(root).Ask("SELECT name FROM t WHERE next = 2"))
}
