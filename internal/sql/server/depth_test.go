package server

import (
	"fmt"
	"strings"
	"testing"
)

func TestRunsOfTokensAreBounded(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).connect("")
	c.expect("SELECT LENGTH("+strings.Repeat("'a' ", 10_000)+")", "10000")
	for _, before := range []string{"", "5--3, ", `'\_', `, "@@version'x, ", "/* ' */ ", "`'`, ", "# '\n"} {
		for _, run := range []string{"'a' ", `'a'"b"`, "'a'\x00b\x00", "NOT ", "for ", "NOT /*!NOT*/ "} {
			c.refused("SELECT "+before+strings.Repeat(run, 30_000), 1064, "in a row")
		}
	}
	c.refused("SELECT /*!50000 "+strings.Repeat("'a' ", 30_000)+"*/", 1064, "in a row")
	c.expect("SELECT @`a b`, 'x' IN ("+strings.Repeat("' ',", 30_000)+"'x')", "NULL,1")
	c.expect("SELECT LENGTH('"+strings.Repeat(`"a" `, 30_000)+"')", "120000")
}

func TestViewsWithinViewsShareOneDepth(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE VIEW chosen AS SELECT id FROM t",
		"CREATE OR REPLACE VIEW chosen AS SELECT id FROM t WHERE id IN (SELECT id FROM `db/main`.chosen)"+
			strings.Repeat(" OR id = 0", 900),
		"CREATE VIEW plain AS SELECT id FROM t", "CREATE VIEW sound AS SELECT id FROM plain")
	c.refused("SELECT * FROM chosen", 1105, "too deep.*contains itself")
	c.expect("SELECT table_name FROM information_schema.views ORDER BY 1", "chosen; plain; sound")

	// Views beside each other do not add up.
	c.must("CREATE VIEW wide AS SELECT id FROM t WHERE id = 1" + strings.Repeat(" OR v = 0", 200))
	c.expect("SELECT id FROM wide"+strings.Repeat(" UNION SELECT id FROM wide", 60), "1")

	const views = 12
	for n := range views + 1 {
		c.must(fmt.Sprintf("CREATE VIEW v%d AS SELECT 1 x", n))
	}
	for n := views; n > 0; n-- {
		c.must(fmt.Sprintf("CREATE OR REPLACE VIEW v%d AS SELECT %s(SELECT x FROM v%d) x", n,
			strings.Repeat("~", 4000), n-1))
	}
	c.refused(fmt.Sprintf("SELECT * FROM v%d", views), 1105, "too deep")
}

func TestAPlanThatDoublesAtEachStepIsRefused(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	doubling := func(levels int) string {
		with := "WITH c0 AS (SELECT id FROM t)"
		for n := range levels {
			with += fmt.Sprintf(", c%d AS (SELECT a.id FROM c%d a JOIN c%[2]d b ON a.id = b.id)", n+1, n)
		}
		return fmt.Sprintf("%s SELECT MAX(id) FROM c%d", with, levels)
	}
	c.expect(doubling(4), "2")
	for _, form := range []string{
		"%s", "EXPLAIN PLAN %s", "INSERT INTO t (id) %s", "INSERT INTO t VALUES (9, (%s))", "SET @x = (%s)",
		"UPDATE t SET v = (%s)", "DELETE FROM t WHERE v = (%s)", "CREATE TABLE u AS %s", "CREATE VIEW u AS %s",
	} {
		c.refused(fmt.Sprintf(form, doubling(40)), 1064, "too large")
	}

	// Each of these views doubles only a few times.
	const views = 8
	for n := range views + 1 {
		c.must(fmt.Sprintf("CREATE VIEW v%d AS SELECT id FROM t", n))
	}
	for n := views; n > 0; n-- {
		c.must(fmt.Sprintf("CREATE OR REPLACE VIEW v%d AS %s", n,
			strings.NewReplacer("FROM t", fmt.Sprint("FROM db.v", n-1), "MAX(id)", "id").Replace(doubling(5))))
	}
	c.expect("SELECT MAX(id) FROM v1", "2")
	c.refused(fmt.Sprint("SELECT * FROM v", views), 1105, "too large")

	// Steps that use each other once do not add up, though they have the same names in each view.
	c.must("CREATE VIEW w0 AS SELECT id FROM t")
	for n := range 6 {
		c.must(fmt.Sprintf("CREATE VIEW w%d AS WITH a AS (SELECT id FROM w%d), b (id) AS (SELECT id FROM a), "+
			"c AS (SELECT b.id FROM b JOIN t ON b.id = t.id) SELECT id FROM c", n+1, n))
	}
	c.expect("SELECT MAX(id) FROM w6", "2")
}
