package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	f, names := newFixture(t), persianNames(rand.New(rand.NewPCG(1, 1)), fewestSealedRows+500, 10)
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

func TestAGraftOfSoundTreesIsSound(t *testing.T) {
	f := newFixture(t)
	base := f.withNames("PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(5000))
	rowsOf := func(s *session) *contents {
		table, err := s.table("t").writable(s.ctx)
		require.NoError(t, err)
		return table
	}
	s, head := f.open(base), rowsOf(f.open(f.commit(base, "UPDATE t SET n = 9 WHERE id = 8")))
	built, index := rowsOf(f.open(f.commit(base, "UPDATE t SET n = 9 WHERE id = 4000"))), head.layout.Primary
	grafted, err := rowsOf(s).maps[0].GraftOnto(s.ctx, &s.storage, index, head.maps[0], built.maps[0])
	require.NoError(t, err)
	require.NotEqual(t, head.maps[0].StoredRoot(), grafted.StoredRoot())
	require.True(t, grafted.IsSound(index))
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
	sealed := f.withNames("PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(fewestSealedRows))
	base, plain := f.commit(sealed, "DROP TABLE t"), f.unsealed(sealed)
	require.NotEqual(t, sealed, plain)
	_, err := RowChanges(nil).Merge(f.open(base).ctx, f.store, MergeBranches, base, sealed, plain)
	require.NoError(t, err, "both sides created the same table")
}

func TestAWriteThatChangesNothingAddsNoSeal(t *testing.T) {
	f := newFixture(t)
	pushed := f.unsealed(f.withNames("PRIMARY KEY (id), KEY (name)", "utf8mb4_0900_ai_ci", numberedNames(fewestSealedRows)))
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
