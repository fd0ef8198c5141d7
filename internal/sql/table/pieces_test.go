package table_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// filling reads chunks into the caller's memory, as a store does.
type filling struct{ *dolttest.Memory }

func (f filling) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	data, err := f.Get(ctx, addr)
	return append(buf[:0], data...), err
}

// asker makes up conditions on the columns of twoCopies.
type asker struct{ *rand.Rand }

func (a asker) pick(choices ...string) string { return choices[a.IntN(len(choices))] }

func (a asker) integer(depth int) string {
	switch {
	case depth > 0 && a.IntN(3) == 0:
		return fmt.Sprintf("(%s %s %s)", a.integer(depth-1), a.pick("+", "-", "*", "%"), a.integer(depth-1))
	case a.IntN(3) == 0:
		return a.pick("0", "1", "7", "-7", "10", "200", "-129", "70000", "4294967295", "9223372036854775807",
			"18446744073709551615", "2.5", "NULL")
	}
	return a.pick("id", "tile", "tiny", "wide", "big", "huge")
}

func (a asker) condition(depth int) string {
	switch choice := a.IntN(10); {
	case choice < 3 && depth > 0:
		return fmt.Sprintf("%s(%s %s %s)", a.pick("", "", "NOT "), a.condition(depth-1), a.pick("AND", "OR"),
			a.condition(depth-1))
	case choice == 3:
		return a.integer(1) + a.pick(" IS NULL", " IS NOT NULL")
	case choice == 4:
		return "name " + a.pick("<", ">=") + " 'N5'"
	}
	return a.integer(2) + a.pick(" = ", " <> ", " < ", " <= ", " > ", " >= ") + a.integer(1)
}

// twoCopies has the same rows in t, and in plain. That has no key, so it is read one entry at a time.
func twoCopies(f *tabletest.Fixture, random *rand.Rand, rows int) chunk.Addr {
	const columns = "tile SMALLINT, tiny TINYINT UNSIGNED, wide INT UNSIGNED, big BIGINT, huge BIGINT UNSIGNED, " +
		"name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, note TEXT"
	s := f.Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, "+columns+", KEY (tile, tiny))",
		"CREATE TABLE plain (id INT NOT NULL, "+columns+")")
	s.Insert("t", rows, func(i int) sql.Row {
		row := sql.Row{
			int32(i - 100), int16(random.IntN(300) - 20), uint8(random.IntN(256)), random.Uint32() >> random.IntN(32),
			[]int64{math.MinInt64, math.MaxInt64, 1<<53 + 1, -7, 0, int64(random.IntN(rows))}[random.IntN(6)],
			random.Uint64() >> random.IntN(64),
			fmt.Sprint("n", random.IntN(1000)),
			strings.Repeat(fmt.Sprint(i), []int{0, 20, 20, 400, 400, 1500}[random.IntN(6)]>>random.IntN(4)),
		}
		if column := random.IntN(3 * len(row)); column > 0 && column < len(row) {
			row[column] = nil
		}
		return row
	})
	s.Must("INSERT INTO plain SELECT * FROM t ORDER BY id DESC") // backwards, and so not in pieces either
	return s.MustFlush()
}

// The reference has its conditions inside IF, where no pushdown and no index sees them, and is joined by hashing.
func TestLongReadsAnswerAsPlainOnesDo(t *testing.T) {
	const rows = 1500
	f, a := tabletest.New(t), asker{rand.New(rand.NewPCG(1, 1))}
	addr := twoCopies(f, a.Rand, rows)
	f.Store.Chunks, f.Store.Cache = filling{f.Chunks}, table.NewCache(256<<10)
	s, found := f.Open(addr), 0
	for compared := 0; compared < 120; {
		from := a.IntN(rows) - 100
		span := a.pick("TRUE", fmt.Sprintf("id BETWEEN %d AND %d", from, from+a.IntN(rows)),
			fmt.Sprintf("(id < 40 OR id > %d)", from),
			fmt.Sprintf("tile > %d", from/9), fmt.Sprintf("tile BETWEEN 5 AND %d AND tiny < 100", from/9))
		selected, where := a.pick("id, name, CRC32(note)", "id, tile, tiny", "id, big"), span+" AND "+a.condition(2)
		want := s.Ask(fmt.Sprintf("SELECT %s FROM plain WHERE IF(%s, 1, 0) ORDER BY id + 0", selected, where))
		got := s.Ask(fmt.Sprintf("SELECT %s FROM t WHERE %s ORDER BY id + 0", selected, where))
		if strings.Contains(want, "errno 1690") { // whether an overflow is met depends on the rows that a plan looks at
			continue
		}
		require.Equal(t, want, got, where)
		compared++
		found += strings.Count(want, ";")
	}
	require.Greater(t, found, 10*rows, "the queries found too little to prove anything")
	require.Equal(t, s.Ask("SELECT * FROM plain ORDER BY id"), s.Ask("SELECT * FROM t"))

	for range 12 {
		on := a.pick("r.id = l.tile", "r.id = l.big", "r.tile = l.id", "r.tile = l.tile AND r.tiny = l.tiny") +
			a.pick("", " AND r.name < l.name")
		join := fmt.Sprintf("SELECT /*+ JOIN_ORDER(l,r) %%s(l,r) */ l.id, r.id, r.name, CRC32(r.note) FROM t l %s "+
			"JOIN %%s r ON %s WHERE l.id < %d ORDER BY l.id + 0, r.id",
			a.pick("INNER", "LEFT"), on, a.IntN(rows/2))
		require.Contains(t, s.Ask("EXPLAIN PLAN "+fmt.Sprintf(join, "LOOKUP_JOIN", "t")), "LookupJoin")
		require.Equal(t, s.Ask(fmt.Sprintf(join, "HASH_JOIN", "plain")),
			s.Ask(fmt.Sprintf(join, "LOOKUP_JOIN", "t")), join)
	}
}

func TestALimitOrAnExtremeReadsLittle(t *testing.T) {
	f := tabletest.New(t)
	addr := manyThings(f, 50_000)
	for _, query := range []string{
		"SELECT * FROM t LIMIT 100", "SELECT MAX(id) FROM t", "SELECT MIN(id) FROM t a WHERE id > 30000",
		"SELECT /*+ LOOKUP_JOIN(l,r) */ r.name FROM t l JOIN t r ON r.id = l.id * 150 LIMIT 3",
	} {
		f.Store.Cache = table.NewCache(32 << 20)
		s := f.Open(addr)
		f.Chunks.Calls()
		s.Must(query)
		gets, _ := f.Chunks.Calls()
		require.Less(t, gets, 30, query)
	}
}
