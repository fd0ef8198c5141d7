package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var oneRoad = []string{
	"CREATE TABLE roads (kind ENUM('path', 'street'), access SET('car', 'bike', 'foot'), built " +
		"DATE, opens TIME)",
	"INSERT INTO roads VALUES ('street', 'bike,foot', '2020-01-02', '07:00:00')",
}

func TestAUserVariableHoldsAValueAsItIsShown(t *testing.T) {
	compattest.Corrects(t, oneRoad,
		afterWrite("SELECT * INTO @k, @a, @b, @o FROM roads",
			"SELECT @k, @a, CONCAT(@b), CONCAT(@o)",
			"street,bike,foot,2020-01-02,07:00:00"),
		afterWrite("SET @k = (SELECT kind FROM roads), @b = (SELECT built FROM roads)",
			"SELECT @k, CONCAT(@b), @b + INTERVAL 1 DAY",
			"street,2020-01-02,2020-01-03"),
	)
}

func TestAVariableKeepsItsCollation(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci)", "INSERT INTO t VALUES ('Red')",
		"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "SET @wanted = 'red'",
	},
		asked("SELECT name FROM t WHERE name = @wanted", "Red"),
		asked("SELECT name = @wanted COLLATE utf8mb4_0900_ai_ci FROM t", "1"),
		asked("SELECT name = @wanted FROM t", "1"),
		asked("SELECT @wanted = 'RED'", "1"),
		asked("SELECT name AS n FROM t HAVING n = @wanted", "Red"),
		afterWrite("UPDATE t SET name = IF(name = @wanted, 'same', 'other')", "SELECT name FROM t", "same"),
		afterWrite("SELECT name, name COLLATE utf8mb4_bin INTO @a, @b FROM t", "SELECT @a = 'RED', @b = 'RED', @b", "1,0,Red"),
		afterWrite("SET @a = @wanted, @b = JSON_QUOTE('a'), @c = NOW()", "SELECT COLLATION(@a), COLLATION(@b), name = @c FROM t",
			"utf8mb4_0900_ai_ci,utf8mb4_bin,0"))
}

func TestAVariableIsNotTheColumnOfItsName(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE places (fid INT PRIMARY KEY, `@id` VARCHAR(9), name VARCHAR(9))", "CREATE TABLE other (n INT)",
		"INSERT INTO places VALUES (1, 'c', 'c'), (2, 'b', 'b'), (3, 'a', 'a')", "SET @id = 'b'",
	},
		afterWrite("DELETE FROM places WHERE `@id` = @id", "SELECT fid FROM places", "1; 3"),
		afterWrite("UPDATE places SET name = @id WHERE fid = 1", "SELECT name FROM places", "b; b; a"),
		afterWrite("INSERT INTO places (fid) VALUES (1) ON DUPLICATE KEY UPDATE name = CONCAT(@id, `@id`)",
			"SELECT name FROM places", "bc; b; a"),
		afterWrite("SET sql_mode = 'ANSI_QUOTES'", `SELECT fid FROM places WHERE "@id" = @id`, "2"),
		asked("SELECT fid FROM places WHERE name = @ID", "2"),
		asked("SELECT fid FROM places ORDER BY @id, fid", "1; 2; 3"),
		asked("SELECT `@id`, COUNT(*) FROM places GROUP BY `@id` HAVING `@id` = @id", "b,1"),
		asked("SELECT `@id` FROM (SELECT @id) AS d", "b"),
		asked("DELETE FROM other WHERE `@id` = @id", "error: 1054"),
		asked("SELECT `@id` FROM other", "error: 1054"),
	)
	compattest.Run(t, []string{"CREATE TABLE t (`@a` INT, UNIQUE ((`@a` + 1)))", "ALTER TABLE t ADD g INT AS (`@a` * 2)"},
		afterWrite("INSERT IGNORE INTO t (`@a`) VALUES (1), (1)", "SELECT * FROM t", "1,2"))
}

func TestQuotesAreNoPartOfAVariablesName(t *testing.T) {
	compattest.Corrects(t, []string{"SET @v = 1, @text = 'SELECT ? + 1'"},
		afterWrite("SELECT 2 INTO @`v`", "SELECT @v, @`v`, @'v', @\"v\"", "2,2,2,2"),
		afterWrite("SET @'a b' = 3, @`x.y` = 4", "SELECT @`a b`, @'x.y'", "3,4"),
		afterWrite("PREPARE next FROM @`text`", "EXECUTE next USING @`v`", "2"),
		compattest.Case{Query: "SELECT @'a-b'", Want: "error: 1235", Refused: true},
	)
}
