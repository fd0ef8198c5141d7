package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestDatesAndDocumentsAreWritten(t *testing.T) {
	const large = `{"n": 1234567890123456789}`
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, d DATE, j JSON, s VARCHAR(40))", "INSERT INTO t (id) VALUES (1)",
	}, []compattest.Case{
		{Setup: []string{"UPDATE t SET j = '" + large + "'"}, Query: "SELECT j FROM t", Want: large},
		{
			Setup: []string{"UPDATE t SET s = '" + large + "'", "ALTER TABLE t MODIFY s JSON"},
			Query: "SELECT s FROM t",
			Want:  large,
		},
		{Setup: []string{"UPDATE t SET d = 250602"}, Query: "SELECT d FROM t", Want: "2025-06-02"},
		{
			Setup: []string{"UPDATE t SET s = '" + large + "'", "REPLACE INTO t (id, j) SELECT id, s FROM t"},
			Query: "SELECT j FROM t",
			Want:  large,
		},
		{
			Setup: []string{"UPDATE t SET j = '" + large + "'", "ALTER TABLE t MODIFY j TEXT"},
			Query: "SELECT j FROM t",
			Want:  large,
		},
		{Setup: []string{"UPDATE t SET s = '2025-06-31'"}, Query: "ALTER TABLE t MODIFY s DATE", Want: "error"},
		{
			Setup: []string{"ALTER TABLE t ADD k JSON DEFAULT ('" + large + "')", "INSERT INTO t (id) VALUES (2)"},
			Query: "SELECT k FROM t", Want: large + "; " + large,
		},
		{
			Setup: []string{
				"ALTER TABLE t ADD n BIGINT AS (j->'$.n') STORED, ADD KEY (n)",
				"UPDATE t SET j = '" + large + "'",
			},
			Query: "SELECT n FROM t WHERE n = 1234567890123456789", Want: "1234567890123456789",
		},
		{ // Dolt would round the number, and so compute another key for a virtual column.
			Setup: []string{"ALTER TABLE t ADD n BIGINT AS (j->'$.n'), ADD KEY (n)"},
			Query: "UPDATE t SET j = '" + large + "'", Want: "error: Dolt would compute another", Refused: true,
		},
		{
			Setup: []string{"ALTER TABLE t ADD n BIGINT AS (j->'$.n')", "UPDATE t SET j = '" + large + "'"},
			Query: "SELECT n FROM t WHERE n = 1234567890123456789", Want: "1234567890123456789",
		},
		{Query: "INSERT INTO t (id, d) VALUES (2, ?)", Args: []any{"2025-06-31"}, Want: "error: 1292"},
		{Query: "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE d = '2023-02-29'", Want: "error: 1292"},
		{
			Setup: []string{"INSERT IGNORE INTO t (id, d) VALUES (2, '2025-06-31')"},
			Query: "SELECT MAX(d) FROM t",
			Want:  "0000-00-00",
		},
		{Setup: []string{"SET sql_mode = 'TRADITIONAL'"}, Query: "UPDATE t SET d = '0000-00-00'", Want: "error: 1292"},
		{
			Setup: []string{
				"REPLACE INTO t (id, s) VALUES (1, 'x'), (2, DATE('0001-02-03')), (3, TIME('1:02:03')), (4, 5)",
			},
			Query: "SELECT s FROM t ORDER BY id", Want: "x; 0001-02-03; 01:02:03; 5",
		},
		{
			Setup: []string{"REPLACE INTO t (id, d) VALUES (1, DATE('2025-06-02')), (2, '25-6-3'), (3, 20250604)"},
			Query: "SELECT d FROM t ORDER BY id", Want: "2025-06-02; 2025-06-03; 2025-06-04",
		},
		{Query: "UPDATE t SET d = STR_TO_DATE('31.6.2025', '%d.%c.%Y')", Want: "error: 1411"},
		{Query: "INSERT INTO t (id, d) VALUES (2, CAST('2025-06-31' AS DATE))", Want: "error: 1292"},
		{
			Setup: []string{"UPDATE t SET d = '2025-01-01'"},
			Query: "DELETE FROM t WHERE d BETWEEN '2025-06-31' AND '2025-07-31'", Want: "error: 1292",
		},
		{
			Setup: []string{"SELECT DATE('never')", "UPDATE t SET s = 'x' WHERE id > 0"},
			Query: "SELECT s FROM t",
			Want:  "x",
		},
		{Query: "UPDATE t SET j = '{\"n\": 1} x'", Want: "error"},
	}...)
}

func TestAVirtualColumnHasTheValueOfAStoredOne(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, at DATETIME, v VARCHAR(20) AS (DATE(at)), n BIGINT AS (DATE(at)))",
		"INSERT INTO t (id, at) VALUES (1, '2020-01-02 03:04:05')",
	}
	compattest.Run(t, setup, []compattest.Case{
		{Query: "SELECT v, n FROM t", Want: "2020-01-02,20200102"},
		{Query: "SELECT LENGTH(v) FROM t WHERE id = 1", Want: "10"},
		{Query: "SELECT id FROM t WHERE v = '2020-01-02'", Want: "1"},
		{Query: "SELECT /*+ LOOKUP_JOIN(a, b) */ b.v FROM t a JOIN t b ON b.id = a.id", Want: "2020-01-02"},
		{Setup: []string{"DELETE FROM t WHERE v = '2020-01-02'"}, Query: "SELECT COUNT(*) FROM t", Want: "0"},
	}...)
}

func TestAShapeMustFitAColumnOfBytes(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(5), short VARBINARY(24), b VARBINARY(25), p POINT)",
		"INSERT INTO t (id, p) VALUES (1, POINT(0, 0))",
	}
	compattest.Run(t, setup, []compattest.Case{
		{Query: "INSERT INTO t (id, s) VALUES (2, POINT(0, 0))", Want: "error"},
		{Query: "INSERT INTO t (id, short) SELECT 2, p FROM t", Want: "error"},
		{Query: "UPDATE t SET short = p", Want: "error"},
		{Setup: []string{"UPDATE t SET b = p"}, Query: "SELECT LENGTH(b) FROM t", Want: "25"},
	}...)
}
