package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// BenchmarkTransaction writes a million rows in key order, with random keys in a secondary index.
func BenchmarkTransaction(b *testing.B) {
	const rows = 1_000_000
	for _, setting := range []struct{ memory, perStatement int }{
		{1 << 20, rows}, {8 << 20, rows}, {32 << 20, rows}, {32 << 20, 100},
	} {
		b.Run(fmt.Sprintf("%d MB/%d rows a statement", setting.memory>>20, setting.perStatement), func(b *testing.B) {
			for b.Loop() {
				f := newFixture(b)
				f.store.EditMemory = setting.memory
				s := f.open(f.commit(chunk.Addr{},
					"CREATE TABLE t (id INT PRIMARY KEY, tile INT, name VARCHAR(40), KEY (tile))"))
				for first := 0; first < rows; first += setting.perStatement {
					s.insert("t", setting.perStatement, func(i int) sql.Row {
						return sql.Row{int32(first + i), rand.Int32(), "a place on the map"}
					})
				}
				s.flush()
				_, puts := f.chunks.Calls()
				b.ReportMetric(float64(puts), "chunks")
			}
		})
	}
}

// BenchmarkOpenAndGet is what a query on the fast path costs here, with everything cached.
func BenchmarkOpenAndGet(b *testing.B) {
	const rows = 100_000
	f := newFixture(b)
	addr, ctx := manyThings(f, rows), sql.NewContext(b.Context())
	b.ReportAllocs()
	for b.Loop() {
		root, _ := Open(ctx, f.store, addr)
		table, _, _ := root.Table(ctx, "db", "t")
		found, _ := table.Select(ctx, Query{
			Equal: [][]byte{tuple.AppendUint(nil, rand.Uint64N(rows), 4)}, Columns: []int{2},
		})
		if ok, err := found.Advance(ctx); !ok {
			require.FailNow(b, "no row", "%v", err)
		}
	}
}
