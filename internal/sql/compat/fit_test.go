package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// TestAValueIsFittedAlikeOnEveryRoute gives what is stored, or the error and then what IGNORE stores.
func TestAValueIsFittedAlikeOnEveryRoute(t *testing.T) {
	var cases []compattest.Case
	for _, c := range []struct{ typ, value, refusal, stored string }{
		{"INT", "2.5e0", "", "2"},
		{"INT", "'2.5'", "", "3"},
		{"INT", "bytes", "", "12"},
		{"INT", "''", "1366", "0"},
		{"INT", "'-'", "1366", "0"},
		{"DOUBLE", "'.'", "error", "0"},
		{"DECIMAL(4,1)", "'0x10'", "error", "0.0"},
		{"INT UNSIGNED", "-1", "1264", "0"},
		{"BIGINT UNSIGNED", "-0.4", "1264", "0"},
		{"DECIMAL(4,1)", "1000", "1264", "999.9"},
		{"TIME", "'900:00:00'", "1292", "838:59:59"},
		{"YEAR", "'0000'", "", "0000"},
		{"YEAR", "'00'", "", "2000"},
		{"SET('a','b')", "'a,z'", "1265", "a"},
		{"ENUM('track','footway')", "kind", "", "footway"},
		{"VARCHAR(9)", "kind", "", "footway"},
		{"VARCHAR(3)", "'abc   '", "", "abc"},
		{"VARCHAR(3)", "'éééé'", "1406", "ééé"},
	} {
		create := fmt.Sprintf("CREATE TABLE t (id INT PRIMARY KEY, c %s)", c.typ)
		for _, route := range []string{
			"REPLACE INTO t VALUES (1, (SELECT %s FROM s))", "INSERT INTO t VALUES (2, (SELECT %s FROM s))",
			"INSERT INTO t SELECT 2, %s FROM s", "UPDATE t, s SET c = %s", "UPDATE t SET c = (SELECT %s FROM s)",
			"INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE c = (SELECT %s FROM s)",
		} {
			setup, write := []string{create, "INSERT INTO t (id) VALUES (1)"}, fmt.Sprintf(route, c.value)
			if c.refusal != "" {
				cases = append(cases, failingWrite(write, c.refusal, setup...))
				write = strings.Replace(strings.Replace(write, "REPLACE", "INSERT", 1), " ", " IGNORE ", 1)
				write = strings.Replace(write, "(1, (", "(2, (", 1)
			}
			cases = append(cases,
				afterWrites("SELECT CONCAT(c) FROM t WHERE c IS NOT NULL", c.stored, append(setup, write)...))
		}
	}
	compattest.Corrects(t, []string{
		"CREATE TABLE s (kind ENUM('footway','track'), bytes LONGBLOB)", "INSERT INTO s VALUES ('footway', '12')",
	}, cases...)
}

func TestRulesSeeTheValuesThatAreStored(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (v DECIMAL(8,2) CHECK (v > 0), n INT NOT NULL DEFAULT 0, twice INT DEFAULT (n * 2), " +
			"total DECIMAL(12,2) AS (v * 1000) STORED, label VARCHAR(9) AS (CONCAT('A', n)) STORED)",
	},
		afterWrites("SELECT * FROM t", "16.80,7,14,16800.00,A7", "INSERT INTO t (v, n) VALUES (19.99 / 1.19, '007')"),
		afterWrites("SELECT * FROM t", "1.00,2,4,1000.00,A2", "REPLACE INTO t (v, n) SELECT 1.001, 1.6"),
		afterWrites("SELECT * FROM t", "1.00,0,0,1000.00,A0", "INSERT IGNORE INTO t (v, n) VALUES (1, NULL)"),
		afterWrites("SELECT label FROM t", "A0", "INSERT INTO t (n) VALUES (1)", "UPDATE IGNORE t SET n = NULL"),
		failingWrite("INSERT INTO t (v) VALUES (0.001)", "3819"),
		failingWrite("INSERT INTO t (v, total) VALUES (1, DEFAULT), (1, 5)", "3105"),
	)
}

func TestAFormulaMeansWhatItDoesInAQuery(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (n INT, at TIMESTAMP NULL, leaves TIME CHECK (leaves >= '06:00:00'), " +
			"mode ENUM('bus','rail'), " +
			"half CHAR(2) AS (IF(leaves < '12:00:00', 'am', 'pm')) STORED, day DATE AS (DATE(at)) STORED, " +
			"a CHAR(10) AS (DATE(at)), b INT AS (DATE(at)), c VARCHAR(9) AS (mode), d VARCHAR(9) AS (mode) STORED, " +
			"e INT AS ((leaves < '12:00:00')))",
		"SET time_zone = '+00:00'",
		"INSERT INTO t (at, leaves, mode) VALUES ('2024-01-31 23:00:00', '08:00:00', 'rail')",
	},
		afterWrites("SELECT half, a, b, c, d, e FROM t", "am,2024-01-31,20240131,rail,rail,1"),
		failingWrite("INSERT INTO t (leaves) VALUES ('01:00:00')", "3819"),
		afterWrites("SELECT day FROM t", "2024-01-31", "SET time_zone = '+05:00'", "UPDATE t SET n = 1"),
	)
}

func TestAFloatIsComparedAndSpeltToItsDeclaredPlaces(t *testing.T) {
	for _, key := range []string{"", ", KEY (price)"} {
		compattest.Run(t, []string{
			"CREATE TABLE t (id INT PRIMARY KEY, price FLOAT(8,2), lng FLOAT(10,6), d DOUBLE(8,2), exact DECIMAL(8,2), " +
				"plain FLOAT, s VARCHAR(30), short VARCHAR(10)" + key + ")",
			"INSERT INTO t (id, price, lng, d, exact, plain) VALUES (1, 19.99, 151.209290, 0.1, 19.99, 19.99), " +
				"(2, 0.1, 48.856613, 0.2, 5, 1234567)",
			"CREATE VIEW v AS SELECT id, price AS cost FROM t",
		},
			asked("SELECT id FROM t WHERE price = 19.99 AND 19.99 <= price AND price IN (19.99)", "1"),
			compattest.Case{Query: "SELECT id FROM t WHERE price = ?", Args: []any{19.99}, Want: "1"},
			asked("SELECT id FROM t WHERE price = '19.99' AND price = 19.99e0 AND price >= 19.99000000 AND price IN ('19.99')", "1"),
			afterWrite("UPDATE t SET lng = 151.21 WHERE id = 1", "SELECT id, lng = 151.21 FROM t WHERE lng = 151.21", "1,0"),
			asked("SELECT id FROM t WHERE price IN (SELECT exact FROM t) AND price >= ALL (SELECT exact FROM t)", "1"),
			asked("SELECT 19.99 IN (SELECT price FROM t), 19.99 = (SELECT MAX(price) FROM t)", "1,1"),
			asked("SELECT id FROM t o WHERE EXISTS (SELECT 1 FROM t WHERE exact = o.price)", "1"),
			asked("SELECT id FROM t o WHERE price IN (SELECT exact FROM t WHERE id = o.id ORDER BY id)", "1"),
			afterWrite("DELETE FROM t WHERE price NOT IN (SELECT * FROM (SELECT exact FROM t) d)", "SELECT id FROM t", "1"),
			asked("SELECT id FROM v WHERE cost >= 19.99", "1"),
			asked("SELECT id FROM t o WHERE EXISTS (SELECT 1 FROM t WHERE price = 19.99 AND id = o.id)", "1"),
			asked("SELECT a.id FROM t a JOIN t b ON a.price = b.exact", "1"),
			asked("SELECT price * 3 = 59.97, COALESCE(price, 0) = 19.99, price = plain FROM t WHERE id = 1", "1,1,1"),
			asked("SELECT price = 19.994, price = 19.99e0, plain = 19.99 FROM t WHERE id = 1", "0,0,0"),
			asked("SELECT SUM(d) = 0.3, SUM(price) = 20.09, MAX(price) = 19.99 FROM t HAVING SUM(d) = 0.3", "1,1,1"),
			asked("SELECT CONCAT(lng, ' ', price), CAST(d AS CHAR), COALESCE(price, 'x') FROM t WHERE id = 2",
				"48.856613 0.10,0.20,0.10"),
			asked("SELECT GROUP_CONCAT(lng ORDER BY lng) FROM t", "48.856613,151.209290"),
			asked("SELECT id FROM t WHERE (price, id) IN ((19.99, 1))", "1"),
			asked("SELECT id FROM t WHERE (price, id) IN (SELECT exact, id FROM t)", "1"),
			asked("SELECT id FROM t WHERE (id, exact) NOT IN (SELECT id, price FROM t)", "2"),
			asked("SELECT id FROM t o WHERE (id, price) IN (SELECT id, exact FROM t WHERE id = o.id)", "1"),
			asked("SELECT id, (price, id) IN (SELECT exact, NULL FROM t) FROM t ORDER BY id", "1,NULL; 2,0"),
			asked("SELECT id FROM (SELECT id, price FROM t UNION ALL SELECT id, price FROM t) q WHERE price = 19.99", "1; 1"),
			asked("SELECT id FROM (SELECT id, price FROM t UNION SELECT 3, price FROM t UNION SELECT 4, lng FROM t) q "+
				"WHERE price = 19.99 ORDER BY id", "1; 3"),
			asked("SELECT id FROM (SELECT id, price FROM t UNION ALL SELECT 3, d FROM t) q WHERE price = 0.1 ORDER BY id", "2; 3"),
			asked("SELECT NULLIF(price, 19.99), NULLIF(exact, price), NULLIF(price, 19.994), NULLIF(price, 1) = 19.99 "+
				"FROM t WHERE id = 1", "NULL,NULL,19.99,1"),
			asked("SELECT NULLIF(exact, price), NULLIF(id, price), NULLIF(price, NULL) = 0.1, NULLIF('0.2', d) FROM t WHERE id = 2",
				"5.00,2,1,NULL"),
			asked("SELECT id, CONCAT(price / 2) FROM t WHERE price / 2 = 9.995 AND price / 2 <> 9.99", "1,9.995000"),
			afterWrite("DELETE FROM t WHERE price < 19.99", "SELECT id FROM t", "1"),
			afterWrite("ALTER TABLE t MODIFY lng VARCHAR(30)", "SELECT lng FROM t ORDER BY id", "151.209290; 48.856613"),
			afterWrite("UPDATE t SET s = plain, short = lng", "SELECT s, short FROM t ORDER BY id",
				"19.989999771118164,151.20929; 1234567,48.8566132"),
		)
	}
}

func TestAFloatWithPlacesIsRoundedAsACount(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (r FLOAT(3,1), d DOUBLE(4,2))", "INSERT INTO t VALUES (4.8, 1.6)"},
		asked("SELECT REPEAT('*', r), LENGTH(SPACE(r)), LPAD(r, r, '0'), RPAD(d, r, '*') FROM t", "*****,5,004.8,1.60*"),
		asked("SELECT LEFT('abcdefg', r), RIGHT('abcdefg', d), SUBSTRING('abcdefg', d, r), INSERT('abcdefg', d, r, d) FROM t",
			"abcde,fg,bcdef,a1.60g"),
		asked("SELECT SUBSTRING_INDEX('a.b.c', '.', d), ELT(d, r, d), MAKE_SET(d, r, d), INET_NTOA(r), FORMAT(r, d) FROM t",
			"a.b,1.60,1.60,0.0.0.5,4.80"),
		asked("SELECT REGEXP_SUBSTR('abcdefg', '.', r), REGEXP_REPLACE('abcdefg', '.', 'x', r) FROM t", "e,abcdxxx"),
	)
}

func TestBytesAreCopiedIntoATextOfSingleBytes(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (l VARCHAR(20) CHARACTER SET latin1, b VARBINARY(40))", "INSERT INTO t VALUES ('cafÃ©', NULL)",
		"UPDATE t SET b = l",
	},
		afterWrite("UPDATE t SET l = b", "SELECT l FROM t", "cafÃ©"),
		afterWrite("UPDATE t SET l = UNHEX('C3A9')", "SELECT HEX(l) FROM t", "C3A9"),
		afterWrite("INSERT INTO t (l) VALUES (0xE9), ('é')", "SELECT l FROM t WHERE b IS NULL", "é; é"))
}

func TestANumberKeepsToWhatItsColumnDeclares(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (d DECIMAL(8,2) UNSIGNED, f DOUBLE UNSIGNED, price DOUBLE(8,2), plain DOUBLE)",
		"INSERT INTO t VALUES (1, 1, 1.239, -1.239)",
	},
		failingWrite("UPDATE t SET d = -15", "1264"), failingWrite("INSERT INTO t (f) VALUES (-15)", "1264"),
		failingWrite("UPDATE t SET price = 1e6", "1264"),
		failingWrite("ALTER TABLE t MODIFY plain DOUBLE UNSIGNED", "1264"),
		afterWrites("SELECT d, f, price FROM t", "0.00,0,999999.99", "UPDATE IGNORE t SET d = -1, f = -1, price = 1e6"),
		afterWrites("SELECT COUNT(*) FROM t WHERE price IN (0.3, 1.24)", "2",
			"INSERT INTO t (price) VALUES (0.1e0 + 0.2e0)"),
		afterWrites("SELECT plain FROM t", "-1.2", "ALTER TABLE t MODIFY plain DOUBLE(3,1)"),
		failingWrite("INSERT INTO u (e) VALUES (-1)", "1264", "CREATE TABLE u LIKE t",
			"ALTER TABLE u RENAME COLUMN d TO e"),
		afterWrites("SELECT f FROM t", "-1", "ALTER TABLE t MODIFY f DOUBLE", "UPDATE t SET f = -1"),
		afterWrites("SELECT column_type FROM information_schema.columns WHERE table_schema = 'db' "+
			"ORDER BY ordinal_position",
			"decimal(8,2) unsigned; double unsigned; double(8,2); double"),
		refusedWrite("ALTER TABLE t ADD n INT ZEROFILL"),
	)
}

func TestARoundedDoubleReadsAsItWasWritten(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (p DOUBLE(8,2), l DOUBLE(10,6))"},
		afterWrites("SELECT p, l FROM t", "4.81,-12.101928", "INSERT INTO t VALUES (4.81, -12.101928)"),
	)
}

func TestAnEmptyTextIsZeroWithoutStrictMode(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, n INT, d DECIMAL(3,1))"},
		afterWrites("SELECT * FROM t", "1,0,0.0", "SET sql_mode = ''", "INSERT INTO t VALUES ('', '', '')"),
		failingWrite("INSERT INTO t (n) VALUES ('')", "1366"),
	)
}

func TestALiteralOfBitsIsBytesOrANumber(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (s TEXT, x VARBINARY(2), n INT, b BIT(9))"},
		afterWrites("SELECT s, HEX(x), n, b + 0 FROM t", "A,0001,65,257",
			"INSERT INTO t VALUES (b'1000001', NULL, b'1000001', b'100000001')", "UPDATE t SET x = b'000000001'"),
	)
}

func TestAnAmountThatIsSentAsATextIsExact(t *testing.T) {
	amount := func(query, want string, args ...any) compattest.Case {
		return compattest.Case{Query: query, Args: args, Want: want}
	}
	compattest.Corrects(t, []string{
		"CREATE TABLE t (tokens DECIMAL(36,18), cash DECIMAL(10,2), nanos BIGINT, name TEXT)",
		"INSERT INTO t VALUES (1000.123456789012345678, 0.30, 1700000000123456789, '10')",
	},
		amount("SELECT tokens + ? = 1001.123456789012345678, ? + nanos FROM t", "1,1700000000123456790", "1", "1"),
		amount("SELECT COUNT(*) FROM t WHERE cash - ? >= 0.20", "1", "0.10"),
		amount("SELECT COUNT(*) FROM t WHERE cash + -? >= 0.20", "1", "0.10"),
		amount("SELECT nanos + COALESCE(?, 0) - nanos FROM t", "1", "1"),
		amount("SELECT GREATEST(nanos, ?), GREATEST(name, ?) FROM t", "1700000000123456789,9", "9", "9"),
	)
}

func TestAColumnRefusesWhatItWouldStoreAsAnotherValue(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (doc JSON, flags BIT(4))"},
		failingWrite("INSERT INTO t (doc) VALUES (TIME '10:20:30')", "3140"),
		failingWrite("INSERT INTO t (doc) VALUES (DATE '2024-02-29')", "3140"),
		afterWrite("INSERT INTO t (doc) VALUES (CAST(DATE '2024-02-29' AS JSON))", "SELECT doc FROM t", `"2024-02-29"`),
		failingWrite("INSERT INTO t (flags) VALUES (-2.5)", "1264"),
	)
}

func TestBytesAreReadInTheCharacterSetOfTheirColumn(t *testing.T) {
	compattest.Run(t, []string{
		`CREATE TABLE t (a VARCHAR(5) CHARACTER SET utf16, b TEXT CHARACTER SET utf32, c CHAR(5) CHARACTER SET ascii,
			e ENUM('é') CHARACTER SET latin1, saved BLOB)`,
		"INSERT INTO t (a, b) VALUES ('A😀', 'A😀')",
	},
		afterWrites("SELECT a FROM t", "A😀", "UPDATE t SET saved = a", "UPDATE t SET a = saved"),
		afterWrites("SELECT b FROM t", "A😀", "UPDATE t SET saved = b", "UPDATE t SET b = saved"),
		afterWrite("UPDATE t SET a = x'41', b = x'00e9', e = x'e9'", "SELECT a, b, e FROM t", "A,é,é"),
		asked("SELECT CONVERT(x'41' USING utf16)", "A"),
		failingWrite("UPDATE t SET a = x'd83d'", "1366"),
		failingWrite("UPDATE t SET c = x'e9'", "1366"),
	)
}

func TestTheBytesOfADefaultAreReadInTheCharacterSetOfItsColumn(t *testing.T) {
	compattest.Run(t, nil, afterWrites("SELECT * FROM t", "A,B,C,D,Ã©",
		`CREATE TABLE t (a CHAR(2) DEFAULT x'0041', b CHAR(2), c INT) CHARACTER SET utf16`,
		"ALTER TABLE t ALTER b SET DEFAULT x'0042'", "ALTER TABLE t MODIFY c CHAR(2) DEFAULT x'0043'",
		"ALTER TABLE t ADD d CHAR(2) DEFAULT x'0044', ADD e CHAR(2) CHARACTER SET latin1 DEFAULT x'c3a9'",
		"INSERT INTO t () VALUES ()"))
}
