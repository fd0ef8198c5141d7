package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnUpdatePassesOverRowsThatAnOuterJoinLacks(t *testing.T) {
	after := func(update, want string) compattest.Case {
		return compattest.Case{Setup: []string{update}, Query: "SELECT SUM(a.x), MIN(b.x) FROM a, b", Want: want}
	}
	compattest.Corrects(t, []string{
		"CREATE TABLE a (id INT PRIMARY KEY, x INT)", "INSERT INTO a VALUES (1, 1), (2, 2)",
		"CREATE TABLE b (id INT PRIMARY KEY, x INT CHECK (x IS NOT NULL))", "INSERT INTO b VALUES (1, 1)",
	},
		compattest.Case{Query: "UPDATE a LEFT JOIN b ON a.id = b.id SET b.x = 8, a.x = 5"},
		after("UPDATE a LEFT JOIN b ON a.id = b.id SET b.x = 8, a.x = 5", "10,8"),
		after("UPDATE b o RIGHT JOIN a ON a.id = o.id SET o.x = 8, a.x = 5", "10,8"),
		after("UPDATE a LEFT JOIN b ON a.id = b.id, a c SET b.x = 8 WHERE c.id = 1", "3,8"),
		compattest.Case{Query: "UPDATE a LEFT JOIN b ON a.id = b.id SET b.x = NULL", Want: "error: 3819"},
	)
}
