package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestTimeWithoutAFraction(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, opens TIME DEFAULT '08:59:59.5', exact TIME(6), KEY (opens))",
		"INSERT INTO t VALUES (1, '10:00:00.6', '10:00:01'), (2, DEFAULT, '01:02:03.5')",
	}, []compattest.Case{
		{Query: "SELECT opens FROM t ORDER BY id", Want: "10:00:01; 09:00:00"},
		{Query: "SELECT opens FROM t WHERE id = 1", Want: "10:00:01"},
		{
			Query: "SELECT TIMEDIFF(MAX(opens), MIN(opens)), SEC_TO_TIME(5), SUM(opens) FROM t",
			Want:  "01:00:01,00:00:05,190001",
		},
		{
			Query: "SELECT COALESCE(exact, opens), ADDTIME(opens, exact) FROM t WHERE id = 2",
			Want:  "01:02:03.500000,10:02:03.500000",
		},
		{Query: "SELECT a.id, b.id FROM t a JOIN t b ON a.exact = b.opens", Want: "1,1"},
		{
			Setup: []string{"ALTER TABLE t MODIFY exact TIME(0)"}, Query: "SELECT exact FROM t WHERE id = 2",
			Want: "01:02:04",
		},
		{
			Setup: []string{"ALTER TABLE t ADD n INT FIRST", "CREATE TABLE u LIKE t"},
			Query: "SHOW COLUMNS FROM u LIKE 'opens'", Want: "opens,time,YES,MUL,09:00:00,",
		},
	}...)
}

func TestTimeWithSomeDigits(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, lap TIME(3) DEFAULT '00:00:09.99', exact TIME(6), whole TIME, KEY (lap))",
		"INSERT INTO t VALUES (1, '00:01:02.3456', '00:01:02.346', NULL), (2, DEFAULT, NULL, NULL), (3, '-1:00', NULL, '-1:00')",
	},
		asked("SELECT lap, CONCAT(lap), lap + 0 FROM t ORDER BY lap", "-01:00:00.000,-01:00:00.000,-10000.000; "+
			"00:00:09.990,00:00:09.990,9.990; 00:01:02.346,00:01:02.346,102.346"),
		asked("SELECT id FROM t WHERE lap IN ('00:01:02.346', '00:00:09.99') ORDER BY id", "1; 2"),
		asked("SELECT id FROM t WHERE (lap, id) > ('00:00:09.99', 2)", "1"),
		asked("SELECT a.id FROM t a JOIN t b ON a.lap = b.exact OR a.lap = b.whole ORDER BY a.id", "1; 3"),
		asked("SELECT id FROM t WHERE lap IN (SELECT whole FROM t)", "3"),
		asked("SELECT id FROM t WHERE whole NOT IN (SELECT lap FROM t WHERE id < 3) OR exact IN (SELECT lap FROM t) ORDER BY id", "1; 3"),
		asked("SELECT a.id FROM t a JOIN t b ON a.lap = b.whole", "3"),
		asked("SELECT id, lap IN (whole, exact), lap BETWEEN whole AND '0:00', lap <=> whole, CASE lap WHEN whole THEN 1 END "+
			"FROM t ORDER BY id", "1,1,0,0,NULL; 2,NULL,0,0,NULL; 3,1,1,1,1"),
		asked("SELECT COALESCE(whole, lap), NULLIF(lap, whole) FROM t WHERE id > 1 ORDER BY id",
			"00:00:09.990,00:00:09.990; -01:00:00.000,NULL"),
		asked("SELECT MAX(lap), SUM(lap) FROM t", "00:01:02.346,-9887.664"),
		asked("SELECT COUNT(*) FROM (SELECT lap FROM t UNION SELECT whole FROM t UNION SELECT exact FROM t) u", "4"),
		asked("SELECT id FROM t WHERE lap > TIME '00:00:09.9901' OR lap = TIME '-01:00:00' ORDER BY id", "1; 3"),
		asked("SELECT ADDTIME(lap, '0:0:1'), TIMEDIFF(lap, lap), lap + INTERVAL 1 HOUR, CAST(exact AS TIME(1)), SEC_TO_TIME(1.25) "+
			"FROM t WHERE id = 1", "00:01:03.346,00:00:00.000,01:01:02.346,00:01:02.3,00:00:01.25"),
		asked("SELECT id FROM t WHERE CAST(exact AS TIME(4)) IN (SELECT lap FROM t) AND ADDTIME(lap, '0.0') = exact", "1"),
		asked("SHOW COLUMNS FROM t LIKE 'lap'", "lap,time(3),YES,MUL,00:00:09.990,"),
		afterWrite("UPDATE t SET lap = ADDTIME(lap, '0.0006') WHERE id = 1", "SELECT lap FROM t WHERE id = 1", "00:01:02.347"),
		afterWrite("ALTER TABLE t MODIFY lap TIME(1)", "SELECT lap FROM t WHERE id = 2", "00:00:10.0"),
	)
}

func TestATimeBesideADateIsOnTodaysDate(t *testing.T) {
	const today = "TIMESTAMP(CURDATE(), closes)"
	for _, typ := range []string{"TIME", "TIME(3)", "TIME(6)"} {
		compattest.Run(t, []string{
			"CREATE TABLE t (id INT PRIMARY KEY, closes " + typ + ", seen DATETIME, KEY (closes), KEY (seen))",
			"INSERT INTO t VALUES (1, '-1:00', '2021-01-01 09:00'), (2, '25:00', '2999-01-01 09:00')",
			"CREATE TABLE shifts (starts " + typ + ")", "INSERT INTO shifts VALUES ('09:00'), ('12:00')",
		},
			asked("SELECT id FROM t WHERE closes > NOW()", "2"),
			asked("SELECT id FROM t WHERE closes BETWEEN '-2:00' AND NOW()", "1"),
			asked("SELECT id FROM t WHERE seen < CURTIME()", "1"),
			asked("SELECT closes > seen, DATE(seen) < closes, closes = "+today+" FROM t ORDER BY id", "1,1,1; 0,0,1"),
			asked("SELECT COUNT(*) FROM t JOIN shifts ON starts = seen", "0"),
			asked("SELECT COUNT(*) FROM t WHERE seen IN (SELECT starts FROM shifts)", "0"),
			asked("SELECT COUNT(*) FROM t WHERE "+today+" IN (SELECT closes FROM t)", "2"),
			asked("SELECT COUNT(*) FROM shifts WHERE starts = TIMESTAMP '2021-01-01 09:00:00'", "1"),
			asked("SELECT COUNT(*) FROM shifts WHERE starts BETWEEN TIMESTAMP '2021-01-01 08:00:00' AND TIMESTAMP '2021-01-01 10:00:00'", "0"),
			asked("SELECT COUNT(*) FROM shifts WHERE starts BETWEEN CURDATE() + INTERVAL 8 HOUR AND TIME '10:00:00'", "1"),
			asked("SELECT COUNT(*) FROM shifts WHERE starts BETWEEN NOW() - INTERVAL 1 DAY AND NOW() + INTERVAL 1 DAY", "2"),
		)
	}
}

func TestEachWayToDeclareATimeKeepsItsDigits(t *testing.T) {
	server := compattest.Ours(t)
	for _, declare := range [][]string{
		{"CREATE TABLE t (n INT, m INT)", "ALTER TABLE t DROP m, ADD lap TIME(2) FIRST, ADD KEY (lap)"},
		{"CREATE TABLE u (lap TIME(2))", "CREATE TABLE t LIKE u"},
		{"CREATE TABLE u (lap TIME(2))", "CREATE TABLE t AS SELECT lap FROM u"},
		{"CREATE TABLE t (lap TIME(2)) AS SELECT '1:00' AS lap"},
		{"CREATE TABLE t (old TIME)", "ALTER TABLE t CHANGE old lap TIME(2)"},
		{"PREPARE p FROM 'CREATE TABLE t (lap TIME(2))'", "EXECUTE p"},
	} {
		conn := server.Fresh(t)
		conn.Must(t, declare...)
		assert.Contains(t, conn.Ask("SHOW CREATE TABLE t"), "`lap` time(2)", declare)
		assert.Contains(t, conn.Ask("ALTER TABLE t ADD more TIME(7)"), "error")
	}
}

func TestRowsWithATimeOrAMemberAreComparedValueByValue(t *testing.T) {
	for _, key := range []string{"", ", KEY (starts, id)"} {
		compattest.Run(t, []string{
			"CREATE TABLE t (id INT PRIMARY KEY, day DATE, starts TIME, state ENUM('new', 'done')" + key + ")",
			"INSERT INTO t VALUES (1, '2024-01-01', '09:00', 'new'), (2, '2024-01-01', '10:30', 'done'), " +
				"(3, '2024-01-02', '08:00', NULL)",
		},
			asked("SELECT id FROM t WHERE (day, starts, id) > ('2024-01-01', '09:00:00', 1) ORDER BY id", "2; 3"),
			asked("SELECT (starts, id) = ('09:00:00', 1), (starts, id) <> (TIME '09:00:00', 1) FROM t WHERE id = 1", "1,0"),
			asked("SELECT id FROM t WHERE (starts, 1) >= (SELECT starts, id FROM t WHERE id = 1) ORDER BY id", "1; 2"),
			afterWrite("DELETE FROM t WHERE (starts, id) < ('10:00:00', 1)", "SELECT id FROM t", "2"),
			afterWrite("DELETE FROM t WHERE (day, starts, id > 0) <=> ('2024-01-01', '09:00:00', 1)",
				"SELECT id FROM t ORDER BY id", "2; 3"),
			asked("SELECT a.id FROM t a JOIN t b ON (a.id, a.day) = (b.id, '2024-01-01 10:00')", ""),
			asked("SELECT id FROM t WHERE (day, id) < ('2024-01-01 10:00', id) ORDER BY id", "1; 2"),
			afterWrite("UPDATE t SET starts = NULL WHERE id = 3", "SELECT (starts, id > 0) <=> (NULL, 1), "+
				"(starts, id > 0) <=> ('09:00:00', 1), (starts, 1) <=> (SELECT starts, id FROM t WHERE id = 1) FROM t ORDER BY id",
				"0,1,1; 0,0,0; 1,0,0"),
			asked("SELECT id FROM t WHERE (state, id) < ('new', 1)", "2"),
		)
	}
}
