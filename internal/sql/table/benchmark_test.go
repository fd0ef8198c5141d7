package table_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// BenchmarkTransaction writes a million rows in key order, with random keys in a secondary index.
func BenchmarkTransaction(b *testing.B) {
	const rows = 1_000_000
	for _, setting := range []struct{ memory, perStatement int }{
		{1 << 20, rows}, {8 << 20, rows}, {32 << 20, rows}, {32 << 20, 100},
	} {
		b.Run(fmt.Sprintf("%d MB/%d rows a statement", setting.memory>>20, setting.perStatement), func(b *testing.B) {
			for b.Loop() {
				f := tabletest.New(b)
				f.Store.EditMemory = setting.memory
				s := f.Open(f.Commit(chunk.Addr{},
					"CREATE TABLE t (id INT PRIMARY KEY, tile INT, name VARCHAR(40), KEY (tile))"))
				for first := 0; first < rows; first += setting.perStatement {
					s.Insert("t", setting.perStatement, func(i int) sql.Row {
						return sql.Row{int32(first + i), rand.Int32(), "a place on the map"}
					})
				}
				s.MustFlush()
				_, puts := f.Chunks.Calls()
				b.ReportMetric(float64(puts), "chunks")
			}
		})
	}
}

// BenchmarkOpenAndGet is what a query on the fast path costs here, with everything cached.
func BenchmarkOpenAndGet(b *testing.B) {
	const rows = 100_000
	f := tabletest.New(b)
	addr, ctx := manyThings(f, rows), sql.NewContext(b.Context())
	b.ReportAllocs()
	for b.Loop() {
		root, _ := table.Open(ctx, f.Store, addr)
		t, _, _ := root.Table(ctx, "db", "t")
		found, _ := t.Select(ctx, table.Query{
			Equal: [][]byte{tuple.AppendUint(nil, rand.Uint64N(rows), 4)}, Columns: []int{2},
		})
		if ok, err := found.Advance(ctx); !ok {
			require.FailNow(b, "no row", "%v", err)
		}
	}
}
