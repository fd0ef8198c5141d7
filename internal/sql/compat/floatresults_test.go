package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var pricedRows = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, price FLOAT(8,2), lng FLOAT(10,6), d DOUBLE(8,2), exact DECIMAL(8,2))",
	"INSERT INTO t VALUES (1, 19.99, 151.209290, 0.1, 19.99), (2, 0.1, 48.856613, 0.2, 5)",
}

func TestAComputedFloatIsShownWithItsPlacesAndSentWhole(t *testing.T) {
	for _, server := range []*compattest.Server{compattest.Ours(t), compattest.MySQL(t)} {
		if server == nil {
			continue
		}
		conn := server.Fresh(t)
		conn.Must(t, pricedRows...)
		conn.Must(t, "CREATE VIEW v AS SELECT id, price * 3 AS total FROM t")
		for query, want := range map[string][2]string{
			"SELECT price * 3 FROM t WHERE id = 1":              {"59.97", "59.96999931335449"},
			"SELECT total FROM v WHERE id = 1":                  {"59.97", "59.96999931335449"},
			"SELECT price % 3, price * 1e0 FROM t WHERE id = 1": {"1.99,19.989999771118164", "1.989999771118164,19.989999771118164"},
			"SELECT SUM(price), AVG(price) FROM t":              {"20.09,10.045", "20.08999977260828,10.04499988630414"},
			"SELECT (SELECT MAX(price) / 3 FROM t)":             {"6.663333", "6.663333257039388"},
			"SELECT LAG(price * 3) OVER (ORDER BY id) FROM t":   {"NULL; 59.97", "NULL; 59.96999931335449"},
		} {
			assert.Equal(t, want, [2]string{conn.Ask(query), conn.AskPrepared(query)}, query)
		}
	}
}

func TestAFloatsPlacesHoldInAggregatesAndSetOperations(t *testing.T) {
	compattest.Run(t, pricedRows,
		asked("SELECT AVG(price) = 19.99, SUM(DISTINCT price) = 19.99, MAX(price % 3) = 1.99 FROM t WHERE id = 1", "1,1,1"),
		asked("SELECT id FROM t GROUP BY id HAVING AVG(price) = 19.99", "1"),
		asked("SELECT id FROM t WHERE NULLIF(price, 19.99) IS NULL", "1"),
		asked("SELECT id FROM t WHERE price BETWEEN 19.99 AND 19.99", "1"),
		asked("SELECT STRCMP(price, '0.10'), LOCATE('10', price), BIT_LENGTH(price) FROM t WHERE id = 2", "0,3,32"),
		asked("SELECT 19.99 IN (SELECT price FROM t UNION SELECT price FROM t), 59.97 IN (SELECT price * 3 FROM t)", "1,1"),
		asked("SELECT COUNT(*) FROM (SELECT price FROM t UNION ALL SELECT 1.5) q WHERE price = 19.99", "1"),
		asked("SELECT COUNT(*) FROM (SELECT price FROM t UNION ALL SELECT 1.5e0 LIMIT 9) q WHERE price = 19.99", "0"),
		asked("SELECT COUNT(*) FROM (SELECT * FROM (SELECT price FROM t UNION SELECT price FROM t) p) q WHERE price = 19.99", "1"),
		asked("SELECT price FROM t UNION SELECT exact FROM t ORDER BY 1", "0.1; 5; 19.99"),
		asked("SELECT price FROM t INTERSECT SELECT exact FROM t", "19.99"),
		asked("SELECT price FROM t EXCEPT SELECT exact FROM t", "0.1"),
		asked("SELECT price * 3 FROM t UNION SELECT d * 3 FROM t UNION SELECT lng + 0 FROM t ORDER BY 1",
			"0.3; 0.6; 48.856613; 59.969999; 151.20929"),
		asked("SELECT (SELECT price * 3 FROM t WHERE id = 1 UNION SELECT 59.97)", "59.97"),
		asked("SELECT lng FROM t WHERE id = 1 UNION ALL SELECT 'none'", "151.20929; none"),
		asked("WITH RECURSIVE c AS (SELECT 1 AS n, price FROM t WHERE id = 1 UNION ALL "+
			"SELECT n + 1, price * 1.1 FROM c WHERE price <= 24.19) SELECT CONCAT(price) FROM c", "19.99; 21.99; 24.19; 26.61"),
		afterWrite("SET @rate = 1.2", "SELECT price * @rate > 23.987, price * @rate = 23.99 FROM t WHERE id = 1", "1,0"),
		afterWrite("INSERT INTO t (id, price) VALUES (1, 0.1) AS n ON DUPLICATE KEY UPDATE "+
			"exact = (t.price = 19.99) + (n.price = 0.1) + LENGTH(t.lng)", "SELECT exact FROM t WHERE id = 1", "12.00"),
		afterWrite("CREATE TABLE c AS SELECT price * 3 AS total, lng AS x FROM t",
			"SELECT total * 1e0, CONCAT(x) FROM c WHERE total = 59.97", "59.97,151.209290"),
		asked("SELECT /*+ NO_DERIVED_CONDITION_PUSHDOWN(q) */ COUNT(*) "+
			"FROM (SELECT price FROM t UNION ALL SELECT 1.5e0) q WHERE price = 19.99", "0"),
		asked("SELECT COUNT(*) FROM (SELECT price FROM t UNION ALL SELECT 1.5e0) q WHERE price = 19.99", "1"),
		asked("SELECT COUNT(*) FROM (SELECT * FROM (SELECT DISTINCT price FROM t UNION SELECT 99e0) p) q WHERE price < 19.99", "1"),
		asked("SELECT COUNT(*) FROM (SELECT SUM(d * 0 + 5) x FROM t GROUP BY id UNION ALL SELECT MAX(5e0) FROM t GROUP BY id) q "+
			"WHERE x LIKE '5' AND CONCAT(x) = '5' AND LENGTH(x) = 1", "4"),
		asked("SELECT t.id FROM t JOIN (SELECT id, price FROM t UNION SELECT 2, 1e0) q USING (id) WHERE q.price >= 19.99", "1"),
	)
}

func TestAResultTakesNoPlacesFromASubquery(t *testing.T) {
	compattest.Run(t, pricedRows,
		asked("SELECT lng + 0e0 FROM t WHERE id = 1 AND d IN (SELECT * FROM (SELECT MAX(d) FROM t GROUP BY id) m)",
			"151.20928955078125"),
		asked("SELECT lng + 0e0 FROM t o WHERE id = 1 AND 0 < (SELECT MAX(d) FROM t WHERE id >= o.id)", "151.20928955078125"),
		asked("SELECT CONCAT(price * IF(id = 1, 0.9, 1)) FROM t WHERE price * CASE id WHEN 1 THEN 1.0 ELSE 2 END = 19.99", "17.99"),
	)
}

func TestChecksAndFormulasHeedAFloatsPlaces(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (p FLOAT(10,6) CHECK (p >= 0.01), CHECK (p <> 0.1), " +
			"label VARCHAR(20) AS (CONCAT(p)) STORED, least_one INT AS (p = 0.01) STORED, shown VARCHAR(20) AS (CONCAT(p)))",
	},
		afterWrite("INSERT INTO t (p) VALUES (0.01), (151.20929)", "SELECT label, least_one FROM t ORDER BY p",
			"0.010000,1; 151.209290,0"),
		failingWrite("INSERT INTO t (p) VALUES (0.1)", "3819"),
		afterWrite("INSERT INTO t (p) VALUES (151.20929)", "SELECT shown FROM t", "151.209290"),
	)
}

func TestAFloatsPlacesRefuseNoRowOfAnIndexOrACopy(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (p FLOAT(7,2), wide DOUBLE(40,2), shown VARCHAR(20) AS (CONCAT(p)), KEY (shown))",
		"INSERT INTO t (p, wide) VALUES (1.5, 1e30)",
	},
		afterWrite("DELETE FROM t", "SELECT COUNT(*) FROM t", "0"),
		asked("SELECT shown FROM t WHERE shown = '1.50'", "1.50"), asked("SELECT MAX(shown) FROM t", "1.50"),
		asked("SELECT shown FROM t WHERE shown = '1.5'", ""),
		afterWrite("UPDATE t SET p = 2.5 WHERE shown = '1.50'", "SELECT shown FROM t ORDER BY shown", "2.50"),
		afterWrite("CREATE TABLE c AS SELECT MAX(wide) AS m FROM t", "SELECT m > 1e29 FROM c", "1"),
	)
}
