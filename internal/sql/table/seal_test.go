package table_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// withMessage replaces the bytes of table t.
func withMessage(f *tabletest.Fixture, addr chunk.Addr, change func([]byte, serial.Table) []byte) chunk.Addr {
	root, err := commit.LoadRoot(f.Context(), tree.Source{Chunks: f.Chunks}, addr)
	require.NoError(f, err)
	stored, err := root.Tables.Addr(f.Context(), "t")
	require.NoError(f, err)
	data, err := f.Chunks.Get(f.Context(), stored)
	require.NoError(f, err)
	message, err := serial.DecodeTable(data)
	require.NoError(f, err)
	stored, err = f.Chunks.Put(f.Context(), change(data, message))
	require.NoError(f, err)
	root.Tables, err = root.Tables.SetAddrs(f.Context(), f.Chunks, map[string]chunk.Addr{"t": stored})
	require.NoError(f, err)
	addr, err = root.Write(f.Context(), f.Chunks)
	require.NoError(f, err)
	return addr
}

// unsealed stores t as Dolt or an earlier release would.
func unsealed(f *tabletest.Fixture, addr chunk.Addr) chunk.Addr {
	return withSeal(f, addr, 0)
}

func TestWhatWeWroteIsNotCheckedAfterAStart(t *testing.T) {
	f := tabletest.New(t)
	made := withNames(f, "PRIMARY KEY (name), UNIQUE (id)", "utf8mb4_0900_ai_ci", numberedNames(40_000))
	pushed := unsealed(f, made)
	ours, theirs := f.Commit(pushed, "INSERT INTO t VALUES (-1, 'a', 0)"), f.Commit(pushed, "DELETE FROM t WHERE id = 9")
	merged, err := merge.RowChanges(nil).Merge(f.Open(made).Ctx, f.Store, merge.MergeBranches, pushed, ours, theirs)
	require.NoError(t, err)
	sealed := map[string]chunk.Addr{"made": made, "written after a push": ours, "merged": merged}
	for _, write := range []string{"UPDATE t SET n = 9 WHERE id = 8", "ALTER TABLE t ADD KEY (n)", "ALTER TABLE t ADD m INT"} {
		restart(f)
		sealed[write] = f.Commit(made, write)
	}
	counted := &countedChunks{ReadWriter: f.Chunks}
	f.Store.Chunks = counted
	reads := func(version chunk.Addr) int64 {
		restart(f)
		counted.gets.Store(0)
		require.Equal(t, "3", f.Open(version).Ask("SELECT n FROM t WHERE id = 3"))
		changesBetween(f, theirs, ours)
		return counted.gets.Load()
	}
	require.Greater(t, reads(pushed), int64(200))
	for name, version := range sealed {
		require.Less(t, reads(version), int64(40), name)
	}
}

func TestASealCoversOnlyTheTreesThatWereWritten(t *testing.T) {
	f, names := tabletest.New(t), persianNames(rand.New(rand.NewPCG(1, 1)), 2500, 10)
	before := withNames(f, "PRIMARY KEY (id), KEY byname (name), KEY ix (n)", "utf8mb4_0900_ai_ci", names)
	before = unsealed(f, f.Commit(before, "ALTER TABLE t ADD m INT"))
	after := reordered(f, f.Commit(before, "UPDATE t SET n = 77 WHERE id = 7"), func(i int) bool { return i%2 == 0 })
	written := f.Commit(withIndexOf(f, after, before, "ix"), "UPDATE t SET m = 1 WHERE name = '"+names[0]+"'")
	restart(f)
	s := f.Open(written)
	require.Regexp(t, disagrees, s.Ask("SELECT id FROM t WHERE n = 77"))
	for i, name := range names[:300] {
		require.Equal(t, fmt.Sprint(i), s.Ask("SELECT id FROM t WHERE name = '"+name+"'"))
	}
}

// sealOf reads that of table t.
func sealOf(f *tabletest.Fixture, addr chunk.Addr) (seal serial.Seal) {
	withMessage(f, addr, func(data []byte, message serial.Table) []byte {
		seal = message.Seal
		return data
	})
	return seal
}

func TestNoSealCoversEntriesWithSwappedKeys(t *testing.T) {
	f := tabletest.New(t)
	empty := f.Commit(chunk.Addr{}, "CREATE TABLE t (x INT, y INT, n INT, m INT, PRIMARY KEY (y, x), KEY ix (n))")
	filled := func(dx, dy int32) chunk.Addr {
		s := f.Open(empty)
		s.Insert("t", 2500, func(i int) sql.Row { return sql.Row{int32(i) + dx, int32(i) + dy, int32(i), nil} })
		return s.MustFlush()
	}
	sound := filled(1, 0)
	require.True(t, sealOf(f, sound).Has(1))
	swapped := withIndexOf(f, sound, filled(0, 1), "ix")
	for _, write := range []string{"UPDATE t SET m = 1 WHERE y = 5", "ALTER TABLE t ADD KEY (m)"} {
		written := f.Commit(swapped, write)
		restart(f)
		require.Regexp(t, disagrees, f.Open(written).Ask("SELECT x, y FROM t WHERE n = 1"), write)
	}
	s := f.Open(swapped)
	s.Must("INSERT INTO t VALUES (-1, -1, -1, -1)")
	_, err := s.Flush(s.Ctx)
	require.Regexp(t, disagrees, err)
}

func TestAnIndexThatComesIntoDoubtIsNotSealedUnchecked(t *testing.T) {
	f := tabletest.New(t)
	before := withNames(f, "PRIMARY KEY (id), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	damaged := withIndexOf(f, f.Commit(before, "UPDATE t SET n = 77 WHERE id = 7"), before, "ix")
	written := f.Commit(damaged, "ALTER TABLE t ADD KEY (name)", "INSERT INTO t VALUES (-1, 'a', 0)")
	restart(f)
	require.Equal(t, "7", f.Open(written).Ask("SELECT id FROM t WHERE n = 77"))
}

func TestAMergeByTreesSealsOnlyWhatItHasChecked(t *testing.T) {
	f := tabletest.New(t)
	base := unsealed(f, withNames(f, "PRIMARY KEY (id), KEY (name), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500)))
	ours, theirs := f.Commit(base, "UPDATE t SET n = 77 WHERE id < 100"), f.Commit(base, "UPDATE t SET n = 88 WHERE id >= 2400")
	doMerge := func(ours, theirs chunk.Addr) (chunk.Addr, error) {
		restart(f)
		defer restart(f)
		return merge.RowChanges(nil).Merge(f.Open(base).Ctx, f.Store, merge.MergeBranches, base, ours, theirs)
	}
	merged, err := doMerge(ours, theirs)
	require.NoError(t, err)
	require.Equal(t, serial.Seal(0).With(1).With(2), sealOf(f, merged))

	damaged := withIndexOf(f, theirs, base, "ix")
	for _, sides := range [][2]chunk.Addr{{ours, damaged}, {damaged, ours}} {
		answer := "100"
		if merged, err := doMerge(sides[0], sides[1]); err != nil {
			require.Regexp(t, disagrees, err)
		} else {
			answer = f.Open(merged).Ask("SELECT COUNT(*) FROM t WHERE n = 88")
		}
		require.Equal(t, "100", answer)
	}
}

func TestAFalseSealVouchesForNoOtherTable(t *testing.T) {
	f := tabletest.New(t)
	before := withNames(f, "PRIMARY KEY (name), KEY ix (n)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	damaged := withIndexOf(f, f.Commit(before, "UPDATE t SET n = 77 WHERE id = 7"), before, "ix")
	f.Open(withMessage(f, damaged, func(_ []byte, message serial.Table) []byte {
		message.Seal = serial.Seal(0).With(0).With(1)
		return message.Encode()
	})).Must("SELECT id FROM t WHERE n = 77")
	require.Regexp(t, disagrees, f.Open(damaged).Ask("SELECT id FROM t WHERE n = 77"))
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
	f := tabletest.New(t)
	sealed := withNames(f, "PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(2500))
	base, plain := f.Commit(sealed, "DROP TABLE t"), unsealed(f, sealed)
	require.NotEqual(t, sealed, plain)
	_, err := merge.RowChanges(nil).Merge(f.Open(base).Ctx, f.Store, merge.MergeBranches, base, sealed, plain)
	require.NoError(t, err, "both sides created the same table")
}

func TestAWriteThatChangesNothingAddsNoSeal(t *testing.T) {
	f := tabletest.New(t)
	pushed := unsealed(f, withNames(f, "PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(2500)))
	for _, writes := range [][]string{
		{"REPLACE INTO t SELECT * FROM t WHERE id = 7"},
		{"INSERT INTO t VALUES (-1, 'a', 0)", "DELETE FROM t WHERE id = -1"},
		{"ALTER TABLE t DROP KEY name", "ALTER TABLE t ADD KEY (name)"},
	} {
		s := f.Open(pushed)
		s.Must(writes...)
		assert.Equal(t, pushed, s.MustFlush(), writes)
	}
}

func BenchmarkFirstSearchAfterAStart(b *testing.B) {
	for _, rows := range []int{20_000, 200_000, 2_000_000} {
		f := tabletest.New(b)
		sealed := withNames(f, "PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(rows))
		for _, version := range []chunk.Addr{unsealed(f, sealed), sealed} {
			b.Run(fmt.Sprintf("rows=%d/sealed=%t", rows, version == sealed), func(b *testing.B) {
				for b.Loop() {
					restart(f)
					require.Empty(b, f.Open(version).Ask("SELECT n FROM t WHERE name = 'new'"))
				}
			})
		}
	}
}

// BenchmarkACommitOfOneRow updates an indexed name, in a table that was sealed before.
func BenchmarkACommitOfOneRow(b *testing.B) {
	const rows = 200_000
	f := tabletest.New(b)
	f.Store.Cache = table.NewCache(256 << 20)
	head := withNames(f, "PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(rows))
	for i := 0; b.Loop(); i++ {
		head = f.Commit(head, fmt.Sprintf("UPDATE t SET name = 'x%d' WHERE id = %d", i, i*7919%rows))
	}
}
