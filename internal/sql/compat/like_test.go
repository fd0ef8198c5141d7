package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestLikeReadsItsPatternAndEscapeForEachRow(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, path VARCHAR(9), KEY (path))",
		`INSERT INTO t VALUES (1, 'a'), (2, 'a/b'), (3, 'c\\'), (4, 'c\\/d'), (5, 'e'), (6, 'e/f')`,
	}
	compattest.Corrects(t, setup, asked(`SELECT id FROM t WHERE path LIKE '%\\'`, "3"))
	compattest.Run(t, setup,
		asked("SELECT id FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.path LIKE CONCAT(t.path, '/_')) ORDER BY id",
			"1; 5"),
		asked(`SELECT id FROM t WHERE path LIKE 'c\\%' ESCAPE '' ORDER BY id`, "3; 4"),
		asked("SELECT 'a!' LIKE 'a!' ESCAPE '!', 'a!' LIKE 'a!!' ESCAPE '!'", "1,1"),
		asked("SELECT id FROM t WHERE path LIKE 'A%' COLLATE utf8mb4_0900_ai_ci ORDER BY id", "1; 2"),
	)
}

func TestPrefixesJoinedByOrAreSearchedForInAnIndex(t *testing.T) {
	const either = "(s LIKE 'a%' OR s LIKE 'ab%' OR s LIKE 'ss%' OR s LIKE 'c_e')"
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, v INT, KEY (s))",
		"INSERT INTO t VALUES (1, 'Ab', 1), (2, 'á', 0), (3, 'b', 1), (4, 'ß', 1), (5, 'ssa', 1), (6, 'cde', 1), " +
			"(7, 'cdf', 1), (8, NULL, 1)",
	}
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, setup...)
	assert.Contains(t, conn.Ask("EXPLAIN PLAN SELECT v FROM t WHERE "+either), "index: [t.s]")
	found := func(condition, want string) compattest.Case {
		return compattest.Case{Query: "SELECT id FROM t WHERE " + condition + " ORDER BY id", Want: want}
	}
	compattest.Run(t, setup,
		found(either, "1; 2; 5; 6"),
		found("v = 1 AND "+either, "1; 5; 6"),
		found("NOT "+either, "3; 4; 7"),
		found(either+" IS NULL", "8"),
		found(either+" OR s LIKE '%f'", "1; 2; 5; 6; 7"),
		found("s LIKE 'a%' AND v = 1 OR s LIKE 'b%'", "1; 3"),
	)
}
