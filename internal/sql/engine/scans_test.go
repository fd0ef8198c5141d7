package engine

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestScansMakeNoValuesOfRowsThatTheyDoNotShow(t *testing.T) {
	const rows = 40_000
	im := newImporter(t)
	im.must("CREATE TABLE ways (id INT PRIMARY KEY, n INT, name VARCHAR(20), tags JSON)",
		`INSERT INTO ways WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 199)
		SELECT a.i * 200 + b.i, 1000 + b.i, CONCAT('way ', b.i), JSON_OBJECT('k', IF(b.i % 2, 'odd', 'even')) FROM s a, s b`)
	for query, want := range map[string]string{
		"SELECT SUM(n), MAX(n), COUNT(name) FROM ways":                          "DECIMAL(43980000) INT32(1199) INT64(40000)",
		"SELECT COUNT(*) FROM ways w WHERE w.tags->>'$.k' = 'odd' AND n < 1100": "INT64(10000)",
		"SELECT COUNT(*) FROM ways WHERE tags->>'$.k' NOT IN ('odd', 'other')":  "INT64(20000)",
		"SELECT COUNT(*) FROM ways WHERE JSON_EXTRACT(tags, '$.k') = 'odd'":     "INT64(20000)",
		"SELECT COUNT(*) FROM ways WHERE tags->'$.k' IS NOT NULL":               "INT64(40000)",
		"SELECT name FROM ways WHERE tags->>'$.k' IN ('a', 'b')":                "[]",
		"SELECT id FROM ways ORDER BY n DESC LIMIT 2":                           "[INT32(199)] [INT32(399)]",
		"SELECT id, UPPER(name) AS big FROM ways ORDER BY name, id LIMIT 1, 1":  "INT32(200)",
	} {
		for _, collation := range []string{"0900_bin", "0900_ai_ci"} {
			im.must("SET NAMES utf8mb4 COLLATE utf8mb4_" + collation)
			allocations := testing.AllocsPerRun(1, func() { assert.Contains(t, im.ask(query, nil), want, query) })
			assert.Less(t, allocations, float64(rows/2), "%s under %s", query, collation)
		}
	}
}

// Each evaluation of the key leaves a warning.
func TestASortComputesEachKeyOnce(t *testing.T) {
	im := newImporter(t)
	im.must("CREATE TABLE t (s TEXT)", "INSERT INTO t VALUES ('3x'), ('1x'), ('5x'), ('2x'), ('4x')")
	for _, limit := range []string{"", " LIMIT 1", " LIMIT 3"} {
		im.must("SELECT s FROM t ORDER BY s + 0" + limit)
		require.Contains(t, im.ask("SHOW COUNT(*) WARNINGS", nil), "(5)", limit)
	}
}
