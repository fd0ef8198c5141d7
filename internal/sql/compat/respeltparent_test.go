package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// MySQL answers so only with innodb_native_foreign_keys, so it is not asked.
func TestARespeltParentIsNotItsOwnTwin(t *testing.T) {
	for _, key := range []string{"id INT PRIMARY KEY, k VARCHAR(9) UNIQUE", "id INT, k VARCHAR(9) PRIMARY KEY"} {
		for action, want := range map[string]string{"CASCADE": "AB; CD", "SET NULL": "NULL; NULL"} {
			compattest.Run(t, []string{
				"CREATE TABLE p (" + key + ") COLLATE utf8mb4_general_ci",
				"CREATE TABLE c (id INT PRIMARY KEY, k VARCHAR(9), FOREIGN KEY (k) REFERENCES p (k) ON UPDATE " + action +
					") COLLATE utf8mb4_general_ci",
				"INSERT INTO p VALUES (1, 'ab '), (2, 'cd ')", "INSERT INTO c VALUES (1, 'ab'), (2, 'cd')",
			}, compattest.Case{
				Setup: []string{"UPDATE p SET k = UPPER(TRIM(k))"}, Query: "SELECT k FROM c ORDER BY id", Want: want, Refused: true,
			})
		}
	}
}
