package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var datedRow = []string{"CREATE TABLE t (id INT PRIMARY KEY, d DATE)", "INSERT INTO t VALUES (1, DATE '2024-04-03')"}

func TestSpellingsThatTheParserLacks(t *testing.T) {
	compattest.Corrects(t, datedRow,
		compattest.Case{Query: "((SELECT id FROM t LIMIT 3))", Want: "1"},
		compattest.Case{Query: "SELECT CONCAT(N'a', n'b')", Want: "ab"},
		compattest.Case{Query: "DESCRIBE t d", Want: "d,date,YES,,NULL,"},
		compattest.Case{Query: "DESC db.t 'i%'", Want: "id,int,NO,PRI,NULL,"},
	)
}

func TestDateLiteralsAreDates(t *testing.T) {
	compattest.Corrects(t, datedRow,
		compattest.Case{Query: "SELECT DATE '2024-4-3' + 0, time'10:00:01' + 0", Want: "20240403,100001"},
		compattest.Case{Query: "SELECT CONCAT(TIMESTAMP '2024-4-3 1:2:3.25')", Want: "2024-04-03 01:02:03.25"},
		compattest.Case{Query: "SELECT id, 'date ''x''' FROM t WHERE d = DATE '2024-04-03'", Want: "1,date 'x'"},
		compattest.Case{Query: "SELECT DATE '2024-04-31'", Want: "error: 1525"},
	)
}

func TestMembersWithBackslashesAreRefused(t *testing.T) {
	compattest.Run(t, datedRow,
		compattest.Case{Query: `CREATE TABLE u (e ENUM('a\\b'))`, Want: "error: backslash", Refused: true},
		compattest.Case{Query: `ALTER TABLE t ADD s SET('a\\')`, Want: "error: backslash", Refused: true},
	)
}

func TestWritesAreStrictByDefault(t *testing.T) {
	compattest.Corrects(t, datedRow,
		compattest.Case{Query: "INSERT INTO t (id, d) VALUES (2, 1 / 0)", Want: "error: 1365"},
		compattest.Case{Query: "UPDATE t SET d = '0000-00-00'", Want: "error: 1292"},
		compattest.Case{Query: "INSERT INTO t (id) VALUES ('12x' + 0)", Want: "error: 1292"},
		compattest.Case{
			Setup: []string{"SET sql_mode = ''", "UPDATE t SET d = 1 / 0"}, Query: "SELECT d FROM t", Want: "NULL",
		},
	)
}

func TestVariablesThatClientsAskAbout(t *testing.T) {
	compattest.Run(t, nil,
		compattest.Case{
			Query: "SHOW VARIABLES WHERE Variable_name = 'autocommit' AND Value = 'ON'", Want: "autocommit,ON",
		},
		compattest.Case{Query: "SHOW VARIABLES WHERE Variable_name = 'autocommit' AND Value = 'OFF'", Want: ""},
		compattest.Case{Query: "SELECT @@global.max_allowed_packet = @@max_allowed_packet", Want: "1"},
		compattest.Case{Query: "SET SQL_SAFE_UPDATES=1,SQL_SELECT_LIMIT=1000,MAX_JOIN_SIZE=1000000", Want: ""},
	)
}

func TestAHintMayNameThePrimaryKey(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY k (v))", "INSERT INTO t VALUES (1, 1)"},
		asked("SELECT v FROM t FORCE INDEX (PRIMARY) WHERE id > 0", "1"),
		asked("SELECT v FROM t a USE INDEX (k, primary) WHERE id > 0", "1"),
		asked("SELECT v FROM t IGNORE INDEX (PRIMARY) WHERE id = 1", "1"),
		afterWrite("UPDATE t FORCE INDEX (PRIMARY) SET v = 2 WHERE id = 1", "SELECT v FROM t", "2"),
	)
}
