package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var oneOfEachType = []string{
	`CREATE TABLE t (id INT PRIMARY KEY, seen DATETIME, day DATE, doc JSON, e ENUM('z','a'), d DOUBLE, price FLOAT(8,2),
		unit CHAR(3) COLLATE utf8mb4_0900_ai_ci, b BIT(8), y YEAR)`,
	"INSERT INTO t VALUES (1, '2024-02-01 10:00:00', '2024-02-01', NULL, 'a', 2.1, 19.99, 'eur', 65, NULL)",
}

func TestRareExpressionsAnswerAsInMySQL(t *testing.T) {
	compattest.Run(t, oneOfEachType,
		asked(`SELECT * FROM JSON_TABLE('[2.5, 3.5, "2.5", "7"]', '$[*]' COLUMNS (n INT PATH '$')) j`, "2; 4; NULL; 7"),
		afterWrite("SET sql_mode = 'PIPES_AS_CONCAT'", "SELECT 1||2^3, 3^1||2, 1||(2^3), '^'||-1", "15,15,11,^-1"),
		asked("SELECT GREATEST(seen, '2024-03-01'), GREATEST(day, '2024-3-1 10:00'), LEAST(seen, '2023-3-1 1:2:3.5') FROM t",
			"2024-03-01 00:00:00,2024-03-01,2023-03-01 01:02:03.5"),
		asked("SELECT day + INTERVAL 2.5e0 DAY, day + INTERVAL 2.5 DAY FROM t", "2024-02-03,2024-02-04"),
		afterWrites("SELECT SUM(id IN (SELECT id FROM db.t)), SUM(id IN (SELECT id FROM elsewhere.t)) FROM t", "1,0",
			"CREATE DATABASE IF NOT EXISTS elsewhere", "CREATE TABLE IF NOT EXISTS elsewhere.t LIKE t"),
		failingWrite("UPDATE t SET doc = 5", "3140"),
		failingWrite("INSERT INTO t (id, doc) VALUES (2, TRUE)", "3140"),
		failingWrite("INSERT IGNORE INTO t (id, doc) SELECT 2, 1.5", "3140"),
		afterWrite("UPDATE t SET doc = CAST(5 AS JSON), y = 3.5e0", "SELECT doc, y FROM t", "5,2003"),
		asked("SELECT CASE e WHEN d THEN 1 ELSE 0 END, NULLIF(d, e) FROM t", "0,2.1"),
		afterWrite("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "SELECT b LIKE 'a', b LIKE 'A', 'a' LIKE b FROM t", "0,1,0"),
		asked("SELECT 1 FROM t WHERE (SELECT e FROM t)", ""),
		asked("SELECT (SELECT e FROM t) + 0, NOT (SELECT e FROM t), IF((SELECT e FROM t), 1, 0)", "0,1,0"),
		asked("SELECT 1 FROM t WHERE TIME '10:00:00' AND IF(TIME '10:00:00', 1, 0)", "1"),
		afterWrite("SET @x = IF(TIME '10:00:00', 1, 2)", "SELECT @x", "1"),
		afterWrites("SELECT * FROM u", "A,A,A",
			"CREATE TABLE u (a CHAR(2) DEFAULT b'1000001', b CHAR(2) DEFAULT (b'1000001'), c CHAR(2) AS (b'1000001'))",
			"INSERT INTO u VALUES ()"))
}

func TestAnExpressionHasOneTypeInAnyStatement(t *testing.T) {
	const view = "CREATE VIEW v AS SELECT t.id, o.id AS other FROM t LEFT JOIN t o ON o.id > t.id"
	compattest.Run(t, oneOfEachType,
		asked("SELECT CONCAT(price, unit) = '19.99EUR', TIME(price) = price, SEC_TO_TIME(price) FROM t", "1,1,00:00:19.99"),
		afterWrite("UPDATE t SET price = 1.5", "SELECT CONCAT(ANY_VALUE(price)), JSON_OBJECTAGG(price, 1), JSON_OBJECT(MAX(price), 1) FROM t",
			`1.50,{"1.50": 1},{"1.50": 1}`),
		afterWrites("SELECT @p", "1.50", "UPDATE t SET price = 1.5", "SET @p = CONCAT((SELECT price FROM t))"),
		asked("WITH RECURSIVE r AS (SELECT price, 1 n FROM t UNION ALL SELECT price, n + 1 FROM r WHERE price = 19.99 AND n < 3) "+
			"SELECT n FROM r", "1; 2; 3"),
		asked("SELECT CONCAT(IF(id, 3.3, price), unit) = '3.3EUR', CONCAT(CASE WHEN id THEN price ELSE 0.125 END) FROM t", "1,19.99"),
		afterWrites("WITH RECURSIVE r AS (SELECT x, 1 n FROM u UNION ALL SELECT 59.97, 2 FROM r WHERE n = 1) SELECT CONCAT(x) FROM r",
			"1.000000; 59.970001", "CREATE TABLE u (x FLOAT(10,6))", "INSERT INTO u VALUES (1)"),
		asked("SELECT LENGTH(n) FROM (SELECT NOW(3) n) x", "23"),
		asked("SELECT LENGTH(COALESCE(NOW(), NOW(3))), LENGTH(IF(1, NOW(2) + INTERVAL 1 DAY, NOW()))", "23,22"),
		afterWrite("SET @n = NOW(3)", "SELECT LENGTH(@n)", "23"),
		afterWrite("CREATE TABLE u SELECT NOW(3) n", "SELECT LENGTH(n) FROM u", "23"),
		afterWrite(view, "SHOW COLUMNS FROM v LIKE 'other'", "other,int,YES,,NULL,"),
		afterWrite(view, "SELECT is_nullable FROM information_schema.columns WHERE table_name = 'v' ORDER BY column_name", "NO; YES"))
}
