package compat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var itemsAndArchive = []string{
	"CREATE TABLE items (id INT PRIMARY KEY, price INT, cost INT)",
	"CREATE TABLE archive (id INT PRIMARY KEY, price INT, cost INT)",
	"INSERT INTO items VALUES (1, 100, 60)",
	"INSERT INTO archive VALUES (2, 200, 60)",
	"DROP DATABASE IF EXISTS other",
	"CREATE DATABASE other",
}

func TestAViewKeepsTheColumnsThatItWasMadeWith(t *testing.T) {
	compattest.Corrects(t, itemsAndArchive,
		compattest.Case{
			Setup: []string{
				"CREATE VIEW v (id, price, cost) AS SELECT * FROM items",
				"ALTER TABLE items MODIFY cost INT AFTER id",
			},
			Query: "SELECT price, cost FROM v",
			Want:  "100,60",
		},
		compattest.Case{
			Setup: []string{
				"CREATE VIEW v AS SELECT db.items.* FROM db.items UNION ALL SELECT a.*FROM (SELECT " +
					"* FROM archive) a",
				"ALTER TABLE items ADD note INT FIRST",
			},
			Query: "SELECT * FROM v ORDER BY id",
			Want:  "1,100,60; 2,200,60",
		},
		afterWrite("CREATE VIEW v AS SELECT a.* FROM items JOIN archive a USING (cost)",
			"SELECT * FROM v",
			"2,200,60"),
		compattest.Case{
			Setup: []string{
				"CREATE TABLE other.items (note INT)", "INSERT INTO other.items VALUES (7)",
				"CREATE VIEW v AS SELECT * FROM db.items JOIN other.items", "CREATE VIEW w AS TABLE v",
				"CREATE VIEW x AS TABLE items", "ALTER TABLE items ADD extra INT FIRST",
			},
			Query: "SELECT * FROM w, x",
			Want:  "1,100,60,7,1,100,60",
		},
		afterWrites("SELECT * FROM w", "1,100,60",
			"CREATE VIEW v AS SELECT * FROM items", "RENAME TABLE v TO Renamed", "CREATE VIEW w AS SELECT * FROM Renamed"),
		afterWrite("CREATE VIEW v AS SELECT * FROM (SELECT 'it''s', (SELECT * FROM (SELECT 1) one)) d",
			"SELECT `it's`, `(SELECT * FROM (SELECT 1) one)` FROM v",
			"it's,1"),
		afterWrite("CREATE VIEW v AS SELECT (1, 100, 60) IN (SELECT * FROM items) AS found FROM archive HAVING found",
			"SELECT * FROM v",
			"1"),
		compattest.Case{
			Query:   "CREATE VIEW other.v AS SELECT id FROM items",
			Want:    "error: 1235",
			Refused: true,
		},
		afterWrite("CREATE VIEW other.v AS WITH w AS (SELECT id FROM db.items) SELECT * FROM w",
			"SELECT * FROM other.v",
			"1"),
	)
}

func TestAViewNeedsNoCurrentDatabase(t *testing.T) {
	server := compattest.Ours(t)
	server.Fresh(t).Must(t, "CREATE TABLE t (id INT)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS SELECT id FROM t")
	conn := server.Connect(t)
	assert.Equal(t, "1,NULL", conn.Ask("SELECT id, DATABASE() FROM db.v"))
	assert.Equal(t, "1", conn.AskPrepared("SELECT id FROM db.v"))
	assert.Contains(t, conn.Ask("SELECT id FROM t"), "error 1046")
	assert.Contains(t, conn.Ask("SELECT * FROM db.v, t"), "error 1046")
	conn.Must(t, "CREATE VIEW db.w AS SELECT * FROM db.v", "DROP TABLE db.t")
	assert.Contains(t, conn.Ask("SELECT id FROM db.w"), "error 1356")
	assert.Equal(t, "NULL", conn.Ask("SELECT DATABASE()"))
}

func TestTheViewsOfEveryDatabaseAreListed(t *testing.T) {
	elsewhere := []string{"CREATE VIEW v AS SELECT id AS Num FROM items", "USE other"}
	compattest.Run(t, itemsAndArchive,
		compattest.Case{
			Setup: elsewhere, Query: "SELECT table_name FROM information_schema.views WHERE table_schema = 'db'", Want: "v",
		},
		compattest.Case{
			Setup: elsewhere, Want: "Num",
			Query: "SELECT column_name FROM information_schema.columns WHERE table_schema = 'db' AND table_name = 'v'",
		},
	)
}

func TestABrokenViewIsShownAndDropped(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, itemsAndArchive...)
	conn.Must(t, "CREATE VIEW v AS SELECT a.* FROM items JOIN archive a USING (cost)", "ALTER TABLE items DROP cost")
	assert.Contains(t, conn.Ask("SELECT * FROM v"), "error 1356")
	assert.Contains(t, conn.Ask("SHOW CREATE VIEW v"), "SELECT a.`id`, a.`price`, a.`cost` FROM items")
	assert.Contains(t, conn.Ask("SELECT table_name, view_definition FROM information_schema.views"), "v,SELECT a.`id`")
	assert.Contains(t, conn.Ask("SHOW FULL TABLES"), "v,VIEW")
	conn.Must(t, "DROP TABLE archive", "CREATE VIEW sound AS SELECT id FROM items")
	assert.Equal(t, "sound,db; v,db", conn.Ask("SELECT table_name, table_schema FROM information_schema.views ORDER BY 1"))
	assert.Equal(t, "1", conn.Ask("SELECT COUNT(DISTINCT definer, security_type, check_option) FROM information_schema.views"))
	assert.Contains(t, conn.Ask("SHOW CREATE VIEW v"), "USING (cost)")
	conn.Must(t, "DROP VIEW v")
}

func TestAViewOfARevisionReadsThatRevision(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)",
		"CREATE VIEW v AS SELECT db.t.* FROM db.t WHERE db.t.id IN (SELECT id FROM DB.t)",
		"CREATE VIEW w AS SELECT v.id, t.id AS latest FROM db.v, `db/main`.t",
		"CALL dolt_tag('v1')", "CALL dolt_branch('Edit')", "UPDATE t SET id = 2", "UPDATE `db/Edit`.t SET id = 3")
	assert.Equal(t, "1", conn.Ask("SELECT id FROM `db/v1`.v"))
	assert.Equal(t, "1", conn.AskPrepared("SELECT id FROM v AS OF 'v1'"))
	assert.Equal(t, "1,2", conn.Ask("SELECT * FROM `db/v1`.w"))
	conn.Must(t, "USE `db/Edit`")
	assert.Equal(t, "3,2", conn.Ask("SELECT * FROM w"))
	assert.Equal(t, "2,2", conn.Ask("SELECT * FROM `db/main`.w"))
}

func TestAViewReadsAnotherAsOfItsRevision(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE VIEW inner_view AS SELECT 'old' AS v", "CALL dolt_commit('-Am', 'first')", "CALL dolt_tag('v1')",
		"CREATE OR REPLACE VIEW inner_view AS SELECT 'new' AS v",
		"CREATE VIEW outer_view AS SELECT v FROM inner_view AS OF 'v1'",
		"CREATE VIEW qualified AS SELECT * FROM db.inner_view AS OF 'v1'")
	assert.Equal(t, "old,old", conn.Ask("SELECT * FROM outer_view, qualified"))
}

func TestAViewResolvesNamesAsAStatementDoes(t *testing.T) {
	compattest.Run(t, roadsAndSigns,
		afterWrite("CREATE VIEW v AS SELECT target AS Goal FROM roads GROUP BY Goal HAVING Goal > 2",
			"SELECT * FROM v", "3"),
		afterWrite("CREATE VIEW v AS SELECT s.* FROM signs s JOIN roads r USING (class)",
			"SELECT * FROM v", "1,1,7,rail,Ashby"),
	)
}

func TestNoViewIsReplacedByOneThatReadsItself(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE VIEW v AS SELECT 1 AS a", "CREATE VIEW w AS SELECT a FROM v", "CALL dolt_tag('v1')")
	for _, cyclic := range []string{
		"CREATE OR REPLACE VIEW v AS SELECT * FROM v WHERE a > 0", "ALTER VIEW v AS SELECT (SELECT a FROM db.W) AS a",
	} {
		assert.Contains(t, conn.Ask(cyclic), "error 1146: table not found: v; a view cannot read itself", cyclic)
	}
	conn.Must(t, "CREATE OR REPLACE VIEW v AS WITH v AS (SELECT 2 AS a) SELECT a FROM v",
		"CREATE OR REPLACE VIEW w AS SELECT x.a + y.a AS a FROM v x, v y")
	assert.Equal(t, "4", conn.Ask("SELECT a FROM w"))
}

func TestViewsThatAMergeMadeCyclicAreRefusedEarly(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (a INT)", "CREATE VIEW v AS SELECT a FROM t", "CREATE VIEW w AS SELECT a FROM t",
		"CALL dolt_checkout('-b', 'edit')", "CREATE OR REPLACE VIEW v AS SELECT a FROM w", "CALL dolt_checkout('main')",
		"CREATE OR REPLACE VIEW w AS SELECT a FROM v", "CALL dolt_merge('edit')")
	assert.Contains(t, conn.Ask("SELECT * FROM v"), "1462")
	assert.Equal(t, "a", conn.Ask("SELECT column_name FROM information_schema.columns WHERE table_name = 't'"))
	conn.Must(t, "CREATE OR REPLACE VIEW w AS SELECT a FROM t", "SELECT * FROM v")
}

func TestAViewKeepsTheSpellingOfMemberOf(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (j JSON)", "CREATE VIEW v AS SELECT j FROM t WHERE 1 MEMBER OF (j)"},
		asked("SELECT LOWER(view_definition) LIKE '%member of%' FROM information_schema.views WHERE table_schema = 'db'", "1"))
	conn := compattest.Ours(t).Fresh(t)
	const query = "SELECT ' LIKE relaychain_member_of ' AS s, 1 MEMBER OF ('[1]') AS found"
	conn.Must(t, "CREATE VIEW v AS "+query)
	assert.Contains(t, conn.Ask("SHOW CREATE VIEW v"), query)
}

func TestAViewIsShownWholeIfNoSpaceFollowsAs(t *testing.T) {
	for _, query := range []string{"(SELECT 7 AS n)", "/* c */SELECT 7 AS n", "#c\nSELECT 7 AS n", "-- c\nSELECT 7 AS n"} {
		conn := compattest.Ours(t).Fresh(t)
		conn.Must(t, "CREATE VIEW v AS"+query)
		assert.Equal(t, "7", conn.Ask(conn.Ask("SELECT view_definition FROM information_schema.views WHERE table_schema = 'db'")))
		shown := strings.Split(conn.Ask("SHOW CREATE VIEW v"), ",")[1]
		conn.Must(t, "DROP VIEW v", shown)
		assert.Equal(t, "7", conn.Ask("SELECT n FROM v"), shown)
	}
}
