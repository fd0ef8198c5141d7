package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestADeletePassesOverRowsThatItsCascadesHaveTaken(t *testing.T) {
	deletes := func(statement, countAndRest string, setup ...string) compattest.Case {
		return afterWrites("SELECT ROW_COUNT(), GROUP_CONCAT(id ORDER BY id SEPARATOR ' ') FROM t", countAndRest,
			append(setup, statement)...)
	}
	for _, key := range []string{"PRIMARY KEY", "UNIQUE"} {
		compattest.Run(t, []string{
			"CREATE TABLE t (id INT " + key + ", up INT, FOREIGN KEY (up) REFERENCES t (id) ON DELETE CASCADE)",
			"INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2), (4, NULL), (5, NULL)",
		},
			deletes("DELETE FROM t WHERE id IN (1, 2, 3, 5)", "2,4"),
			deletes("DELETE FROM t WHERE id < 4 ORDER BY id", "1,4 5"),
			deletes("DELETE FROM t WHERE id < 4 ORDER BY id DESC", "3,4 5"),
			deletes("DELETE FROM t ORDER BY id + 0 LIMIT 2", "1,4 5"),
			deletes("DELETE FROM t WHERE id < 4", "3,4 5", "SET foreign_key_checks = 0"),
		)
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, team INT)",
		"CREATE TABLE teams (id INT PRIMARY KEY, head INT, FOREIGN KEY (head) REFERENCES t (id) ON DELETE CASCADE)",
		"INSERT INTO t VALUES (1, NULL), (2, 7), (3, 7), (4, NULL), (5, NULL)", "INSERT INTO teams VALUES (7, 1)",
		"ALTER TABLE t ADD FOREIGN KEY (team) REFERENCES teams (id) ON DELETE CASCADE",
	},
		deletes("DELETE FROM t", "3,NULL"),
		deletes("DELETE t FROM t JOIN t other USING (id) WHERE t.id < 4", "1,4 5"),
		deletes("DELETE FROM t LIMIT 0", "0,1 2 3 4 5"),
		deletes("DELETE FROM t LIMIT 2", "2,5"),
		deletes("DELETE FROM t ORDER BY id LIMIT 1", "1,4 5"),
		deletes("DELETE FROM t ORDER BY id LIMIT 2", "2,5"),
		deletes("DELETE FROM t WHERE id <> 4 ORDER BY id LIMIT 3", "2,4"),
		deletes("DELETE t, teams FROM teams STRAIGHT_JOIN t ON t.id = teams.head", "2,4 5"),
	)
}
