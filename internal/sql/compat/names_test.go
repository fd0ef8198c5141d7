package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var ordersAndCustomers = []string{
	"CREATE TABLE o (id INT PRIMARY KEY, cust INT, amount INT, name VARCHAR(9), made DATE, tag " +
		"VARCHAR(9) COLLATE utf8mb4_0900_ai_ci)",
	"CREATE TABLE c (cust INT PRIMARY KEY, town INT, name VARCHAR(9))",
	"CREATE TABLE t (x INT, town INT)",
	"INSERT INTO o VALUES (1, 1, 60, 'a', '2024-04-01', 'Rock'), (2, 1, 70, 'b', '2023-01-01', " +
		"'jazz'), (3, 2, 5, 'c', '2022-02-02', 'Folk')",
	"INSERT INTO c VALUES (1, 7, 'a'), (2, 8, 'a'), (3, 7, 'z')",
	"INSERT INTO t VALUES (70, 7)",
}

var twoDatabases = []string{
	"DROP DATABASE IF EXISTS other",
	"CREATE DATABASE other",
	"CREATE TABLE roads (id INT PRIMARY KEY, metres INT)",
	"CREATE TABLE other.roads (id INT PRIMARY KEY, metres INT)",
	"INSERT INTO roads VALUES (1, 10), (2, 20)",
	"INSERT INTO other.roads VALUES (1, 110), (2, 120)",
}

func TestAJoinWithUsingShowsEachColumnInItsPlace(t *testing.T) {
	compattest.Corrects(t, ordersAndCustomers,
		asked("SELECT o.* FROM o JOIN c USING (cust) WHERE id = 3", "3,2,5,c,2022-02-02,Folk"),
		asked("SELECT * FROM t JOIN c USING (town) JOIN o USING (CUST) WHERE id = 1",
			"1,7,70,a,1,60,a,2024-04-01,Rock"),
		asked("SELECT * FROM t JOIN c USING (town) JOIN c d ON d.cust = 2 WHERE c.cust = 1", "7,70,1,a,2,8,a"),
		asked("SELECT * FROM t NATURAL RIGHT JOIN c ORDER BY cust", "7,1,a,70; 8,2,a,NULL; 7,3,z,70"),
		asked("SELECT cust, (SELECT COUNT(*) FROM t WHERE x > cust * 40) FROM o RIGHT JOIN c USING "+
			"(cust) GROUP BY cust ORDER BY cust",
			"1,1; 2,0; 3,0"),
		asked("SELECT COUNT(*) FROM c NATURAL LEFT JOIN (SELECT 1 AS q FROM t WHERE x = 0) e", "3"),
	)
}

func TestAWithHidesOnlyTheTableOfItsBareName(t *testing.T) {
	compattest.Corrects(t, twoDatabases,
		asked("WITH roads AS (SELECT * FROM roads WHERE id < 2) SELECT * FROM roads UNION ALL SELECT * "+
			"FROM other.roads",
			"1,10; 1,110; 2,120"),
		asked("WITH roads AS (SELECT 7 AS id) SELECT roads.id, r.id FROM roads, db.roads r ORDER BY 2",
			"7,1; 7,2"),
	)
}

func TestTablesOfOneNameAreToldApart(t *testing.T) {
	compattest.Run(t, twoDatabases,
		asked("SELECT SUM(db.roads.metres), SUM(other.roads.metres) FROM db.roads JOIN other.roads ON "+
			"db.roads.id = other.roads.id",
			"30,230"),
		asked("SELECT other.roads.* FROM roads JOIN other.roads USING (id) WHERE id = 1", "1,110"),
		afterWrite("INSERT INTO db.roads SELECT * FROM other.roads ON DUPLICATE KEY UPDATE metres = "+
			"LEAST(db.roads.metres, other.roads.metres) + 1",
			"SELECT metres FROM roads ORDER BY id",
			"11; 21"),
	)
}

func TestHavingMeansTheResultsOfItsQuery(t *testing.T) {
	compattest.Corrects(t, ordersAndCustomers,
		asked("SELECT cust, SUM(amount) AS amount FROM o GROUP BY cust HAVING amount > 100", "1,130"),
		asked("SELECT cust, (SELECT MAX(x) FROM t) AS amount, SUM(amount) FROM o GROUP BY cust HAVING "+
			"amount > 60 ORDER BY 1",
			"1,70,130; 2,70,5"),
		asked("SELECT COUNT(cust) FROM o GROUP BY cust HAVING EXISTS (SELECT 1 FROM c WHERE c.cust = "+
			"o.cust AND town = 7)",
			"2"),
		asked("SELECT id, ROW_NUMBER() OVER (ORDER BY id) FROM o HAVING id > 2", "3,1"),
	)
}

func TestGroupByMeansTheSelectedColumn(t *testing.T) {
	compattest.Corrects(t, ordersAndCustomers,
		asked("SELECT c.name, SUM(amount) FROM o JOIN c ON c.cust = o.cust GROUP BY name", "a,135"),
		asked("SELECT MAX(amount), MAX(name) FROM o JOIN c ON c.cust = o.cust", "error: 1052"),
	)
}

func TestAGroupedQueryMayUseWhatItsGroupsDetermine(t *testing.T) {
	compattest.Corrects(t, ordersAndCustomers,
		asked("SELECT SUM(made >= '2024-01-01'), SUM(name LIKE BINARY 'a%'), SUM((id, cust) <> (1, 1)) FROM o",
			"1,1,2"),
		asked("SELECT cust, ROUND(AVG(amount), 2) AS Mean FROM o GROUP BY cust HAVING COUNT(*) > 0 "+
			"ORDER BY Mean + 0",
			"2,5.00; 1,65.00"),
		asked("SELECT o.id, c.town FROM o JOIN c ON c.cust = o.cust GROUP BY o.id ORDER BY 1", "1,7; 2,7; 3,8"),
		asked("SELECT d.s FROM c JOIN (SELECT cust, SUM(amount) AS s FROM o GROUP BY cust) d ON d.cust "+
			"= c.cust GROUP BY c.cust ORDER BY 1",
			"5; 130"),
		asked("SELECT o.amount FROM o JOIN c ON c.cust = o.cust GROUP BY c.cust", "error: 1055"),
	)
}

func TestOrderByAPositionMeansThatResult(t *testing.T) {
	compattest.Corrects(t, ordersAndCustomers,
		asked("SELECT DISTINCT YEAR(made) AS y FROM o ORDER BY 1", "2022; 2023; 2024"),
		asked("SELECT DISTINCT amount + 0 AS n, made, id, -amount AS m FROM o ORDER BY 1 LIMIT 1",
			"5,2022-02-02,3,-5"),
		compattest.Case{
			Query: "SELECT id, amount FROM o ORDER BY ?, id LIMIT 1",
			Args:  []any{2},
			Want:  "1,60",
		},
	)
}

func TestAnyLimitMayFollowAnOffset(t *testing.T) {
	compattest.Run(t, ordersAndCustomers,
		asked("SELECT name FROM o ORDER BY name LIMIT 18446744073709551615 OFFSET 2", "c"),
	)
}

func TestExpressionsThatPrintAlikeAreEachComputed(t *testing.T) {
	compattest.Corrects(t, ordersAndCustomers,
		asked("SELECT RANK() OVER (ORDER BY DATE_FORMAT(made, '%M')), RANK() OVER (ORDER BY "+
			"DATE_FORMAT(made, '%m')) FROM o ORDER BY id",
			"1,3; 3,1; 2,2"),
		asked("SELECT MAX(id / 4), MAX(id / 4e0) FROM o", "0.7500,0.75"),
		asked("SELECT id FROM o ORDER BY name = 'A', name = 'a', id", "2; 3; 1"),
	)
}

func TestAnAggregateOrANeighbourKeepsItsWholeValue(t *testing.T) {
	compattest.Corrects(t, ordersAndCustomers,
		asked("SELECT cust FROM o GROUP BY cust HAVING GROUP_CONCAT(tag) LIKE '%rock%'", "1"),
		asked("SELECT GROUP_CONCAT(tag) AS list FROM o GROUP BY id ORDER BY list", "Folk; jazz; Rock"),
		asked("SELECT ROUND(AVG(id = 1) * 100, 3), AVG(id = 1) > 0.3333, AVG(id = 1) FROM o", "33.333,1,0.3333"),
		asked("SELECT LEAD(id, 1, 9999999999) OVER w, LAG(id, 1, 0.5) OVER w, LAG(NULL, 1, 5) OVER w "+
			"FROM o WINDOW w AS (ORDER BY id)",
			"2,0.5,5; 3,1.0,NULL; 9999999999,2.0,NULL"),
		asked("SELECT COALESCE(NULL, made) + 0, COALESCE(CURRENT_TIMESTAMP, made) + 0 > 20000000000000 "+
			"FROM o WHERE id = 1",
			"20240401,1"),
	)
}

func TestATextFunctionTakesASubquery(t *testing.T) {
	compattest.Run(t, ordersAndCustomers,
		asked("SELECT CONCAT(name, (SELECT MAX(name) FROM c)) FROM (SELECT name FROM o) d ORDER BY 1",
			"az; bz; cz"),
		asked("SELECT MAX(CONCAT(name, (SELECT MAX(name) FROM c))), MIN(UPPER(IF(id, (SELECT MAX(name) "+
			"FROM c), ''))) FROM o",
			"cz,Z"),
	)
}

func TestAnAliasComesBeforeAnOuterColumn(t *testing.T) {
	compattest.Corrects(t, threePairs,
		asked("SELECT (SELECT COUNT(*) FROM (SELECT v.n AS y FROM (SELECT x AS n FROM a) v GROUP BY y) "+
			"d) FROM a WHERE id = 1",
			"2"),
		asked("SELECT x AS q FROM a GROUP BY q HAVING q = 1 AND a.x > 0", "1"),
	)
}

func TestPositionsCollationsAndTypesHoldInsideCalls(t *testing.T) {
	compattest.Corrects(t, threePairs,
		asked("SELECT GROUP_CONCAT(id ORDER BY 1 DESC) FROM a", "3,2,1"),
		asked("SELECT ('b', 1) = (SELECT 'B' COLLATE utf8mb4_0900_ai_ci, 1)", "1"),
		asked("SELECT CONCAT(NTILE(2) OVER (ORDER BY id) / 3) FROM a WHERE id = 1", "0.3333"),
	)
}
