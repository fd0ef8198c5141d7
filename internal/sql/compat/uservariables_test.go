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
