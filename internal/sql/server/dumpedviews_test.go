package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAViewMeansTheSameAfterADumpAndALoadElsewhere(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	maker, dumper := server.withTable(), server.connect("db")
	for _, database := range []string{"shop", "copy"} {
		maker.must("CREATE DATABASE "+database, "USE "+database,
			"CREATE TABLE t (id INT PRIMARY KEY, a TEXT, `b\"` TEXT)", "CREATE TABLE shop (id INT PRIMARY KEY)",
			"INSERT INTO t VALUES (1, 'Ann', 'Lee')", "INSERT INTO shop VALUES (1)",
			"CREATE TABLE `order` (id INT PRIMARY KEY)", "CREATE VIEW `dual` AS SELECT id FROM t")
	}
	maker.must("USE shop", "SET sql_mode = 'ANSI'")
	for _, query := range []string{
		`SELECT "a", t."b""" AS "x y", '"a"' AS z FROM "t"`,
		`SELECT a||'||'|| t."b""" AS x, 2 * 3 || 4 AS y, UPPER(a || 'x') || (a || 1) z FROM t WHERE a || id = 'Ann1'`,
		`SELECT CASE WHEN id THEN a || 'x' END || CASE id WHEN 1 THEN 'y' END AS x FROM t`,
		`SELECT shop.t.id, COUNT(*) OVER () AS n FROM shop.t`,
		`SELECT shop.id FROM shop.shop JOIN (SHOP . t) ON shop.id = t.id UNION ALL SELECT id FROM "shop".t`,
		`SELECT COUNT(shop.order.id) AS n FROM shop.order UNION ALL SELECT COUNT(*) FROM shop.dual WHERE id < 0 OR id`,
		`SELECT * FROM (SELECT shop.t.id+1, a || 'é' , UPPER("a") FROM shop.t) d`,
		`SELECT d.id FROM (SELECT DISTINCT(id) FROM shop.t) d`,
		`WITH w AS (SELECT (SELECT MIN(id) + 1 FROM shop.t), a||"a" FROM t) SELECT * FROM w`,
		`WITH w AS (SELECT id FROM shop.t) SELECT (SELECT MAX(id) FROM shop.t) AS m, id FROM w`,
	} {
		maker.must("CREATE OR REPLACE VIEW v AS " + query)
		want := maker.ask("SELECT * FROM v")
		require.NotContains(t, want, "error", query)
		maker.must("INSERT INTO t VALUES (2, 'only', 'in shop')")
		for _, show := range []string{"SHOW CREATE VIEW v", "SHOW CREATE TABLE v"} {
			dumper.must("USE shop")
			shown := dumper.ask(show)
			create, _, _ := strings.Cut(strings.TrimPrefix(shown, "v,"), ",utf8mb4")
			dumper.must("USE copy", "DROP VIEW IF EXISTS v", create)
			assert.Equal(t, want, dumper.ask("SELECT * FROM v"), create)
		}
		maker.must("DELETE FROM t WHERE id = 2")
	}
}

func TestAShownViewKeepsTheDatabasesThatItNeeds(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE DATABASE other", "CREATE TABLE other.t (id INT PRIMARY KEY)")
	for _, query := range []string{
		"SELECT db.t.id FROM db.t JOIN other.t ON db.t.id = other.t.id", "WITH t AS (SELECT 5 AS id) SELECT id FROM db.t",
	} {
		c.must("CREATE OR REPLACE VIEW v AS " + query)
		assert.Contains(t, c.ask("SHOW CREATE VIEW v"), query)
	}
	c.must("CREATE OR REPLACE VIEW v AS SELECT id FROM db.t", "USE other")
	assert.Contains(t, c.ask("SHOW CREATE VIEW db.v"), "FROM db.t")
}

func TestAViewThatCannotBeRestatedIsNotShownWithAnotherMeaning(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("SET sql_mode = 'PIPES_AS_CONCAT'", "CREATE VIEW v AS SELECT ~id || 1 AS x FROM t")
	c.refused("SHOW CREATE VIEW v", 1235, "CONCAT")
}

func TestARestatedViewKeepsTheNamesOfItsColumns(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("SET sql_mode = 'PIPES_AS_CONCAT'",
		"CREATE VIEW v AS SELECT db.t.id, db.t.v + 1, id || 'x', 'y', 1 AS one FROM db.t UNION SELECT 0, 0, 0, 0, 0")
	const names = "SELECT column_name FROM information_schema.columns WHERE table_name = 'v' ORDER BY ordinal_position"
	want := c.ask(names)
	create, _, _ := strings.Cut(strings.TrimPrefix(c.ask("SHOW CREATE VIEW v"), "v,"), ",utf8mb4")
	c.must("SET sql_mode = DEFAULT", "DROP VIEW v", create)
	c.expect(names, want)
}

func TestAViewWithALongUnnamedResultCanBeDumped(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE VIEW v AS SELECT * FROM (SELECT db.t.v" + strings.Repeat("+1", 40) + " FROM db.t) d")
	shown, _, _ := strings.Cut(strings.TrimPrefix(c.ask("SHOW CREATE VIEW v"), "v,"), ",utf8mb4")
	c.must("DROP VIEW v", shown)
	c.expect("SELECT Name_exp_1 FROM v", "50; 60")
}

func TestADumpedViewMayHaveTheEndOfACommentInAString(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("/*!50001 CREATE VIEW plain AS SELECT '*' AS x */")
	for _, view := range []struct{ create, want string }{
		{"/*!50001 CREATE VIEW v AS SELECT '*/' AS x */", "*/"},
		{"/*!50001 CREATE*/ /*!50013 SQL SECURITY DEFINER */ /*!50001 VIEW v AS SELECT 'a''*/;', \"/*\" AS `*/` */", "a'*/;,/*"},
		{`/*!50001 CREATE VIEW v AS SELECT '\'*/' AS x*/ /*!99999 it's skipped */ /*!50001 , '*/*' AS y */`, "'*/,*/*"},
		{"/*! CREATE VIEW v AS SELECT 2 /* it's two */ * 3 */", "6"},
	} {
		c.must(view.create)
		c.expect("SELECT * FROM v", view.want)
		shown, _, _ := strings.Cut(strings.TrimPrefix(c.ask("SHOW CREATE VIEW v"), "v,"), ",utf8mb4")
		c.must("DROP VIEW v", "/*!50001 "+shown+" */")
		c.expect("SELECT * FROM v", view.want)
		c.must("DROP VIEW v")
	}
}
