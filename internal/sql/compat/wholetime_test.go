package compat_test

import (
	"testing"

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
