package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var ownersAndParts = []string{
	"CREATE TABLE a (id INT PRIMARY KEY)", "INSERT INTO a VALUES (1), (2)",
	"CREATE TABLE b (id INT PRIMARY KEY, aid INT, KEY (aid))", "INSERT INTO b VALUES (10, 1)",
	"CREATE TABLE c (id INT PRIMARY KEY)", "INSERT INTO c VALUES (10)",
}

func afterWrite(statement, query, want string) compattest.Case {
	return compattest.Case{Setup: []string{statement}, Query: query, Want: want}
}

func TestExistsHeedsAllOfItsSubquery(t *testing.T) {
	compattest.Corrects(t, ownersAndParts,
		afterWrite("DELETE FROM a WHERE EXISTS (SELECT 1 FROM c JOIN b ON b.id = c.id AND b.aid = a.id)",
			"SELECT * FROM a", "2"),
		afterWrite("DELETE FROM a WHERE NOT EXISTS (SELECT COUNT(*) FROM b WHERE aid = 99)", "SELECT * FROM a", "1; 2"),
		afterWrite("DELETE FROM a WHERE id IN (SELECT aid FROM b)", "SELECT * FROM a", "2"),
		afterWrite("UPDATE a SET id = id + 5 WHERE NOT EXISTS (SELECT 1 FROM b WHERE aid = a.id)",
			"SELECT * FROM a", "1; 7"),
		compattest.Case{Query: "SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.aid = a.id LIMIT 0)", Want: ""},
		compattest.Case{
			Query: "SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE aid = a.id LIMIT ?)",
			Args:  []any{1}, Want: "1",
		},
		compattest.Case{Query: "SELECT id FROM b WHERE aid = (SELECT id FROM a)", Want: "error: more than 1 row"},
	)
}

func TestSubqueriesBesideWindowsAndInAggregates(t *testing.T) {
	const numbered = "SELECT id, ROW_NUMBER() OVER (ORDER BY id) AS n, (SELECT COUNT(*) FROM a WHERE a.id = b.aid) " +
		"AS m FROM b"
	compattest.Corrects(t, ownersAndParts,
		compattest.Case{Query: numbered, Want: "10,1,1"},
		afterWrite("CREATE TABLE made AS "+numbered, "SELECT * FROM made", "10,1,1"),
		compattest.Case{
			Setup: []string{"CREATE TABLE made (id INT, n INT, m INT)", "INSERT INTO made " + numbered},
			Query: "SELECT * FROM made", Want: "10,1,1",
		},
		compattest.Case{
			Query: "SELECT GROUP_CONCAT((SELECT COUNT(*) FROM b JOIN c ON b.id = c.id WHERE b.aid = a.id)) " +
				"FROM a GROUP BY a.id ORDER BY a.id",
			Want: "1; 0",
		},
		afterWrite(
			"INSERT INTO b VALUES (10, 0) ON DUPLICATE KEY UPDATE aid = (SELECT MIN(id) FROM a WHERE id > b.aid)",
			"SELECT aid FROM b", "2"),
		compattest.Case{
			Query: "INSERT INTO b VALUES (10, 0) ON DUPLICATE KEY UPDATE aid = (SELECT VALUES(aid))",
			Want:  "error: VALUES() cannot be used in a subquery", Refused: true,
		},
	)
}

func TestAnAggregateBelongsToTheQueryOfItsColumns(t *testing.T) {
	compattest.Corrects(t, ownersAndParts,
		compattest.Case{Query: "SELECT SUM(id), (SELECT SUM(id) FROM a WHERE id = 1) FROM a", Want: "3,1"},
		compattest.Case{Query: "SELECT COUNT(*), (SELECT COUNT(1) FROM b) FROM a", Want: "2,1"},
		compattest.Case{Query: "SELECT aid, SUM(id), (SELECT SUM(id) FROM b) FROM b GROUP BY aid", Want: "1,10,10"},
		compattest.Case{Query: "SELECT COUNT(*), (SELECT MAX(a.id) FROM c) FROM a", Want: "2,2"},
		compattest.Case{
			Query: "SELECT aid FROM b GROUP BY aid HAVING EXISTS (SELECT 1 FROM c WHERE id = MAX(b.id))", Want: "1",
		},
		compattest.Case{
			Query: "SELECT (SELECT MAX(a.id) FROM c) FROM a", Want: "error: must then be grouped", Refused: true,
		},
	)
}

func TestLateralJoins(t *testing.T) {
	compattest.Corrects(t, ownersAndParts,
		compattest.Case{
			Query: "SELECT a.id, l.id FROM a LEFT JOIN LATERAL (SELECT id FROM b WHERE b.aid = a.id) l ON TRUE " +
				"ORDER BY 1",
			Want: "1,10; 2,NULL",
		},
		compattest.Case{
			Query: "SELECT a.id, j.n FROM a LEFT JOIN JSON_TABLE(IF(id = 1, '[7]', '[]'), '$[*]' COLUMNS (n INT " +
				"PATH '$')) j " +
				"ON TRUE ORDER BY 1",
			Want: "1,7; 2,NULL",
		},
		compattest.Case{
			Query: "SELECT (WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT i.id FROM r JOIN a i ON i.id = " +
				"r.n + 1 " +
				"AND i.id <= a.id) SELECT COUNT(*) FROM r) FROM a ORDER BY id",
			Want: "2; 3",
		},
		compattest.Case{
			Query: "UPDATE b JOIN LATERAL (SELECT b.id + 1 AS n) l SET aid = n", Want: "error: cannot join a LATERAL",
			Refused: true,
		},
	)
}

func TestAllAnyAndSome(t *testing.T) {
	compattest.Corrects(t, ownersAndParts,
		compattest.Case{Query: "SELECT id FROM a WHERE id > ALL (SELECT aid FROM b)", Want: "2"},
		compattest.Case{
			Query: "SELECT id FROM a WHERE id<=some(SELECT aid FROM b WHERE id = ?)", Args: []any{10}, Want: "1",
		},
		compattest.Case{Query: "SELECT 1 > ALL (SELECT NULL), 1 > ALL (SELECT 2 UNION SELECT NULL), " +
			"NULL > ALL (SELECT 1 FROM a WHERE FALSE), '> ALL (x)'", Want: "NULL,0,1,> ALL (x)"},
		compattest.Case{Query: "SELECT (1, 2) = ANY (SELECT 1, NULL), (1, 2) <> ALL (SELECT 2, NULL)", Want: "NULL,1"},
		compattest.Case{Query: "SELECT (1, 2) > ANY (SELECT 1, 1)", Want: "error 1241"},
		afterWrite("CREATE VIEW v AS SELECT id FROM a WHERE id >= ALL (SELECT id FROM a)", "SELECT * FROM v", "2"),
		compattest.Case{Query: "SELECT id FROM a WHERE EXISTS (((SELECT 1 FROM b WHERE b.aid = a.id)))", Want: "1"},
		compattest.Case{Query: "SELECT id FROM a WHERE id IN ((SELECT id FROM a)) ORDER BY id", Want: "1; 2"},
	)
}

func TestInComparesAsEqualsDoes(t *testing.T) {
	compattest.Corrects(t, ownersAndParts, compattest.Case{
		Query: "SELECT 1.5 IN (SELECT id FROM a), 2.00 IN (SELECT id FROM a), ('2', 10) IN (SELECT a.id, c.id FROM " +
			"a, c), " +
			"'A' COLLATE utf8mb4_0900_ai_ci IN (SELECT 'a'), 1 IN (SELECT NULL)",
		Want: "0,1,1,1,NULL",
	})
}

func TestAggregatesOfHavingFindTheirColumns(t *testing.T) {
	compattest.Corrects(t, ownersAndParts,
		compattest.Case{
			Query: "SELECT COUNT(*) AS n FROM a JOIN b ON aid = a.id GROUP BY aid HAVING SUM(b.id + 1) = 11 AND n > 0",
			Want:  "1",
		},
		compattest.Case{Query: "SELECT aid FROM b GROUP BY aid HAVING GROUP_CONCAT(id) = '10'", Want: "1"},
	)
}

func TestAnInnerJoinKeepsItsConditionOnAnOptionalTable(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE p (id INT PRIMARY KEY)", "INSERT INTO p VALUES (0), (2), (3), (4), (5), (6)",
		"CREATE TABLE q (id INT PRIMARY KEY, x INT, y INT)", "INSERT INTO q VALUES (1, 0, NULL), (3, 1, 1)",
	}, compattest.Case{Query: "SELECT r.id FROM p LEFT JOIN q ON TRUE JOIN q r ON r.x = p.id AND r.y <= q.y", Want: ""})
}

func TestATableMadeOfAQueryTakesItsRows(t *testing.T) {
	compattest.StillNeeded(t, ownersAndParts, compattest.Case{
		Query: "CREATE TABLE made AS SELECT b.id FROM a LEFT JOIN b ON aid = a.id",
	})
	compattest.Run(t, ownersAndParts,
		afterWrite("CREATE TABLE made AS SELECT a.id, b.id AS part FROM a LEFT JOIN b ON aid = a.id",
			"SELECT * FROM made ORDER BY id", "1,10; 2,NULL"),
		afterWrite("CREATE TABLE made AS SELECT SUM(id) AS n FROM a UNION SELECT id FROM c",
			"SELECT * FROM made ORDER BY n", "3; 10"),
	)
}

func TestSubqueriesSearchIndexes(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, ownersAndParts...)
	for query, want := range map[string]string{
		"SELECT (SELECT COUNT(*) FROM b WHERE aid = a.id) FROM a":                          "index: [b.aid]",
		"SELECT (SELECT COUNT(*) FROM c JOIN b ON b.id = c.id WHERE aid = a.id) FROM a":    "index: [c.id]",
		"SELECT * FROM a LEFT JOIN LATERAL (SELECT id FROM b WHERE aid = a.id) l ON TRUE":  "index: [b.aid]",
		"SELECT * FROM a WHERE id IN (SELECT aid FROM b GROUP BY aid HAVING COUNT(*) > 0)": "index: [a.id]",
		"SELECT * FROM a WHERE EXISTS (SELECT 1 FROM b, c WHERE b.id = 10 AND aid = a.id)": "index: [a.id]",
		"SELECT * FROM a WHERE id = (SELECT MAX(aid) FROM b)":                              "index: [a.id]",
		"SELECT * FROM a WHERE EXISTS (SELECT 1 FROM b WHERE aid = a.id)":                  "index: [a.id]",
		"SELECT (SELECT COUNT(*) FROM b WHERE aid + 1 = a.id) FROM a":                      "Kept(by",
	} {
		assert.Contains(t, conn.Ask("EXPLAIN PLAN "+query), want, query)
	}
}

func TestWhereStaysAboveAnOuterJoin(t *testing.T) {
	compattest.Corrects(t, ownersAndParts,
		compattest.Case{
			Query: "SELECT c.id FROM a CROSS JOIN b RIGHT JOIN c ON c.id = b.id WHERE a.id > b.id", Want: "",
		})
}

func TestAFilterTellsAConstantFromAColumnOfItsName(t *testing.T) {
	compattest.Corrects(t, ownersAndParts, compattest.Case{
		Query: "SELECT y FROM (SELECT 2 AS x, t.x + 1 AS y FROM (SELECT id AS x FROM a) t) v WHERE y <> x", Want: "3",
	})
}
