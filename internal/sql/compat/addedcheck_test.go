package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestANewCheckJudgesTheRowsAsAWriteWould(t *testing.T) {
	const add, count = "ALTER TABLE t ADD CHECK ", "SELECT COUNT(*) FROM t"
	compattest.Run(t, []string{
		"CREATE TABLE t (lanes ENUM('2', '4'), code VARCHAR(5) COLLATE utf8mb4_general_ci, size ENUM('s', 'm'))",
		"INSERT INTO t VALUES ('2', 'a ', 's')",
	},
		afterWrites(count, "1", add+"(lanes <> '1')"),
		failingWrite(add+"(lanes = '1')", "3819"),
		afterWrites(count, "1", add+"(code = 'a')"),
		failingWrite(add+"(code <> 'a')", "3819"),
		failingWrite(add+"(size < 'm')", "3819"),
		afterWrites(count, "1", add+"(code = 'b') NOT ENFORCED"),
		compattest.Case{ // a check's texts have no part in the connection's collation
			Setup: []string{"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci"}, Refused: true,
			Query: add + "(DAYNAME(MAKEDATE(2024, LENGTH(size))) = 'monday')", Want: "error: 3819",
		},
		failingWrite("INSERT INTO t (code) VALUES ('b')", "3819", add+"(code = 'a')"),
	)
}
