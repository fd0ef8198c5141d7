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
		compattest.Case{Query: "SELECT name = @wanted FROM t", Want: "1", OpenBug: "user-variable-loses-collation"},
		compattest.Case{Query: "SELECT @wanted = 'RED'", Want: "1", OpenBug: "user-variable-loses-collation"})
}
