package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listOf(count int, format string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, count-1-i)
	}
	return "(" + strings.Join(items, ",") + ")"
}

// The engine would take minutes or hours to make ranges of any of these.
func TestLongListsOnKeysAreAnswered(t *testing.T) {
	c := serve(t, Options{Node: newNode(t), engineOnly: true}).withTable()
	c.must("CREATE TABLE tiles (x INT, y INT, v INT, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, price DECIMAL(9,2), "+
		"PRIMARY KEY (x, y), KEY (name), KEY (price))",
		"INSERT INTO tiles VALUES (1, 1, 7, 'N1', 1.5), (1, 2, 8, 'n2', 2), (2, 2, 9, 'x', 3), (-1, 1, 5, NULL, NULL), "+
			"(1, -1, 6, 'y', 4)")
	some, many := listOf(200, "%d"), listOf(30_000, "%d")
	for _, tried := range []struct{ condition, want, index string }{
		{"x IN " + some + " AND y IN " + some, "7; 8; 9", "tiles.x"},
		{"x IN " + many + " AND y IN " + many, "7; 8; 9", "tiles.x"},
		{"x IN " + many + " AND v < 8", "6; 7", "tiles.x"},
		{"x IN " + listOf(30_000, "'%d'") + " AND v < 8", "6; 7", "tiles.x"},
		{"x = 1 AND y IN " + strings.Replace(many, "(", "(NULL,1,", 1), "7; 8", "tiles.x"},
		{"y IN " + many, "5; 7; 8; 9", ""},
		{"x NOT IN " + many, "5", ""},
		{"x NOT IN " + many + " AND y = 1", "5", ""},
		{"(x, y) IN " + listOf(30_000, "(%d,%[1]d)"), "7; 9", "tiles.x"},
		{"(v, x) IN " + listOf(30_000, "(7,%d)"), "7", "tiles.x"},
		{"(v, y) IN " + listOf(30_000, "(%d,1)") + " AND x > 0", "7", "tiles.x"},
		{"name IN " + listOf(15_000, "'n%d','N%[1]d'"), "7; 8", "tiles.name"},
		{"price IN " + listOf(30_000, "%d.5"), "7", ""},
		{"x IN " + some + " AND y IN " + some + " OR x < 0", "5; 7; 8; 9", ""},
	} {
		c.expect("SELECT v FROM tiles WHERE "+tried.condition+" ORDER BY v", tried.want)
		if tried.index != "" {
			plan := c.ask("EXPLAIN PLAN SELECT v FROM tiles WHERE " + tried.condition)
			require.True(t, strings.Contains(plan, "index: ["+tried.index), "%.80s: %.300s", tried.condition, plan)
		}
	}
	c.expect("SELECT v FROM tiles WHERE x IN "+some+" AND y IN "+some+" ORDER BY x DESC, y DESC", "9; 8; 7")
	c.expect("SELECT MAX(x) FROM tiles WHERE x IN "+some+" AND y IN "+some, "2")
	c.must("UPDATE tiles SET v = 0 WHERE x IN "+many+" AND y IN "+many, "DELETE FROM tiles WHERE x NOT IN "+many)
	c.expect("SELECT v FROM tiles ORDER BY x, y", "6; 0; 0; 0")
}
