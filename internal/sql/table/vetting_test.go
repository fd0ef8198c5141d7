package table_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

func vet(f *tabletest.Fixture, root chunk.Addr, parents ...chunk.Addr) error {
	restart(f)
	return table.Arrival{Store: f.Store, Root: root, Parents: parents, Earlier: f.Store}.Vet(f.Context())
}

func withSeal(f *tabletest.Fixture, addr chunk.Addr, seal serial.Seal) chunk.Addr {
	return withMessage(f, addr, func(_ []byte, message serial.Table) []byte {
		message.Seal = seal
		return message.Encode()
	})
}

// withEntries stores one tree of t anew, with its entries in whatever order change leaves them.
func withEntries(f *tabletest.Fixture, addr chunk.Addr, position int, change func([]tree.Entry) []tree.Entry) chunk.Addr {
	s := f.Open(addr)
	contents, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(f, err)
	stored, err := contents.Maps[position].Tree(s.Ctx, &s.Storage, contents.Index(position))
	require.NoError(f, err)
	var entries []tree.Entry
	for entry, err := range stored.All(s.Ctx) {
		require.NoError(f, err)
		entries = append(entries, entry)
	}
	places := map[string]int{}
	editor := s.Storage.Source.Empty(tree.Tuples(func(_ context.Context, a, b []byte) (int, error) {
		return places[string(a)] - places[string(b)], nil
	}, nil)).Edit(f.Chunks)
	for i, entry := range change(entries) {
		places[string(entry.Key)] = i
		require.NoError(f, editor.Put(s.Ctx, entry.Key, entry.Value))
	}
	made, err := editor.Finish(s.Ctx)
	require.NoError(f, err)
	contents = contents.Copy()
	contents.Maps[position] = edits.FromRoot(made.Root)
	s.Set("t", contents)
	defer forgetTables(f)
	return withSeal(f, s.MustFlush(), sealOf(f, addr))
}

func TestAFalseSealHidesNoRow(t *testing.T) {
	f := tabletest.New(t)
	before := withNames(f, "PRIMARY KEY (name), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	after := f.Commit(before, "UPDATE t SET n = 77777 WHERE id = 7")
	damaged := withIndexOf(f, after, before, "ix")
	require.NoError(t, vet(f, damaged, before), "its readers check it")
	forged := withSeal(f, damaged, sealOf(f, after))
	for _, parent := range []chunk.Addr{{}, before, unsealed(f, before), after, damaged} {
		require.ErrorIs(t, vet(f, forged, parent), table.ErrUnsound)
		require.NoError(t, vet(f, after, parent))
	}
}

// Neither a mirror's tables nor those that are stored already pass through Vet. A refusal would be right too.
func TestAFalseSealThatWasNeverVettedHidesNoRow(t *testing.T) {
	f := tabletest.New(t)
	before := withNames(f, "PRIMARY KEY (name), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	after := f.Commit(before, "UPDATE t SET n = 77777 WHERE id = 7")
	forged := withSeal(f, withIndexOf(f, after, before, "ix"), sealOf(f, after))
	restart(f)
	s := f.Open(forged)
	require.Equal(t, "7", s.Ask("SELECT id FROM t WHERE n + 0 = 77777"))
	answer := s.Ask("SELECT id FROM t WHERE n = 77777")
	knownbug.Open(t, "unvetted-seal-is-believed", "the search missed the row", func(t require.TestingT) {
		require.NotEmpty(t, answer, "the search missed the row")
	})

	rebuilt := f.Commit(forged, "ALTER TABLE t DROP KEY ix", "ALTER TABLE t ADD KEY ix (n)")
	require.Equal(t, "7", f.Open(rebuilt).Ask("SELECT id FROM t WHERE n = 77777"))
}

func TestNoEntryArrivesLostOrOutOfPlace(t *testing.T) {
	for seed, keys := range []string{"PRIMARY KEY (id), KEY (n)", "PRIMARY KEY (name), UNIQUE (id)", "PRIMARY KEY (id), KEY (name(9))", "KEY (id)"} {
		t.Run(keys, func(t *testing.T) {
			t.Parallel()
			f, chance := tabletest.New(t), rand.New(rand.NewPCG(uint64(seed), 0))
			before := withNames(f, keys, "utf8mb4_0900_ai_ci", numberedNames(3000))
			for round := range 40 {
				after := f.Commit(before, fmt.Sprintf("DELETE FROM t WHERE id = %d", chance.IntN(3000)),
					fmt.Sprintf("UPDATE t SET n = n + 1 WHERE id %% 700 = %d", round), fmt.Sprintf("INSERT INTO t VALUES (-1 - %d, 'x%[1]d', 3)", round))
				require.NoError(t, vet(f, after, before))
				position := round % 2
				forged := withEntries(f, after, position, func(entries []tree.Entry) []tree.Entry {
					at, count := chance.IntN(len(entries)-600), []int{1, 1, 500}[chance.IntN(3)]
					moved := slices.Clone(entries[at : at+count])
					if entries = slices.Delete(entries, at, at+count); position > 0 && round%4 == 1 {
						return entries
					}
					return slices.Insert(entries, (at+1+chance.IntN([]int{1, len(entries)}[chance.IntN(2)]))%(len(entries)+1), moved...)
				})
				require.ErrorIs(t, vet(f, forged, before), table.ErrUnsound, round)
				require.ErrorIs(t, vet(f, forged), table.ErrUnsound, round)
				before = after
			}
		})
	}
}

func TestNoInnerKeyArrivesThatMisleadsASearch(t *testing.T) {
	for _, key := range []string{"id", "id, name"} {
		f := tabletest.New(t)
		before := unsealed(f, withNames(f, "PRIMARY KEY ("+key+")", "utf8mb4_0900_ai_ci", numberedNames(3000)))
		forged := withMessage(f, before, func(_ []byte, message serial.Table) []byte {
			root, err := serial.DecodeNode(message.Rows)
			require.NoError(t, err)
			message.Rows = bytes.Clone(message.Rows)
			message.Rows[bytes.Index(message.Rows, root.Keys)]--
			return message.Encode()
		})
		require.ErrorIs(t, vet(f, forged, before), table.ErrUnsound)
	}
}

func TestWhatDoltLeavesInATableWithoutAKeyMayArrive(t *testing.T) {
	f := tabletest.New(t)
	before := withNames(f, "KEY ix (id)", "utf8mb4_0900_bin", numberedNames(100))
	leftover := withIndexOf(f, before, f.Commit(before, "INSERT INTO t VALUES (777, 'x', 0)"), "ix")
	require.NoError(t, vet(f, leftover, before))
	require.NoError(t, vet(f, leftover))
}

// computedAs has a row and its entry as one definition computes them, under another that Dolt takes to mean the same.
func computedAs(f *tabletest.Fixture, declared, inDolt, value string) chunk.Addr {
	const create = "CREATE TABLE t (%s, KEY ix (w))"
	var schema chunk.Addr
	withMessage(f, f.Commit(chunk.Addr{}, fmt.Sprintf(create, declared)), func(data []byte, message serial.Table) []byte {
		schema = message.Schema
		return data
	})
	filled := f.Commit(chunk.Addr{}, fmt.Sprintf(create, inDolt), "INSERT INTO t (id, v) VALUES (1, "+value+")")
	return withMessage(f, filled, func(_ []byte, message serial.Table) []byte {
		message.Schema, message.Seal = schema, 0
		return message.Encode()
	})
}

func TestAnIndexMayArriveWhoseFormulaFailsOnlyHere(t *testing.T) {
	for _, id := range []string{"id INT PRIMARY KEY", "id INT"} {
		f := tabletest.New(t)
		const declared, inDolt = ", v INT UNSIGNED, w BIGINT AS (v - 5)", ", v INT, w BIGINT AS (v - 5)"
		failing := computedAs(f, id+declared, id+inDolt, "1")
		require.Contains(t, f.Open(failing).Ask("SELECT w FROM t"), "BIGINT UNSIGNED")
		require.NoError(t, vet(f, failing))
		require.ErrorIs(t, vet(f, withIndexOf(f, failing, computedAs(f, id+declared, id+inDolt, "2"), "ix")), table.ErrUnsound)
	}
}

func TestNoSearchMissesATextThatDoltComputedOtherwise(t *testing.T) {
	const id = "id INT PRIMARY KEY, "
	for _, c := range []struct{ declared, inDolt, sound, odd string }{
		{"v VARCHAR(9), w CHAR(9) AS (v)", "v VARCHAR(9), w VARCHAR(9) AS (v)", "'a'", "'a '"},
		{"v JSON, w VARCHAR(9) AS (v->>'$.x')", "v JSON, w VARCHAR(9) AS (LOWER(v->>'$.x'))", `'{"x": "a"}'`, `'{"x": "A"}'`},
	} {
		f := tabletest.New(t)
		sound, odd := computedAs(f, id+c.declared, id+c.inDolt, c.sound), computedAs(f, id+c.declared, id+c.inDolt, c.odd)
		require.NoError(t, vet(f, odd), "its readers check it")
		require.Equal(t, "1", f.Open(sound).Ask("SELECT id FROM t WHERE w = 'a'"))
		value := f.Open(odd).Ask("SELECT w FROM t")
		require.Regexp(t, disagrees, f.Open(odd).Ask("SELECT id FROM t WHERE w = '"+value+"'"))
	}
}

func TestAnArrivalCostsWhatItHasChanged(t *testing.T) {
	f := tabletest.New(t)
	before := withNames(f, "PRIMARY KEY (id), KEY (name), KEY (n)", "utf8mb4_0900_ai_ci", numberedNames(40_000))
	counted := &countedChunks{ReadWriter: f.Chunks}
	f.Store.Chunks = counted
	const update = "UPDATE t SET name = 'a', n = 9 WHERE id = 8"
	for _, write := range []string{update, "RENAME TABLE t TO u", "ALTER TABLE t ADD m INT", "ALTER TABLE t RENAME COLUMN n TO m"} {
		after := f.Commit(before, write)
		counted.gets.Store(0)
		require.NoError(t, vet(f, after, before))
		require.Less(t, counted.gets.Load(), int64(50), write)
	}
	pushed := unsealed(f, before)
	written := f.Commit(pushed, update)
	require.NoError(t, vet(f, written, pushed))
	counted.gets.Store(0)
	fresh := table.Store{Cache: table.NewCache(1 << 20), Chunks: counted}
	require.NoError(t, table.Arrival{Store: fresh, Root: written, Parents: []chunk.Addr{pushed}, Earlier: f.Store}.Vet(t.Context()))
	require.Less(t, counted.gets.Load(), int64(50), "a base without a seal is read whole only once")
}

func BenchmarkVetting(b *testing.B) {
	f := tabletest.New(b)
	before := withNames(f, "PRIMARY KEY (id), KEY (name), KEY (n)", "utf8mb4_0900_bin", numberedNames(1_000_000))
	after := f.Commit(before, "UPDATE t SET name = 'a', n = 9 WHERE id = 8")
	for name, parent := range map[string]chunk.Addr{"one row": before, "a million rows": {}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, vet(f, after, parent))
			}
		})
	}
}

// failingGetter gives only so many chunks.
type failingGetter struct {
	chunk.Getter
	left atomic.Int64
}

var errNoMoreChunks = errors.New("no more chunks")

func (g *failingGetter) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if g.left.Add(-1) < 0 {
		return nil, errNoMoreChunks
	}
	return g.Getter.Get(ctx, addr)
}

func TestVettingReportsWhicheverReadFails(t *testing.T) {
	f := tabletest.New(t)
	before := withNames(f, "PRIMARY KEY (id), KEY (n)", "utf8mb4_0900_ai_ci", numberedNames(12))
	after := f.Commit(before, "UPDATE t SET n = 77777 WHERE id = 7")
	for reads := int64(0); ; reads++ {
		restart(f)
		store, getter := f.Store, &failingGetter{Getter: f.Store.Chunks}
		getter.left.Store(reads)
		store.Chunks = getter
		err := table.Arrival{Store: store, Root: after, Parents: []chunk.Addr{before}, Earlier: store}.Vet(f.Context())
		if err == nil {
			require.Positive(t, reads)
			return
		}
		require.ErrorIs(t, err, errNoMoreChunks, "after %d reads", reads)
	}
}

// Dolt's merge leaves the NULLs out of a unique index that only one side has.
func TestAUniqueIndexWithoutItsNullsIsTakenAndMadeAgain(t *testing.T) {
	for _, collation := range []string{"utf8mb4_0900_bin", "utf8mb4_0900_ai_ci"} {
		f := tabletest.New(t)
		whole := f.Commit(chunk.Addr{}, "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9), n INT, UNIQUE (code)) COLLATE "+collation,
			"INSERT INTO t VALUES (1, 'a', 0), (2, NULL, 0), (3, NULL, 0), (4, 'b', 0)")
		pulled := unsealed(f, withEntries(f, whole, 1, func(entries []tree.Entry) []tree.Entry { return entries[2:] }))
		require.NoError(t, vet(f, pulled, whole))
		for query, want := range map[string]string{
			"SELECT COUNT(*) FROM t WHERE code IS NULL": "2", "SELECT id FROM t ORDER BY code, id LIMIT 1": "2",
			"SELECT id FROM t WHERE code = 'b'": "4",
		} {
			require.Equal(t, want, f.Open(pulled).Ask(query), query)
		}
		require.Contains(t, f.Open(pulled).Ask("INSERT INTO t VALUES (5, 'a', 0)"), "duplicate")
		s := f.Open(pulled)
		s.Must("CREATE TABLE c (code VARCHAR(9), FOREIGN KEY (code) REFERENCES t (code)) COLLATE "+collation, "INSERT INTO c VALUES ('b')")
		require.Contains(t, s.Ask("INSERT INTO c VALUES ('x')"), "cannot add or update")
		for _, write := range []string{"UPDATE t SET n = 1 WHERE code IS NULL", "ALTER TABLE t ADD KEY (n)", "DELETE FROM t WHERE id = 2"} {
			mended := f.Commit(pulled, write)
			require.Equal(t, f.Commit(whole, write), mended, write)
			require.NoError(t, vet(f, mended, pulled))
		}
	}
}
