package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestDirectTotalsAnswerAsTheEngineDoes is TestDirectPathAnswersAsTheEngineDoes for aggregates.
func TestDirectTotalsAnswerAsTheEngineDoes(t *testing.T) {
	node := newNode(t)
	fast, full := serve(t, Options{Node: fillingNode{node}, CacheBytes: 16 << 10}),
		serve(t, Options{Node: node, engineOnly: true})
	g := generator{Rand: rand.New(rand.NewPCG(1, 2))}
	c := fast.withTable()
	g.fill(c)
	c.must("CREATE TABLE wide (id INT PRIMARY KEY, tile BIGINT, name VARCHAR(4), code INT UNSIGNED, price BIGINT "+
		"UNSIGNED, note BOOLEAN)",
		`INSERT INTO wide WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 70)
			SELECT a.i * 71 + b.i - 10, IF(b.i % 9, b.i - 30, IF(b.i % 2, 9223372036854775807, -4000000000000000000)),
			NULLIF(b.i, 12), 4294967295 - b.i,
			18446744073709551615, b.i % 2 FROM n a, n b`)
	a, fromFast := record(fast)
	b, fromFull := record(full)
	const statements = 2000
	for range statements {
		g.args, g.prepared = nil, g.IntN(3) == 0
		var totals []string
		for range 1 + g.IntN(3) {
			column := g.mostly(g.pick("id", "tile", "name", "TILE"), "code", "price", "note", "missing",
				"DISTINCT tile", "id + 1", "*")
			total := fmt.Sprintf("%s(%s)", g.pick("COUNT", "SUM", "AVG", "MIN", "max"), column)
			totals = append(totals,
				g.mostly(g.pick(total, total, total+" AS x", "COUNT(*)"), "id", total+" OVER ()", "COUNT(1)"))
		}
		table, key, _ := strings.Cut(g.pick("places/id", "places/tile", "places/name", "pairs/name", "pairs/tile",
			"long_list/id", "long_list/tile", "wide/id", "bag/id"), "/")
		query := fmt.Sprintf("SELECT %s FROM %s WHERE %s%s", strings.Join(totals, ", "), table, g.condition(key, false),
			g.mostly("", " GROUP BY tile ORDER BY tile", " HAVING COUNT(*) > 3", " LIMIT 0", " AND id > 3"))
		require.Equal(t, b.ask(query, g.args...), a.ask(query, g.args...), "%s %v", query, g.args)
		require.Equal(t, fromFull.take(), fromFast.take(), "%s %v", query, g.args)
	}
	require.Greater(t, fast.Stats().Direct, uint64(statements/10))
}
