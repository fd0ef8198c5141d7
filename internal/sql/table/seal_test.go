package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// withMessage replaces the bytes of table t.
func (f *fixture) withMessage(addr chunk.Addr, change func([]byte, serial.Table) []byte) chunk.Addr {
	root, err := commit.LoadRoot(f.Context(), tree.Source{Chunks: f.chunks}, addr)
	require.NoError(f, err)
	stored, err := root.Tables.Addr(f.Context(), "t")
	require.NoError(f, err)
	data, err := f.chunks.Get(f.Context(), stored)
	require.NoError(f, err)
	message, err := serial.DecodeTable(data)
	require.NoError(f, err)
	stored, err = f.chunks.Put(f.Context(), change(data, message))
	require.NoError(f, err)
	root.Tables, err = root.Tables.SetAddrs(f.Context(), f.chunks, map[string]chunk.Addr{"t": stored})
	require.NoError(f, err)
	addr, err = root.Write(f.Context(), f.chunks)
	require.NoError(f, err)
	return addr
}

// unsealed stores t as Dolt or an earlier release would.
func (f *fixture) unsealed(addr chunk.Addr) chunk.Addr {
	return f.withMessage(addr, func(_ []byte, message serial.Table) []byte {
		message.Seal = 0
		return message.Encode()
	})
}

func TestWhatWeWroteIsNotCheckedAfterAStart(t *testing.T) {
	f := newFixture(t)
	made := f.withNames("PRIMARY KEY (name), UNIQUE (id)", "utf8mb4_0900_ai_ci", numberedNames(40_000))
	pushed := f.unsealed(made)
	ours, theirs := f.commit(pushed, "INSERT INTO t VALUES (-1, 'a', 0)"), f.commit(pushed, "DELETE FROM t WHERE id = 9")
	merged, err := RowChanges(nil).Merge(f.open(made).ctx, f.store, MergeBranches, pushed, ours, theirs)
	require.NoError(t, err)
	sealed := map[string]chunk.Addr{"made": made, "written after a push": ours, "merged": merged}
	for _, write := range []string{"UPDATE t SET n = 9 WHERE id = 8", "ALTER TABLE t ADD KEY (n)", "ALTER TABLE t ADD m INT"} {
		f.restart()
		sealed[write] = f.commit(made, write)
	}
	counted := &countedChunks{ReadWriter: f.chunks}
	f.store.Chunks = counted
	reads := func(version chunk.Addr) int64 {
		f.restart()
		counted.gets.Store(0)
		require.Equal(t, "3", f.open(version).ask("SELECT n FROM t WHERE id = 3"))
		f.changesBetween(theirs, ours)
		return counted.gets.Load()
	}
	require.Greater(t, reads(pushed), int64(200))
	for name, version := range sealed {
		require.Less(t, reads(version), int64(40), name)
	}
}

func TestASealCoversOnlyTheTreesThatWereWritten(t *testing.T) {
	f, names := newFixture(t), persianNames(rand.New(rand.NewPCG(1, 1)), 2500, 10)
	before := f.withNames("PRIMARY KEY (id), KEY byname (name), KEY ix (n)", "utf8mb4_0900_ai_ci", names)
	before = f.unsealed(f.commit(before, "ALTER TABLE t ADD m INT"))
	after := f.reordered(f.commit(before, "UPDATE t SET n = 77 WHERE id = 7"), func(i int) bool { return i%2 == 0 })
	written := f.commit(f.withIndexOf(after, before, "ix"), "UPDATE t SET m = 1 WHERE name = '"+names[0]+"'")
	f.restart()
	s := f.open(written)
	require.Regexp(t, disagrees, s.ask("SELECT id FROM t WHERE n = 77"))
	for i, name := range names[:300] {
		require.Equal(t, fmt.Sprint(i), s.ask("SELECT id FROM t WHERE name = '"+name+"'"))
	}
}

// sealOf reads that of table t.
func (f *fixture) sealOf(addr chunk.Addr) (seal serial.Seal) {
	f.withMessage(addr, func(data []byte, message serial.Table) []byte {
		seal = message.Seal
		return data
	})
	return seal
}

func TestNoSealCoversEntriesWithSwappedKeys(t *testing.T) {
	f := newFixture(t)
	empty := f.commit(chunk.Addr{}, "CREATE TABLE t (x INT, y INT, n INT, m INT, PRIMARY KEY (y, x), KEY ix (n))")
	filled := func(dx, dy int32) chunk.Addr {
		s := f.open(empty)
		s.insert("t", 2500, func(i int) sql.Row { return sql.Row{int32(i) + dx, int32(i) + dy, int32(i), nil} })
		return s.flush()
	}
	sound := filled(1, 0)
	require.True(t, f.sealOf(sound).Has(1))
	swapped := f.withIndexOf(sound, filled(0, 1), "ix")
	for _, write := range []string{"UPDATE t SET m = 1 WHERE y = 5", "ALTER TABLE t ADD KEY (m)"} {
		written := f.commit(swapped, write)
		f.restart()
		require.Regexp(t, disagrees, f.open(written).ask("SELECT x, y FROM t WHERE n = 1"), write)
	}
	s := f.open(swapped)
	s.must("INSERT INTO t VALUES (-1, -1, -1, -1)")
	_, err := s.Flush(s.ctx)
	require.Regexp(t, disagrees, err)
}

func TestAnIndexThatComesIntoDoubtIsNotSealedUnchecked(t *testing.T) {
	f := newFixture(t)
	before := f.withNames("PRIMARY KEY (id), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	damaged := f.withIndexOf(f.commit(before, "UPDATE t SET n = 77 WHERE id = 7"), before, "ix")
	written := f.commit(damaged, "ALTER TABLE t ADD KEY (name)", "INSERT INTO t VALUES (-1, 'a', 0)")
	f.restart()
	require.Equal(t, "7", f.open(written).ask("SELECT id FROM t WHERE n = 77"))
}

func TestAMergeByTreesSealsOnlyWhatItHasChecked(t *testing.T) {
	f := newFixture(t)
	base := f.unsealed(f.withNames("PRIMARY KEY (id), KEY (name), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500)))
	ours, theirs := f.commit(base, "UPDATE t SET n = 77 WHERE id < 100"), f.commit(base, "UPDATE t SET n = 88 WHERE id >= 2400")
	merge := func(ours, theirs chunk.Addr) (chunk.Addr, error) {
		f.restart()
		defer f.restart()
		return RowChanges(nil).Merge(f.open(base).ctx, f.store, MergeBranches, base, ours, theirs)
	}
	merged, err := merge(ours, theirs)
	require.NoError(t, err)
	require.Equal(t, serial.Seal(0).With(1).With(2), f.sealOf(merged))

	damaged := f.withIndexOf(theirs, base, "ix")
	for _, sides := range [][2]chunk.Addr{{ours, damaged}, {damaged, ours}} {
		answer := "100"
		if merged, err := merge(sides[0], sides[1]); err != nil {
			require.Regexp(t, disagrees, err)
		} else {
			answer = f.open(merged).ask("SELECT COUNT(*) FROM t WHERE n = 88")
		}
		require.Equal(t, "100", answer)
	}
}

func TestAFalseSealVouchesForNoOtherTable(t *testing.T) {
	f := newFixture(t)
	before := f.withNames("PRIMARY KEY (name), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	damaged := f.withIndexOf(f.commit(before, "UPDATE t SET n = 77 WHERE id = 7"), before, "ix")
	f.open(f.withMessage(damaged, func(_ []byte, message serial.Table) []byte {
		message.Seal = serial.Seal(0).With(0).With(1)
		return message.Encode()
	})).must("SELECT id FROM t WHERE n = 77")
	require.Regexp(t, disagrees, f.open(damaged).ask("SELECT id FROM t WHERE n = 77"))
}

func TestAFalseSealHidesNoRow(t *testing.T) {
	f := newFixture(t)
	before := f.withNames("PRIMARY KEY (name), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	damaged := f.withIndexOf(f.commit(before, "UPDATE t SET n = 77777 WHERE id = 7"), before, "ix")
	forged := f.withMessage(damaged, func(_ []byte, message serial.Table) []byte {
		message.Seal = serial.Seal(0).With(0).With(1)
		return message.Encode()
	})
	answer := f.open(forged).ask("SELECT id FROM t WHERE n = 77777")
	knownbug.Open(t, "forged-seal-is-believed", "the search missed the row", func(t require.TestingT) {
		require.NotEmpty(t, answer, "the search missed the row")
	})
}

func TestASealBreaksIfTheSchemaIsChangedInPlace(t *testing.T) {
	message := serial.Table{Schema: chunk.Addr{1, 2, 3}, Rows: []byte("rows"), Seal: serial.Seal(0).With(2).With(64)}
	data := message.Encode()
	decoded, err := serial.DecodeTable(data)
	require.NoError(t, err)
	require.True(t, decoded.Seal.Has(2))
	require.False(t, decoded.Seal.Has(0) || decoded.Seal.Has(64))
	data[bytes.Index(data, message.Schema[:])]++
	decoded, err = serial.DecodeTable(data)
	require.NoError(t, err)
	require.Zero(t, decoded.Seal)
}

func TestASealIsNoChangeToAMerge(t *testing.T) {
	f := newFixture(t)
	sealed := f.withNames("PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	base, plain := f.commit(sealed, "DROP TABLE t"), f.unsealed(sealed)
	require.NotEqual(t, sealed, plain)
	_, err := RowChanges(nil).Merge(f.open(base).ctx, f.store, MergeBranches, base, sealed, plain)
	require.NoError(t, err, "both sides created the same table")
}

func TestAWriteThatChangesNothingAddsNoSeal(t *testing.T) {
	f := newFixture(t)
	pushed := f.unsealed(f.withNames("PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(2500)))
	for _, writes := range [][]string{
		{"REPLACE INTO t SELECT * FROM t WHERE id = 7"},
		{"INSERT INTO t VALUES (-1, 'a', 0)", "DELETE FROM t WHERE id = -1"},
		{"ALTER TABLE t DROP KEY name", "ALTER TABLE t ADD KEY (name)"},
	} {
		s := f.open(pushed)
		s.must(writes...)
		assert.Equal(t, pushed, s.flush(), writes)
	}
}

func BenchmarkFirstSearchAfterAStart(b *testing.B) {
	for _, rows := range []int{20_000, 200_000, 2_000_000} {
		f := newFixture(b)
		sealed := f.withNames("PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(rows))
		for _, version := range []chunk.Addr{f.unsealed(sealed), sealed} {
			b.Run(fmt.Sprintf("rows=%d/sealed=%t", rows, version == sealed), func(b *testing.B) {
				for b.Loop() {
					f.restart()
					require.Empty(b, f.open(version).ask("SELECT n FROM t WHERE name = 'new'"))
				}
			})
		}
	}
}

// BenchmarkACommitOfOneRow updates an indexed name, in a table that was sealed before.
func BenchmarkACommitOfOneRow(b *testing.B) {
	const rows = 200_000
	f := newFixture(b)
	f.store.Cache = NewCache(256 << 20)
	head := f.withNames("PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(rows))
	for i := 0; b.Loop(); i++ {
		head = f.commit(head, fmt.Sprintf("UPDATE t SET name = 'x%d' WHERE id = %d", i, i*7919%rows))
	}
}
