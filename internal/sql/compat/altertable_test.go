package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnAlterKeepsWhatItDoesNotName(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, `2010` INT, `2020` INT, `a-b` INT, email VARCHAR(20) UNIQUE, fax INT, " +
			"growth INT AS (`2020` - `2010`) STORED, twice INT AS (`a-b` * 2), KEY by_fax (fax), " +
			"at TIMESTAMP NULL, day DATE AS (DATE(at)) STORED) COLLATE utf8mb4_0900_ai_ci",
		"SET time_zone = '+00:00'",
		"INSERT INTO t (id, `2010`, `2020`, `a-b`, email, fax, at) " +
			"VALUES (1, 100, 400, 7, 'Ann', 9, '2024-01-01 23:00')",
	},
		afterWrites("SELECT id, `2010`, phone, email FROM t", "1,100,9,Ann",
			"ALTER TABLE t CHANGE fax phone INT, DROP PRIMARY KEY, ADD PRIMARY KEY (id, `2010`)"),
		afterWrites("SELECT growth, twice FROM t ORDER BY id", "300,14; 3,2", "ALTER TABLE t MODIFY fax BIGINT FIRST",
			"INSERT INTO t (id, `2010`, `2020`, `a-b`) VALUES (2, 1, 4, 1)"),
		afterWrites("SELECT growth FROM t", "299", "ALTER TABLE t MODIFY `2010` DECIMAL(4,1)",
			"UPDATE t SET `2010` = 100.6",
			"ALTER TABLE t MODIFY `2010` INT"),
		afterWrites("SELECT id FROM t WHERE email = 'ann'", "1",
			"ALTER TABLE t MODIFY email VARCHAR(200) NOT NULL, DROP COLUMN fax"),
		afterWrites("SELECT id FROM t WHERE note = 'A'", "1",
			"ALTER TABLE t ADD note CHAR(2) DEFAULT 'a', DROP PRIMARY KEY"),
		afterWrites("SELECT email FROM t", "Ann", "ALTER TABLE t DROP COLUMN fax, DROP INDEX by_fax"),
		afterWrites("SELECT day FROM t", "2024-01-01", "SET time_zone = '+05:00'", "ALTER TABLE t ADD n INT DEFAULT 1"),
		afterWrites("SELECT state FROM t", "open", "ALTER TABLE t ADD state ENUM('open', 'done') NOT NULL"),
		failingWrite("ALTER TABLE t MODIFY twice INT", "3106"),
		failingWrite("ALTER TABLE t MODIFY fax INT AS (id)", "3106"),
		failingWrite("ALTER TABLE u DROP COLUMN a", "1090", "CREATE TABLE u (a INT)"),
		failingWrite("ALTER TABLE u DROP COLUMN a, DROP COLUMN b", "1090", "CREATE TABLE u (a INT, b INT)"),
		afterWrites("SELECT * FROM u", "1", "CREATE TABLE u (a INT)", "INSERT INTO u VALUES (5)",
			"ALTER TABLE u DROP COLUMN a, ADD b INT DEFAULT 1"),
	)
}

func TestAKeyOfZeroSurvivesAnAlter(t *testing.T) {
	const keys = "SELECT id FROM t ORDER BY n"
	compattest.Run(t, []string{
		"CREATE TABLE t (id SMALLINT AUTO_INCREMENT PRIMARY KEY, n INT)", "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'",
		"INSERT INTO t VALUES (0, 0), (1, 1)", "SET sql_mode = DEFAULT",
	},
		afterWrites(keys, "0; 1", "ALTER TABLE t MODIFY id INT NOT NULL AUTO_INCREMENT"),
		afterWrites(keys, "0; 1", "ALTER TABLE t MODIFY id SMALLINT AUTO_INCREMENT AFTER n"),
		afterWrites(keys, "0; 1", "ALTER TABLE t MODIFY n BIGINT"),
	)
}

func TestADeclaredConstraintHolds(t *testing.T) {
	const model = "CREATE TABLE s (id INT PRIMARY KEY, a TEXT, v INT AS (id + 1), UNIQUE (a(3)), CHECK (id > 0))"
	compattest.Run(t, []string{
		"CREATE TABLE p (id INT PRIMARY KEY)",
		"CREATE TABLE t (id INT PRIMARY KEY, a INT, d DECIMAL(4,2), CONSTRAINT c CHECK (d > 0))",
	},
		failingWrite("INSERT INTO t (id, b) VALUES (1, -1)", "3819", "ALTER TABLE t CHANGE a b INT CHECK (b > 0)"),
		failingWrite("INSERT INTO t (id, b) VALUES (1, 7)", "1452", "ALTER TABLE t ADD b INT REFERENCES p (id)"),
		failingWrite("ALTER TABLE t MODIFY d DECIMAL(4,1)", "3819", "INSERT INTO t VALUES (1, 1, 0.04)"),
		failingWrite("INSERT INTO u (id, a) VALUES (1, 'abcd'), (2, 'abce')", "1062", model, "CREATE TABLE u LIKE s"),
		failingWrite("INSERT INTO u (id) VALUES (0)", "3819", model, "CREATE TABLE u LIKE s"),
		afterWrites("SELECT * FROM p", "1", model, "INSERT INTO p VALUES (1)", "CREATE TABLE IF NOT EXISTS p LIKE s"),
		refusedWrite("ALTER TABLE t ALTER CHECK c NOT ENFORCED"),
		refusedWrite("ALTER TABLE t ADD note INT DEFAULT 1 INVISIBLE"),
		refusedWrite("CREATE TABLE u (a INT, b POINT SRID 0 /*!80023 INVISIBLE */, c INT)"),
		afterWrites("SELECT invisible FROM u", "",
			"CREATE TABLE u (invisible INT CHECK (invisible > 0), KEY invisible (invisible) INVISIBLE)"),
	)
}

func TestATableThatExistsIsNotFilledAgain(t *testing.T) {
	const create = "CREATE TABLE IF NOT EXISTS saved AS SELECT 1 AS n"
	compattest.Corrects(t, nil, afterWrites("SELECT COUNT(*) FROM saved", "1", create, create))
}

func TestAUniquePrefixCountsCharacters(t *testing.T) {
	const alike, other = "'улица Академика Королёва'", "'улица Академика Павлова'"
	lenient := []string{"CREATE TABLE u (s VARCHAR(30) COLLATE utf8mb4_0900_ai_ci)",
		"INSERT INTO u VALUES ('Café de Flore')"}
	keyed := append(lenient[:2:2], "ALTER TABLE u ADD UNIQUE (s(4))")
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(200), UNIQUE KEY (name(20)))",
		"INSERT INTO t VALUES (1, " + alike + ")",
	},
		refusedWrite("REPLACE INTO t VALUES (2, "+other+")"),
		refusedWrite("INSERT IGNORE INTO t VALUES (2, "+other+")"),
		refusedWrite("INSERT INTO t VALUES (2, "+other+") ON DUPLICATE KEY UPDATE name = VALUES(name)"),
		afterWrites("SELECT id FROM t", "2", "REPLACE INTO t VALUES (2, 'улица Академика Коро')"),
		afterWrites("SELECT name FROM t", "улица Академика Павлова", "UPDATE t SET name = "+other),
		failingWrite("INSERT INTO u VALUES ('Cafe Central')", "1062", keyed...),
		failingWrite("INSERT INTO u VALUES ('Çáfé')", "1062", keyed...),
		afterWrites("SELECT COUNT(*) FROM u", "3", append(keyed[:3:3], "INSERT INTO u VALUES ('Caff'), ('Caf')")...),
		failingWrite("ALTER TABLE u ADD UNIQUE (s(4))", "1062",
			append(lenient[:2:2], "INSERT INTO u VALUES ('CAFE')")...),
	)
}

func TestAViewIsShownWithoutItsComments(t *testing.T) {
	compattest.Run(t, []string{"CREATE VIEW v AS SELECT /* a */ '/* b */' AS `#c`, 2 -- d\n AS e -- f"},
		compattest.Case{
			Query: "SHOW CREATE VIEW v", Refused: true, // in that MySQL prints it anew
			Want: "v,CREATE VIEW `v` AS SELECT   '/* b */' AS `#c`, 2  \n AS e,utf8mb4,utf8mb4_0900_bin",
		})
}
