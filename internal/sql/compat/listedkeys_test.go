package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAListFindsEachRowOnceAndInTheOrderOfItsCollation(t *testing.T) {
	for _, key := range []string{"KEY (name)", "KEY (name(1))", "KEY (name, n)"} {
		compattest.Run(t, []string{
			"CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(4) COLLATE utf8mb4_0900_ai_ci, n INT DEFAULT 0, " + key +
				")",
			"INSERT INTO t (id, name) VALUES (1, 'a'), (2, 'A'), (3, 'á'), (4, 'B'), (5, 'c'), (6, NULL)",
		},
			compattest.Case{Query: "SELECT COUNT(*) + 0 FROM t WHERE name IN ('A', 'a')", Want: "3"},
			compattest.Case{
				Query: "SELECT COUNT(*) + 0 FROM t WHERE name IN (?, ?, NULL, 'b')", Args: []any{"A", "á"}, Want: "4",
			},
			compattest.Case{Query: "SELECT COUNT(*) + 0 FROM t WHERE name IN ('A', 'a') AND id > 1", Want: "2"},
			compattest.Case{Query: "SELECT COUNT(*) + 0 FROM t WHERE name NOT IN ('A', 'a')", Want: "2"},
			compattest.Case{Query: "SELECT id + 0 FROM t WHERE name IN ('C', 'b') ORDER BY name", Want: "4; 5"},
			compattest.Case{Query: "SELECT id + 0 FROM t WHERE name IN ('C', 'b') ORDER BY name DESC", Want: "5; 4"},
			compattest.Case{
				Setup: []string{
					"UPDATE t SET n = n + 1 WHERE name IN ('A', 'a')", "DELETE FROM t WHERE name IN ('b', 'B')",
				},
				Query: "SELECT SUM(n), COUNT(*) FROM t", Want: "3,5",
			},
		)
	}
}
