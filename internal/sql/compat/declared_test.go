package compat_test

import (
	"fmt"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestDecimalsKeepTheirScale(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, fee DECIMAL(8, 2), rate DECIMAL(8, 3))",
		"INSERT INTO t VALUES (1, 7e2, '5e3')",
	}, []compattest.Case{
		{Query: "SELECT fee, rate FROM t WHERE id = 1", Want: "700.00,5000.000"},
		{
			Setup: []string{"UPDATE t SET fee = 4e2"}, Query: "SELECT JSON_ARRAY(fee), AVG(fee) FROM t GROUP BY id",
			Want: "[400.00],400.000000",
		},
	}...)
}

func TestColumnsHoldOnlyTheirCharacters(t *testing.T) {
	const convert = "ALTER TABLE t CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci"
	compattest.Run(t, []string{
		"CREATE TABLE t (name VARCHAR(20) DEFAULT 'none', note TEXT, code CHAR(9) CHARSET utf8mb3, UNIQUE (name)) " +
			"COLLATE latin1_bin",
		"INSERT INTO t (name) VALUES ('Liège')",
	}, []compattest.Case{
		{Query: "INSERT INTO t (name) VALUES ('Łódź')", Want: "error: 1366"},
		{Query: "UPDATE t SET note = '京都'", Want: "error: 1366"},
		{Query: "UPDATE t SET code = '🌍'", Want: "error: 1366"},
		{Setup: []string{convert}, Query: "SELECT name FROM t WHERE name = 'LIEGE'", Want: "Liège"},
		{
			Setup: []string{convert, "UPDATE t SET note = '京都', code = '🌍'"}, Query: "SELECT note, code FROM t",
			Want: "京都,🌍",
		},
		{
			Setup: []string{convert}, Query: "SHOW COLUMNS FROM t LIKE 'n%'",
			Want: "name,varchar(20),YES,UNI,none,; note,mediumtext,YES,,NULL,",
		},
		{Setup: []string{"INSERT INTO t (name) VALUES ('liege')"}, Query: convert, Want: "error: 1062"},
		{
			Setup: []string{convert, "UPDATE t SET note = '京都'"}, Query: "ALTER TABLE t CONVERT TO CHARSET latin1",
			Want: "error: 1366",
		},
		{
			Setup: []string{"ALTER TABLE t CHARACTER SET utf8mb4"}, Query: "UPDATE t SET note = '京都'",
			Want: "error: 1366",
		},
	}...)
}

func TestZeroDatesAreSent(t *testing.T) {
	compattest.Run(t, []string{
		"SET sql_mode = ''", "CREATE TABLE t (d DATE, at DATETIME)", "INSERT INTO t VALUES (0, 0)",
	},
		compattest.Case{Query: "SELECT d, at FROM t", Want: "0000-00-00,0000-00-00 00:00:00"})
}

func TestForeignKeysPadAsTheirCollationDoes(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE region (code VARCHAR(5) PRIMARY KEY) COLLATE utf8mb4_general_ci",
		`CREATE TABLE town (id INT PRIMARY KEY, code VARCHAR(5),
			FOREIGN KEY (code) REFERENCES region (code) ON DELETE CASCADE ON UPDATE CASCADE)
			COLLATE utf8mb4_general_ci`,
		"INSERT INTO region VALUES ('nw'), ('se ')",
		"INSERT INTO town VALUES (1, 'nw '), (2, 'NW  '), (3, 'se'), (4, 'se  ')",
	}, []compattest.Case{
		{
			Setup: []string{"DELETE FROM region WHERE code = 'nw'"}, Query: "SELECT id FROM town ORDER BY id",
			Want: "3; 4",
		},
		{
			Setup: []string{"UPDATE region SET code = 's' WHERE code = 'se'"},
			Query: "SELECT code FROM town WHERE id > 2", Want: "s; s",
		},
		{Query: "INSERT INTO town VALUES (5, 'n w')", Want: "error: 1452"},
	}...)
}

func TestAlterTakesOrdinaryNamesAndRepeatedKeys(t *testing.T) {
	const columns = "SELECT column_name FROM information_schema.columns WHERE table_schema = 'db' ORDER BY " +
		"ordinal_position"
	const indexes = "SELECT index_name FROM information_schema.statistics WHERE table_schema = 'db' ORDER BY 1"
	compattest.Run(t, []string{"CREATE TABLE t (status INT UNIQUE, value INT)"}, []compattest.Case{
		{
			Setup: []string{"ALTER TABLE t ADD a INT AFTER status, CHANGE value date INT"}, Query: columns,
			Want: "status; a; date",
		},
		{Setup: []string{"ALTER TABLE t MODIFY status INT UNIQUE"}, Query: indexes, Want: "status; status_2"},
		{Setup: []string{"ALTER TABLE t CHANGE value v INT UNIQUE KEY"}, Query: indexes, Want: "status; v"},
		{Setup: []string{"BEGIN", "SAVEPOINT name", "ROLLBACK TO SAVEPOINT name"}, Query: "ROLLBACK", Want: ""},
		{Query: "RENAME TABLE t TO elsewhere.t", Want: "error: cannot move", Refused: true},
	}...)
}

func TestShapesAtTheLimits(t *testing.T) {
	tile := func(west, east int) string {
		return fmt.Sprintf(
			"ST_GeomFromText('POLYGON((%d 0,%d 0,%[2]d 80,%[1]d 80,%[1]d 0))', 4326, 'axis-order=long-lat')", west,
			east)
	}
	const quebec = "ST_SRID(POINT(-71, 47), 4326)"
	compattest.Run(t, []string{
		"SET @a = ST_GeomFromText('LINESTRING(2.2 48.1,2.2 48.3)'), @b = ST_GeomFromText('LINESTRING(2.1 48.0,2.5 " +
			"48.4)')",
	}, []compattest.Case{
		{Query: "SELECT MBRContains(" + tile(-180, 0) + ", " + quebec + ")", Want: "1"},
		{Query: "SELECT MBRContains(" + tile(0, 180) + ", " + quebec + ")", Want: "0"},
		{Query: "SELECT ST_Disjoint(@a, @b), ST_Touches(@a, @b), ST_Crosses(@a, @b)", Want: "1,0,0"},
	}...)
}
