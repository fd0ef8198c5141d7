package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAMergeRefusesADivisionByZeroAsAnInsertDoes(t *testing.T) {
	server := compattest.Ours(t)
	for _, c := range []struct{ rule, ours, want string }{
		{", g INT AS (1 / (a - b)) STORED", "UPDATE t SET a = 3", "divided by zero"},
		{", CHECK (1 / (a - b) < 9)", "UPDATE t SET a = 3", "divided by zero"},
		{"", "ALTER TABLE t ADD g INT AS (1 / (b - 3)) STORED", "divided by zero"},
		{", g DECIMAL(4, 1) AS (a / b) STORED", "UPDATE t SET a = 2", "merge successful"},
	} {
		conn := server.Fresh(t)
		conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT"+c.rule+")",
			"INSERT INTO t (id, a, b) VALUES (1, 1, 5)", "CALL dolt_branch('edit')", c.ours, "UPDATE `db/edit`.t SET b = 3")
		assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), c.want, c)
	}
}

func TestADefaultInTheRepeatedHourKeepsItsInstant(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY)", "CALL dolt_branch('edit')", "INSERT INTO `db/edit`.t VALUES (1)",
		"ALTER TABLE t ADD ts TIMESTAMP DEFAULT '2023-11-05 06:30:00'", "SET time_zone = 'America/New_York'",
		"CALL dolt_merge('edit')")
	assert.Equal(t, "1699165800", conn.Ask("SELECT UNIX_TIMESTAMP(ts) FROM t"))
	conn.Must(t, "INSERT INTO t (id) VALUES (2)")
	assert.Equal(t, "1699165800", conn.Ask("SELECT DISTINCT UNIX_TIMESTAMP(ts) FROM t"))
}

func TestAFormulaIgnoresTheCollationOfTheConnection(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (a INT, b INT, g INT AS (CONCAT(a, 'e') = CONCAT(b, 'E')) STORED)",
		"INSERT INTO t (a, b) VALUES (1, 1)", "SET collation_connection = 'utf8mb4_0900_ai_ci'",
		"INSERT INTO t (a, b) VALUES (2, 2)")
	assert.Equal(t, "0; 0", conn.Ask("SELECT g FROM t"))
}
