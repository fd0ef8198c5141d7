package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestWhatWouldTakeForEverToPlanIsRefused(t *testing.T) {
	numbered := func(count int, format string) string {
		items := make([]string, count)
		for i := range items {
			items[i] = fmt.Sprintf(format, i)
		}
		return strings.Join(items, ", ")
	}
	around := func(levels int, before, after string) string {
		return "SELECT " + strings.Repeat(before, levels) + "id" + strings.Repeat(after, levels) + " FROM t"
	}
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)"}, []compattest.Case{
		{Query: "CREATE TABLE wide (" + numbered(4097, "c%d TINYINT") + ")", Want: "error: 1117"},
		{Query: "SELECT COUNT(*) FROM " + numbered(61, "t t%d"), Want: "1"},
		{Query: "SELECT COUNT(*) FROM " + numbered(201, "t t%d"), Want: "error: 1116"},
		{Query: "SELECT (" + numbered(257, "%d") + ") < (" + numbered(257, "%d") + ")", Want: "error: 1117", Refused: true},
		{Query: around(8, "(", " BETWEEN 0 AND 2)"), Want: "1"},
		{Query: around(20, "(", " BETWEEN 0 AND 2)"), Want: "error: nested", Refused: true},
		{Query: around(20, "CASE ", " WHEN 5 THEN 5 WHEN 6 THEN 6 ELSE 1 END"), Want: "error: nested", Refused: true},
		{Query: around(40, "CASE id WHEN 5 THEN 5 WHEN 6 THEN 6 ELSE ", " END"), Want: "1"},
	}...)
}

func TestAStatementThatWouldGrowWithItsCopiesIsRefused(t *testing.T) {
	nested := func(form, inner string) string {
		for range 14 {
			inner = strings.ReplaceAll(form, "@", inner)
		}
		return inner
	}
	large := "id IN (1" + strings.Repeat(", 1", 500) + ")"
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	for query, want := range map[string]string{
		"SELECT " + large + " b FROM t HAVING b" + strings.Repeat(" + b", 500):                   "refers too often",
		"SELECT " + large + " B FROM t ORDER BY B" + strings.Repeat(" + B", 500):                 "refers too often",
		"SELECT GROUP_CONCAT(" + large + " ORDER BY 1" + strings.Repeat(", 1", 500) + ") FROM t": "refers too often",
		nested("SELECT GROUP_CONCAT((@) ORDER BY 1) FROM t", "SELECT 1"):                         "refers too often",
		nested("SELECT x.*, x.* FROM (@) x", "SELECT id FROM t"):                                 "too many columns",
	} {
		assert.Contains(t, conn.Ask(query), want, "%.80s", query)
	}
}

func TestALongRunOfUnionsIsPlannedInProportionToItsLength(t *testing.T) {
	chain := func(count int, operators ...string) string {
		var text strings.Builder
		text.WriteString("SELECT id AS n, 'a' AS s FROM t")
		for i := range count {
			fmt.Fprintf(&text, " %s SELECT id + %d, NULL FROM t", operators[i%len(operators)], i/2)
		}
		return text.String()
	}
	setup := []string{"CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)"}
	compattest.Run(t, setup,
		asked("SELECT COUNT(*), SUM(n), COUNT(s) FROM ("+chain(40, "UNION ALL")+") u", "41,421,1"),
		asked("SELECT COUNT(*), SUM(n), COUNT(s) FROM ("+chain(40, "UNION")+") u", "21,211,1"),
		asked(chain(40, "UNION")+" UNION ALL SELECT 19.5, 'b' ORDER BY n DESC LIMIT 3", "20.0,NULL; 19.5,b; 19.0,NULL"),
		asked("WITH w AS (SELECT 7 AS id) "+strings.ReplaceAll(chain(40, "UNION ALL"), "FROM t", "FROM w")+" LIMIT 4",
			"7,a; 7,NULL; 7,NULL; 8,NULL"),
		compattest.Case{Query: chain(130, "UNION", "EXCEPT"), Want: "error: set operations", Refused: true},
	)
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, setup...)
	work := func(count int) uint64 {
		return workOf(t, conn, "SELECT COUNT(*) FROM ("+chain(count, "UNION ALL")+") u", fmt.Sprint(count+1))
	}
	assert.Less(t, work(400), 8*work(100))
}
