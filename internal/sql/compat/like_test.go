package compat_test

import (
	"testing"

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
