package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAMissingDocumentIsNull(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT, j JSON DEFAULT NULL, k JSON, g JSON AS (k->'$.missing') STORED, " +
			"v JSON AS (k->'$.missing'))",
		"INSERT INTO t (id, k) VALUES (1, '{}')",
	},
		afterWrites("SELECT COUNT(j), COUNT(g), COUNT(v), COUNT(a) FROM t", "0,0,0,0",
			"ALTER TABLE t ADD a JSON DEFAULT NULL"),
		afterWrites("SELECT COUNT(k) FROM t", "0", "UPDATE t SET k = DEFAULT"),
		afterWrites("SELECT COUNT(IF(id = 1, NULL, k)), COUNT(IFNULL(j, j)), COUNT(IF(id, j, k)), "+
			"COUNT(NULLIF(k, k)), COUNT(CASE WHEN id THEN NULL ELSE k END), MAX(IF(id, k, j)) FROM t", "0,0,0,0,0,{}"),
	)
}

func TestAValueBesideNullStaysAsItIs(t *testing.T) {
	const columns = "SELECT b + 0, y + 0, d, c, HEX(x), u, f FROM t"
	compattest.Run(t, []string{
		"CREATE TABLE t (b BIT(64), y YEAR, d DATE, c TIME, x BINARY(2), u BIGINT UNSIGNED, f DOUBLE)",
		"INSERT INTO t VALUES (5000000000, 0, '2024-01-02', '10:00:00', 0xff00, 18446744073709551615, 0.1)",
	},
		afterWrites(columns, "5000000000,0,2024-01-02,10:00:00,FF00,18446744073709551615,0.1",
			"UPDATE t SET b = COALESCE(NULL, b), y = COALESCE(NULL, y), d = COALESCE(NULL, d), c = COALESCE(NULL, c), "+
				"x = COALESCE(NULL, x), u = COALESCE(NULL, u), f = COALESCE(NULL, f)"),
		afterWrites("SELECT COALESCE(NULL, d), IF(0, NULL, c), HEX(CASE WHEN 0 THEN NULL ELSE x END) FROM t",
			"2024-01-02,10:00:00,FF00"),
	)
}

func TestNullIfComparesTimesAsEqualsDoes(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (c TIME, d DATE)",
		"INSERT INTO t VALUES ('00:00:00', '2024-01-02'), ('10:00:00', '2024-01-03')",
	},
		afterWrites("SELECT COUNT(NULLIF(c, '00:00:00')), COUNT(NULLIF(c, 0)), COUNT(NULLIF(d, 20240102)) FROM t",
			"1,1,1"),
	)
}

func TestAnyValueIsConvertedToATextOrToBytes(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (name TEXT, n INT, d DATE, c TIME, e ENUM('a', 'b'))",
		"INSERT INTO t VALUES ('OrlÃ©ans', 17, '2024-01-02', '10:00:00', 'b')",
	},
		afterWrites("SELECT name FROM t", "Orléans",
			"UPDATE t SET name = CONVERT(BINARY CONVERT(name USING latin1) USING utf8)"),
		afterWrites("SELECT CONVERT(n USING utf8mb4), CONVERT(d USING utf8), CONVERT(e USING ascii), "+
			"CONVERT('é東' USING latin1), HEX(CONVERT('é' USING binary)) FROM t", "17,2024-01-02,b,é?,C3A9"),
		afterWrites("SELECT CONVERT(name USING utf8) LIKE 'orl%', CONVERT(e USING latin1) = 'B' FROM t", "1,1"),
		afterWrites("SELECT BINARY d, BINARY c, BINARY e FROM t WHERE BINARY d = '2024-01-02'",
			"2024-01-02,10:00:00,b"),
		afterWrites(`SELECT CAST(CAST('3.7' AS JSON) AS SIGNED), CAST(CAST('"3"' AS JSON) AS SIGNED)`, "4,3"),
		failingWrite("UPDATE t SET n = CAST('null' AS JSON)", ""),
	)
}

func TestACopyOrAChangeKeepsItsRules(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE s (id INT, a INT, p DECIMAL(4,1) UNSIGNED, at DATETIME DEFAULT '2000-01-01' ON UPDATE NOW(), " +
			"c CHAR(4) DEFAULT 'a ', UNIQUE (id, a))",
		"INSERT INTO s (id, a) VALUES (1, -5)",
	},
		afterWrites("SELECT LENGTH(c) FROM s", "1"),
		failingWrite("CREATE TABLE t (id INT, a INT, CHECK (a > 0)) SELECT id, a FROM s", "3819"),
		failingWrite("INSERT INTO s (k) VALUES (1)", "1062", "ALTER TABLE s CHANGE id k INT KEY"),
		afterWrites("SELECT YEAR(at) > 2000 FROM t", "1", "CREATE TABLE t SELECT * FROM s", "UPDATE t SET a = 1"),
		failingWrite("UPDATE t SET p = -1", "1264", "CREATE TABLE t SELECT x.p FROM s x"),
		refusedWrite("ALTER TABLE s DROP a, ADD a INT"),
		afterWrites("SELECT c FROM s", "a", "UPDATE s SET c = 'b'", "UPDATE s SET c = DEFAULT(c)"),
		refusedWrite("SELECT DEFAULT(a) FROM s"),
		afterWrites("SELECT a FROM s", "NULL", `UPDATE s JOIN JSON_TABLE('[{"id": 1}]', '$[*]' `+
			"COLUMNS (id INT PATH '$.id', v INT PATH '$.v')) x ON x.id = s.id SET s.a = x.v"),
		afterWrites("SELECT COUNT(*) FROM t", "1",
			"CREATE TABLE t SELECT * FROM JSON_TABLE('[{}]', '$[*]' COLUMNS (v INT PATH '$.v')) x"),
	)
}

func TestAComputedColumnHidesNoKeyOrderAndStopsNoUpsert(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (a INT, b INT, s CHAR(1), PRIMARY KEY (b, a), KEY k ((LOWER(s))))",
		"INSERT INTO t VALUES (1, 2, 'x')",
	},
		afterWrites("SELECT a FROM t WHERE LOWER(s) = 'y'", "1",
			"INSERT INTO t SELECT 1, 2, 'Y' ON DUPLICATE KEY UPDATE s = VALUES(s)"),
		compattest.Case{
			Setup: []string{"CREATE TABLE v (a INT, b INT, c INT AS (1), PRIMARY KEY (b, a))"},
			Query: "SHOW CREATE TABLE v", Refused: true, // in that MySQL adds the word VIRTUAL
			Want: "v,CREATE TABLE `v` (\n  `a` int NOT NULL,\n  `b` int NOT NULL,\n" +
				"  `c` int GENERATED ALWAYS AS (1),\n  PRIMARY KEY (`b`,`a`)\n" +
				") ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_bin",
		},
	)
}

func TestAViewIsShownWithItsColumns(t *testing.T) {
	shown := func(create, want string) compattest.Case {
		return compattest.Case{
			Setup: []string{create}, Query: "SHOW CREATE VIEW v", Refused: true, // in that MySQL prints it anew
			Want: "v,CREATE VIEW `v` " + want + ",utf8mb4,utf8mb4_0900_bin",
		}
	}
	compattest.Run(t, []string{"CREATE TABLE t (lat INT, lon INT)"},
		shown("CREATE VIEW v (lon, lat) AS SELECT lat, lon FROM t", "(`lon`, `lat`) AS SELECT lat, lon FROM t"),
		shown("CREATE VIEW v AS SELECT lat FROM t WHERE lon < 9 WITH CHECK OPTION",
			"AS SELECT lat FROM t WHERE lon < 9"),
	)
}
