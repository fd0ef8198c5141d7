package server

import (
	"cmp"
	"database/sql"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
)

func TestLargeValuesAreRefused(t *testing.T) {
	c := serve(t, Options{Node: newNode(t), Limits: Limits{MaxPacket: 1 << 20}}).withTable()
	c.must("SET @a = REPEAT('a', 600000)", "SET group_concat_max_len = 1000000000000")
	for _, value := range []string{
		"REPEAT(@a, 2000000000)", "SPACE(200000000000)", "LPAD('a', 200000000000, 'b')", "RPAD('a', 200000000000, 'b')",
		"CONCAT(@a, @a)", "CONCAT_WS(@a, 1, 2, 3)", "HEX(@a)", "EXPORT_SET(1, @a, @a)",
		"REPLACE(@a, 'a', @a)", "REGEXP_REPLACE(@a, 'a', @a)", "JSON_ARRAY(@a, @a)",
		"JSON_EXTRACT(JSON_ARRAY(@a), '$', '$')",
		"JSON_PRETTY(CONCAT(REPEAT('[', 9000), REPEAT('1,', 9000), 1, REPEAT(']', 9000)))",
		"GROUP_CONCAT(@a)", "JSON_ARRAYAGG(@a)", "JSON_OBJECTAGG(id, @a)", "JSON_ARRAYAGG(@a) OVER ()",
	} {
		c.refused("SELECT "+value+" FROM t", 1301, "max_allowed_packet")
	}
	c.expect("SELECT LENGTH(SPACE(1000000)), LENGTH(REGEXP_REPLACE(@a, '^a', 'bcd')), LENGTH(REPLACE(@a, 'b', @a))",
		"1000000,600002,600000")
	c.expect("SELECT REGEXP_REPLACE('1 2', id, v) FROM t", "10 2; 1 20")
	c.refused("SELECT CAST('a' AS BINARY(200000000000))", 1064, "BINARY")

	c.must("CREATE TABLE d (id INT PRIMARY KEY, n INT DEFAULT (LENGTH(REPEAT('abc', id))))",
		"INSERT INTO d (id) VALUES (2)")
	c.refused("INSERT INTO d (id) VALUES (2000000000)", 1301, "repeat")

	c.must("SET @b = @a, @c = @a, @d = @a, @e = @a, @f = @a")
	c.refused("SET @g = @a", 1105, "user variables")
	c.must("SET @B = NULL", "SET @g = @a")
}

func TestDeepValuesAreRefused(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	wkb := "ST_GeomFromWKB(UNHEX(CONCAT(REPEAT('010700000001000000', %d), '010700000000000000')))"
	c.expect("SELECT ST_NumGeometries("+fmt.Sprintf(wkb, 99)+")", "1")
	c.refused("SELECT "+fmt.Sprintf(wkb, 3_000_000), 1105, "100 levels")
	c.refused("SELECT GEOMETRYCOLLECTION("+fmt.Sprintf(wkb, 99)+")", 1105, "100 levels")
	c.refused("SELECT ST_GeomFromText(CONCAT(REPEAT('GEOMETRYCOLLECTION(', 1000000), REPEAT(')', 1000000)))", 1105,
		"100 levels")
	c.refused(`SELECT ST_GeomFromGeoJSON(CONCAT(REPEAT('{"type":"GeometryCollection","geometries":[', 200), REPEAT(']}', 200)))`, 1105, "100 levels")

	c.must("CREATE TABLE j (d JSON)",
		"INSERT INTO j VALUES (JSON_ARRAY(CAST(CONCAT(REPEAT('[', 9999), REPEAT(']', 9999)) AS JSON)))")
	c.refused("UPDATE j SET d = JSON_ARRAY(JSON_EXTRACT(d, '$'))", 1105, "10000 levels")
	c.refused("UPDATE j SET d = JSON_ARRAY(d)", 1105, "10000 levels")
	c.expect("SELECT JSON_DEPTH(d) FROM j", "10000")

	c.refused("SELECT 1 FROM (t"+strings.Repeat(", t", 300_000)+")", 1064, "too deep")
	c.expect("SELECT COUNT(*) FROM t WHERE id IN (1"+strings.Repeat(", 3", 30_000)+")", "1")
	c.must("SET @s = 'PREPARE p FROM @s'")
	c.refused("PREPARE p FROM @s", 1105, "not supported")
}

func TestBytesThatAreNoShapeAreRefused(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE g (id INT PRIMARY KEY, p GEOMETRY, b BLOB)", "INSERT INTO g VALUES (1, POINT(1, 2), NULL)",
		"INSERT INTO g VALUES (2, x'000000000101000000000000000000f03f0000000000000040', NULL)")
	// A line of four billion points.
	c.must("SET @bad = x'000000000102000000ffffffff" + strings.Repeat("00", 32) + "'")
	for _, query := range []string{
		"SELECT ST_GeomFromWKB(x'0107000000ffffffff')",
		"INSERT INTO g VALUES (3, @bad, NULL)",
		"REPLACE INTO g (p, id) SELECT @bad, 3",
		"INSERT INTO g (id) VALUES (1) ON DUPLICATE KEY UPDATE p = @bad",
		"UPDATE g SET p = @bad",
		"UPDATE g JOIN t USING (id) SET p = @bad",
		"SELECT @bad IN (SELECT p FROM g)",
		"SELECT LAG(p, 1, @bad) OVER (ORDER BY id) FROM g",
		"WITH RECURSIVE r (n, p) AS (SELECT 1, p FROM g UNION ALL SELECT 2, @bad FROM r WHERE n = 1) SELECT * FROM r",
		"SELECT * FROM JSON_TABLE('[1]', '$[*]' COLUMNS (p GEOMETRY PATH '$')) j",
		"ALTER TABLE g MODIFY b GEOMETRY",
		"ALTER TABLE g ADD q GEOMETRY DEFAULT (b)",
	} {
		c.refused(query, 1105, "ST_GeomFromWKB")
	}
	c.expect("SELECT ST_AsText(p) FROM g", "POINT(1 2); POINT(1 2)")
}

func TestGreedyStatementsAreStopped(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	c.must("CREATE TABLE n (i INT PRIMARY KEY)",
		"INSERT INTO n WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 2000) SELECT i FROM r")
	runtime.GC()
	var before runtime.MemStats
	runtime.ReadMemStats(&before)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2*int64(before.Sys-before.HeapReleased) + 64<<20))

	const wide = "SELECT CONCAT(REPEAT('x', 2000), a.i, b.i) s FROM n a, n b"
	queries := []string{
		wide + " ORDER BY s",
		"SELECT s, COUNT(*) FROM (" + wide + ") w GROUP BY s",
		"SELECT ROW_NUMBER() OVER (ORDER BY s) FROM (" + wide + ") w",
		"SELECT GROUP_CONCAT(s) FROM (" + wide + ") w",
		"WITH RECURSIVE r (s) AS (SELECT REPEAT('x', 2000) UNION ALL SELECT CONCAT(s, i) FROM r, n) SELECT " +
			"COUNT(*) FROM r",
	}
	for _, query := range queries {
		c.refused(query, 3170, "memory_limit")
	}
	var all sync.WaitGroup
	for i := range 20 {
		other := server.connect("db")
		all.Go(func() { assert.Contains(t, other.ask(queries[i%len(queries)]), "error 3170") })
	}
	all.Wait()
	c.expect("SELECT COUNT(*) FROM (SELECT a.i FROM n a, t ORDER BY -a.i) sorted", "4000")
}

func TestPreparedStatementsAreBoundedInSum(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	text := `SELECT LENGTH("` + strings.Repeat("a", 1_000_000) + `")`
	var first *sql.Stmt
	for i := range 16 {
		statement, err := c.PrepareContext(t.Context(), text)
		require.NoError(t, err)
		first = cmp.Or(first, statement)
		c.must(fmt.Sprintf("PREPARE p%d FROM '%s'", i, text))
	}
	_, err := c.PrepareContext(t.Context(), text)
	require.ErrorContains(t, err, "1461")
	require.NoError(t, first.Close())
	_, err = c.PrepareContext(t.Context(), text)
	require.NoError(t, err)

	c.must("SET @text = '" + text + "'")
	c.refused("PREPARE q FROM @text", 1105, "prepared statements")
	c.must("DEALLOCATE PREPARE p0", "PREPARE q FROM @text")
	c.expect("EXECUTE q", "1000000")
}
