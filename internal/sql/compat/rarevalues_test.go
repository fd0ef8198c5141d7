package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAStoredDocumentHasTheTypesOfItsText(t *testing.T) {
	compattest.Run(t, nil, compattest.Case{
		Setup: []string{"CREATE TABLE t (doc JSON)", "INSERT INTO t VALUES (JSON_OBJECT('day', DATE '2024-03-01', 'price', 2.5))"},
		Query: "SELECT JSON_TYPE(doc->'$.day'), JSON_TYPE(doc->'$.price') FROM t", Want: "STRING,DOUBLE", MySQLs: "DATE,DECIMAL",
	})
}

func TestABitLiteralIsBytesUnlessANumberIsWanted(t *testing.T) {
	compattest.Run(t, nil,
		asked("SELECT b'1000001', IF(1, b'1000001', 3), CASE WHEN 1 THEN b'1000001' END, CONCAT(b'1000001', 'b')", "A,A,A,Ab"),
		asked("SELECT b'1000001' + 0, IF(1, b'1000001', 3) + 0, IF(b'1', 2, 3), b'1' = 1", "65,65,2,1"))
}

// The manual of MySQL has this example. Its version 9.6 gives 0.57692308.
func TestAQuotientKeepsItsFurtherPlaces(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	assert.Equal(t, "0.60288653", conn.Ask("SELECT (14620 / 9432456) / (24250 / 9432456)"))
	assert.Equal(t, "1.0000,0.0033", conn.Ask("SELECT 1/3*3, 1/30000*100"))
}

func TestAQuotientKeepsItsPlacesAsInMySQL8(t *testing.T) {
	compattest.Run(t, nil,
		compattest.Case{Query: "SELECT 1/3*3", Want: "1.0000", MySQLs: "0.9999"})
}

func TestAQuotientIsComparedAsItIsShown(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO t VALUES (1, 1, 3), (2, 5, 3)"},
		asked("SELECT id FROM t WHERE a / b = (SELECT MAX(a / b) FROM t)", "2"),
		asked("SELECT id FROM t JOIN (SELECT MAX(a / b) m FROM t) d ON a / b = m", "2"),
		asked("SELECT id, a / b r FROM t HAVING r = 1.6667", "2,1.6667"),
		asked("SELECT a / b IN (0.3333, 9), a / b BETWEEN 0 AND 0.3333, a / b IN (SELECT a / b FROM t) FROM t WHERE id = 1", "1,1,1"),
		afterWrite("DELETE FROM t WHERE a / b < (SELECT m FROM (SELECT MAX(a / b) m FROM t) d)", "SELECT id FROM t", "2"),
	)
}

func TestHavingFindsAColumnThatIsAResultUnderAnotherName(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT, a INT)", "CREATE TABLE u (id INT)", "INSERT INTO t VALUES (1, 2)", "INSERT INTO u VALUES (2)",
	}, asked("SELECT a AS N, MIN(1) FROM t t1 JOIN u ON u.id = t1.a GROUP BY N HAVING MIN(u.id) <= a", "2,1"),
		asked("SELECT u.id AS N FROM t JOIN u ON u.id = t.a HAVING id = 2", "2"),
		asked("SELECT 7 AS a, a AS b FROM t GROUP BY b HAVING a + 1 = 3", "7,2"),
		asked("SELECT 7 AS a, t.a AS b FROM t GROUP BY b HAVING a = 7", ""),
		asked("SELECT 7 AS a, a AS b FROM t GROUP BY 2 HAVING a = 2", "7,2"),
		asked("SELECT (a) AS b, SUM(id) AS a FROM t GROUP BY b HAVING a > 1", "2,1"),
		asked("SELECT t.id AS i, u.id AS j FROM t JOIN u ON u.id = t.a GROUP BY i, j HAVING id > 0", "error"))
}

func TestHavingFindsAJoinedTableBesideASubqueryThatHasItsOwn(t *testing.T) {
	const top = "SELECT (SELECT MAX(id) FROM t HAVING MAX(id) > 0) AS top FROM t JOIN u ON t.id = u.id "
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT)", "CREATE TABLE u (id INT, cost INT)", "INSERT INTO t VALUES (1)", "INSERT INTO u VALUES (1, 5)",
	},
		asked(top+"HAVING (top > 0 AND MIN(u.id + u.cost) = 6)", "1"), asked(top+"HAVING top + MIN(u.id + u.cost) = 7", "1"),
		asked("SELECT FLOOR(RAND()) AS r FROM t JOIN u HAVING (r = 0 AND MIN(u.id + u.cost) = 6)", "0"),
		asked("SELECT FLOOR(RAND()) AS r FROM t JOIN u HAVING r + MIN(u.id + u.cost) = 6", "0"))
}

func TestHavingTestsTheDrawThatIsShownBesideAnAggregateOfAJoin(t *testing.T) {
	const draws = "SELECT t.id, FLOOR(RAND() * 2) AS %s FROM t JOIN u GROUP BY t.id HAVING %[1]s + MIN(u.id + u.cost) = 7"
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT)", fill("t", "i", 100), "CREATE TABLE u (id INT, cost INT)", "INSERT INTO u VALUES (1, 5)")
	for _, alias := range []string{"r", "draw_2"} {
		query := fmt.Sprintf(draws, alias)
		for _, asked := range []string{query, query + " ORDER BY t.id DESC LIMIT 90", query + " ORDER BY " + alias,
			query + " AND " + alias + " * COUNT(*) > 0", strings.Replace(query, "SELECT", "SELECT DISTINCT", 1), "SELECT * FROM (" + query + ") d"} {
			assert.Regexp(t, `^([0-9]+,1; ){2,98}[0-9]+,1$`, conn.Ask(asked), asked)
		}
	}
}

func TestHavingReadsAnOuterTableThatTheSubqueryJoinsToo(t *testing.T) {
	outer := func(subquery, want string) compattest.Case {
		return asked("SELECT ("+subquery+") FROM t ORDER BY id", want)
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT, g INT)", "CREATE TABLE u (id INT, cost INT)",
		"INSERT INTO t VALUES (1, 1), (2, 1), (3, 2)", "INSERT INTO u VALUES (1, 5), (2, 7)",
	},
		outer("SELECT MIN(u.cost) FROM t JOIN u HAVING MIN(u.id + u.cost) > g + 4", "5; 5; NULL"),
		outer("SELECT MAX(db.t.g) FROM t JOIN u ON t.id = u.id WHERE t.id < 3 HAVING MIN(u.id + u.cost) > g + 4", "1; 1; NULL"),
		outer("SELECT MAX(g) FROM t JOIN u USING (id) HAVING MIN(u.id + cost) > g + 4", "1; 1; NULL"),
		outer("SELECT SUM(g) FROM t HAVING SUM(g) > g * 3", "4; 4; NULL"),
		outer("SELECT t.id FROM t JOIN u GROUP BY t.id HAVING MIN(u.id + u.cost) - g - t.id = 3", "2; 2; 1"))
}

func TestAConditionThatDrawsIsTestedForEachRow(t *testing.T) {
	const some = "SELECT COUNT(*) BETWEEN 1 AND 99 FROM "
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY)", fill("t", "i", 100)},
		asked(some+"t WHERE RAND() < 0.5", "1"), asked(some+"t WHERE RAND(7) < 0.5 AND id >= 0", "1"),
		asked(some+"t WHERE RAND() NOT BETWEEN 0 AND 0.5", "1"), asked(some+"t WHERE LEFT(UUID(), 0) = '' AND RAND() < 0.5", "1"),
		asked(some+"t a JOIN t b ON a.id = b.id AND RAND() < 0.5", "1"),
		asked(some+"(SELECT id FROM t GROUP BY id HAVING RAND() < 0.5) g", "1"),
		asked("SELECT COUNT(*) <= MAX(id) - MIN(id) FROM t WHERE id > RAND() * 100", "1"),
		asked("SELECT (SELECT COUNT(*) FROM t WHERE RAND() < 0.5) BETWEEN 1 AND 99", "1"),
		afterWrite("INSERT INTO t SELECT id + 100 FROM t WHERE RAND() < 0.5", some+"t WHERE id >= 100", "1"),
		afterWrite("DELETE FROM t WHERE RAND() < 0.5", some+"t", "1"),
		afterWrite("DELETE FROM t WHERE id > RAND() * 100", "SELECT COUNT(*) <= MAX(id) FROM t", "1"),
	)
}

// By chance, a row is among the first 1,000 of 2,000 in one draw of two. None of 60 draws is, once in 10^18 runs.
func TestARandomOrderFavoursNoRows(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY)", fill("t", "i", 2000))
	for _, key := range []string{"RAND()", "MD5(UUID())", "id < 0, (SELECT RAND())"} {
		seen := map[string]bool{}
		for range 60 {
			seen[conn.Ask("SELECT id < 1000 FROM t ORDER BY "+key+" LIMIT 1")] = true
		}
		assert.Equal(t, map[string]bool{"0": true, "1": true}, seen, key)
	}
}

func TestAJoinDrawsOneKeyForEachRow(t *testing.T) {
	const count, on = "SELECT COUNT(b.id), COUNT(DISTINCT a.id), COUNT(DISTINCT b.id - a.id) FROM ", " b.id = a.id + FLOOR(RAND(1) * 3)"
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY)", fill("t", "i", 200)},
		asked(count+"t a JOIN t b ON"+on+" WHERE a.id < 190", "190,190,3"),
		asked(count+"t a LEFT JOIN t b ON"+on+" WHERE a.id < 190", "190,190,3"),
		asked(count+"t a, t b WHERE a.id < 190 AND"+on, "190,190,3"))
}

func TestAListWithANumberTakesNoItemForAYear(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (y YEAR)", "INSERT INTO t VALUES (2020), (1999), (2000), (0)"},
		asked("SELECT y + 0 FROM t WHERE y IN (20, 99, '00')", "0"),
		asked("SELECT y FROM t WHERE y IN ('99', 2020)", "2020"),
		asked("SELECT y FROM t WHERE y IN ('20', '99', '00') ORDER BY y", "1999; 2000; 2020"))
}

func TestARoundedParameterHasASign(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (n INT UNSIGNED)", "INSERT INTO t VALUES (1)"},
		compattest.Case{Query: "SELECT ROUND(?) + n, TRUNCATE(?, 0) + n FROM t", Args: []any{-4, -4}, Want: "-3,-3"})
}

func TestACaseMayGiveAMemberFromAUnion(t *testing.T) {
	const union = " FROM (SELECT * FROM t UNION ALL SELECT * FROM t) d"
	compattest.Run(t, []string{"CREATE TABLE t (id INT, state ENUM('new', 'held'))", "INSERT INTO t VALUES (6, 'held')"},
		asked("SELECT CASE id WHEN 1 THEN 'x' ELSE state END, CAST(state AS CHAR)"+union, "held,held; held,held"),
		asked("SELECT id"+union+" GROUP BY id HAVING MAX(CASE id WHEN 6 THEN state ELSE 'x' END) = 'held'", "6"))
}

func TestANullBesideADocumentInARowIsUnknown(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (n INT, doc JSON)", "INSERT INTO t VALUES (1, NULL), (2, '5')"},
		asked("SELECT (doc, n) = (5, 1), (doc, n) <> (5, 2), (n, doc) <= (2, 5), (doc, n) < (5, 3) FROM t ORDER BY n",
			"NULL,1,1,NULL; 0,0,1,1"),
		asked("SELECT (doc, n) <=> (NULL, 1), (n, doc) > (1, 4), (n, doc) IN ((1, 5), (2, 5)) FROM t ORDER BY n",
			"1,NULL,NULL; 0,1,1"),
		afterWrite("DELETE FROM t WHERE (n, doc) NOT IN ((1, 5), (3, 5))", "SELECT n FROM t", "1"))
}

func TestAnAverageIsRoundedOnlyWhereItIsShown(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, paved INT)", "INSERT INTO t VALUES (1, 1), (2, 0), (3, 0)",
		"CREATE TABLE kept (share DECIMAL(12, 9))",
	},
		asked("SELECT AVG(paved), CONCAT(AVG(paved)), (SELECT AVG(paved) FROM t) FROM t", "0.3333,0.3333,0.3333"),
		asked("SELECT NULLIF(AVG(paved), 0), JSON_ARRAY(AVG(paved)) FROM t", "0.3333,[0.333333333]"),
		asked("SELECT ROUND(AVG(paved) * 1e0, 12), ROUND(SQRT(AVG(paved)), 8), FORMAT(AVG(paved), 7) FROM t",
			"0.333333333333,0.57735027,0.3333333"),
		asked("SELECT AVG((SELECT paved)) * 1000, IF(COUNT(*) > 0, AVG(paved), 0) * 1000, "+
			"CASE WHEN 1 THEN AVG(paved) END * 1000, AVG(DISTINCT id * id) * 1000 FROM t", "333.3333,333.3333,333.3333,4666.6667"),
		asked("SELECT AVG(paved) BETWEEN 0.33331 AND 1, AVG(paved) = 0.3333 FROM t", "1,0"),
		asked("SELECT AVG(paved) AS share FROM t HAVING share > 0.3333", "0.3333"),
		asked("SELECT (SELECT AVG(paved) FROM t) * 1000, 0.3333 < (SELECT AVG(paved) FROM t)", "333.3333,1"),
		asked("SELECT id FROM t ORDER BY (SELECT LEAST(9, IF(COUNT(*), (SELECT MAX(id) FROM t), 0)) FROM t), id", "1; 2; 3"),
		asked("SELECT id < 3 FROM t GROUP BY 1 HAVING AVG(paved) >= ALL (SELECT AVG(paved) FROM t GROUP BY id < 3)", "1"),
		asked("SELECT COUNT(*) FROM t HAVING AVG(paved) <= ALL (SELECT AVG(paved) FROM t) AND "+
			"AVG(paved) >= ANY (SELECT AVG(paved) FROM t) AND AVG(paved) IN (SELECT AVG(paved) FROM t)", "3"),
		asked("SELECT 0.3333 < ALL (SELECT AVG(paved) FROM t), 0.3333 IN (SELECT AVG(paved) FROM t)", "1,0"),
		asked("SELECT AVG(paved) OVER () * 1000 FROM t LIMIT 1", "333.3000"),
		asked("SELECT DISTINCT AVG(paved) FROM t GROUP BY id ORDER BY AVG(paved)", "0.0000; 1.0000"),
		afterWrite("INSERT INTO kept SELECT AVG(paved) FROM t", "SELECT * FROM kept", "0.333333333"),
		afterWrite("SELECT AVG(paved) INTO @share FROM t", "SELECT @share", "0.333333333"),
		afterWrite("SET @share = (SELECT AVG(paved) FROM t)", "SELECT @share", "0.333333333"),
		afterWrite("INSERT INTO kept VALUES ((SELECT AVG(paved) FROM t))", "SELECT * FROM kept", "0.333333333"),
	)
}

func TestAMemberFromAWindowOrASubqueryIsSortedByItsName(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, state ENUM('new', 'paid', 'done'))",
		"INSERT INTO t VALUES (1, 'paid'), (2, 'new'), (3, 'done')",
	},
		asked("SELECT LEAD(state) OVER (ORDER BY id) FROM t ORDER BY 1", "NULL; done; new"),
		asked("SELECT MAX(state) OVER (PARTITION BY id) AS m FROM t ORDER BY m", "done; new; paid"),
		asked("SELECT (SELECT state FROM t i WHERE i.id = t.id) AS m FROM t ORDER BY m", "done; new; paid"),
		asked("SELECT id FROM t ORDER BY (SELECT state FROM t i WHERE i.id = t.id)", "3; 2; 1"),
	)
}

func TestATextMadeOfADateHasTheConnectionsCollation(t *testing.T) {
	compattest.Run(t, []string{"SET collation_connection = 'utf8mb4_general_ci'"},
		asked("SELECT DATE_FORMAT('2024-01-01', '%b') = 'JAN', MONTHNAME('2024-01-01') LIKE 'jan%', "+
			"DAYNAME('2024-01-01') = 'monday', TIME_FORMAT('01:00', '%p') = 'am'", "1,1,1,1"))
}

func TestACopyOfATableWithAVirtualColumnKeepsItsChecks(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE a (id INT PRIMARY KEY, lanes INT, width INT AS (lanes * 3), CHECK (lanes < 9))",
		"CREATE TABLE b LIKE a",
	}, asked("INSERT INTO b (id, lanes) VALUES (1, 50)", "error: 3819"))
}

func TestAChosenFloatIsSpeltWithTheDigitsOfItsDouble(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (f FLOAT, price FLOAT(8,2))", "INSERT INTO t VALUES (0.1, 0.1)"},
		compattest.Case{Query: "SELECT CONCAT(COALESCE(NULL, f)), LENGTH(LEAST(f, 1)) FROM t", Want: "0.10000000149011612,19"},
		compattest.Case{Query: "SELECT IF(f, IFNULL(f, 0), 'none') FROM t", Want: "0.10000000149011612"},
		compattest.Case{Query: "SELECT IFNULL(f, 0), CONCAT(f), CONCAT(IF(f, f, f)), CONCAT(IFNULL(price, 0)) FROM t", Want: "0.1,0.1,0.1,0.10"},
		compattest.Case{
			Setup: []string{"ALTER TABLE t ADD v TEXT AS (CONCAT(IFNULL(f, 0)))"}, Query: "SELECT v FROM t", Want: "0.10000000149011612",
		})
}

func TestAnAggregateOfChosenFloatsIsSpeltAsTheyAre(t *testing.T) {
	const long = "0.10000000149011612"
	compattest.Run(t, []string{"CREATE TABLE t (id INT, f FLOAT)", "INSERT INTO t VALUES (1, 0.1)"},
		asked("SELECT CONCAT(MAX(IFNULL(f, 0))), CONCAT(MIN(f)) FROM t", long+","+long),
		asked("SELECT CONCAT(MAX(IFNULL(f, 0))), CONCAT(MIN(f)) FROM t GROUP BY id", long+",0.1"),
		asked("SELECT CONCAT(x), CONCAT((SELECT f FROM t)) FROM (SELECT IFNULL(f, 0) AS x FROM t) d", long+","+long),
		asked("SELECT CONCAT(x) FROM (SELECT IFNULL(f, 0) AS x FROM t LIMIT 5) d", "0.1"),
		asked("SELECT CONCAT(IF(id, IFNULL(f, 0), f)), CONCAT(IF(id, f, IFNULL(f, 0))) FROM t", long+",0.1"),
		asked("SELECT CONCAT(x) FROM (SELECT (SELECT f FROM t u WHERE u.id = t.id) AS x FROM t) d", "0.1"),
		asked("SELECT CONCAT(x) FROM (SELECT MAX(IF(id, f, IFNULL(f, 0))) AS x FROM t GROUP BY id) d", long),
		asked("SELECT IFNULL(f, 0) FROM t UNION ALL SELECT 'x'", long+"; x"),
		compattest.Case{Query: "SELECT CONCAT(x) FROM (SELECT IF(id, IFNULL(f, 0), f) AS x FROM t) d", Want: "error: 1235", Refused: true})
}

func TestEachBranchAmongFloatsIsSpeltByItself(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (f FLOAT, d DOUBLE, price FLOAT(7,3), v TEXT AS (CONCAT(IF(f = 0, f, price))))",
		"INSERT INTO t (f, d, price) VALUES (0.1, 0.1, 1.5)", "CREATE TABLE u (f FLOAT, d DOUBLE)", "INSERT INTO u VALUES (0.1, 0.1)",
	},
		asked("SELECT CONCAT(IF(f = 0, f, price)), v FROM t", "1.500,1.500"),
		asked("SELECT CONCAT(IF(d, 1.50, d)), CONCAT(CASE WHEN d THEN f ELSE d END) FROM u", "1.50,0.1"))
}

func TestAMemberAmongBytesAndANumberKeepsItsNumberInAFormula(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (e ENUM('ab'), b VARBINARY(9), v INT AS (e IN (b, 1)))", "INSERT INTO t (e, b) VALUES ('ab', 'x')",
	}, asked("SELECT v FROM t", "1"))
}

func TestSomeFloatsAreSpeltWithFewerDigits(t *testing.T) {
	const long = "1.100000023841858"
	compattest.Run(t, []string{"CREATE TABLE t (id INT, f FLOAT, KEY (id))", "INSERT INTO t VALUES (1, 1.1)"},
		compattest.Case{Query: "SELECT f FROM t UNION ALL SELECT 'x'", Want: "1.1; x", MySQLs: "1.1000000238; x"},
		compattest.Case{Query: "SELECT CONCAT(MAX(f)) FROM t GROUP BY id", Want: "1.1", MySQLs: long},
		compattest.Case{Query: "SELECT GROUP_CONCAT((SELECT MAX(f) FROM t) ORDER BY id) FROM t", Want: "1.1", MySQLs: long})
}
