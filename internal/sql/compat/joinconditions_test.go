package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnUpdateKeepsTheConditionsOfMixedJoins(t *testing.T) {
	setup := []string{
		"CREATE TABLE p (id INT PRIMARY KEY, x INT, y INT)", "CREATE TABLE q (id INT PRIMARY KEY, x INT, y INT)",
		"INSERT INTO p (id) VALUES (0), (2), (3), (4), (5), (6)",
		"INSERT INTO q VALUES (1, 0, NULL), (3, 1, 1), (4, 2, 5)",
	}
	changed := func(joins, want string) compattest.Case {
		update := "UPDATE " + joins + " SET p.y = 9"
		return compattest.Case{Setup: []string{update}, Query: "SELECT id FROM p WHERE y = 9", Want: want}
	}
	compattest.Run(t, setup,
		changed("p LEFT JOIN q ON TRUE JOIN q r ON r.x = p.id AND r.y <= q.y", "2"),
		changed("p LEFT JOIN q ON q.y = 1 JOIN q r ON r.x = p.id AND r.y <= q.y", ""),
	)
}
