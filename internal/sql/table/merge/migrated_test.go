package merge

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// talliedChunks counts the reads.
type talliedChunks struct {
	chunk.ReadWriter
	reads atomic.Int64
}

func (c *talliedChunks) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	c.reads.Add(1)
	return c.ReadWriter.Get(ctx, addr)
}

func TestAMergeAcrossOneSidesMigrationReadsOnlyTheChangedRows(t *testing.T) {
	f := tabletest.New(t)
	rows := make([]string, 20_000)
	for i := range rows {
		rows[i] = fmt.Sprintf("(%d, %d)", i, i)
	}
	base := f.Commit(chunk.Addr{}, "CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY (v))",
		"INSERT INTO t VALUES "+strings.Join(rows, ","))
	migrated := f.Commit(base, "ALTER TABLE t MODIFY id BIGINT", "ALTER TABLE t ADD w INT NOT NULL DEFAULT 2",
		"ALTER TABLE t ADD CHECK (v >= 0)")
	const edit = "UPDATE t SET v = 1 WHERE id = 9000"
	edited, want := f.Commit(base, edit), f.Commit(migrated, edit)
	for _, sides := range [][2]chunk.Addr{{migrated, edited}, {edited, migrated}} {
		chunks, cold := &talliedChunks{ReadWriter: f.Chunks}, f.Store
		cold.Cache, cold.Chunks = table.NewCache(32<<20), chunks
		cold.Writable = func() (chunk.ReadWriter, error) { return chunks, nil }
		merged, err := Choices{}.Merge(f.Open(base).Ctx, cold, Branches{Base: base, Ours: sides[0], Theirs: sides[1]})
		require.NoError(t, err)
		assert.Equal(t, want, merged.Root)
		assert.Less(t, chunks.reads.Load(), int64(30))
	}
}

// BenchmarkAMergeOfAWideTable takes as many cells across an added column, however wide the table is.
func BenchmarkAMergeOfAWideTable(b *testing.B) {
	const cells = 150_000
	for _, width := range []int{300, 3000} {
		b.Run(fmt.Sprint(width, " columns"), func(b *testing.B) {
			f, definition, rows := tabletest.New(b), "id INT PRIMARY KEY", make([]string, cells/width)
			for i := range width {
				definition += fmt.Sprintf(", c%d TINYINT DEFAULT 1", i)
			}
			for i := range rows {
				rows[i] = fmt.Sprintf("(%d)", i)
			}
			base := f.Commit(chunk.Addr{}, "CREATE TABLE t ("+definition+")", "INSERT INTO t (id) VALUES "+strings.Join(rows, ","))
			migrated, edited := f.Commit(base, "ALTER TABLE t ADD w INT DEFAULT 2 FIRST"), f.Commit(base, "UPDATE t SET c0 = 2")
			for b.Loop() {
				_, err := RowChanges{}.Merge(f.Open(base).Ctx, f.Store, MergeBranches, base, migrated, edited)
				require.NoError(b, err)
			}
		})
	}
}
