package enginetest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChecksHoldBesideVirtualColumns(t *testing.T) {
	for _, setup := range [][]string{
		{"CREATE TABLE t (id INT PRIMARY KEY, a INT, v INT AS (a * 2) VIRTUAL, CONSTRAINT c CHECK (a < 5))"},
		{"CREATE TABLE t (id INT PRIMARY KEY, a INT, v INT AS (a * 2) VIRTUAL, CONSTRAINT c CHECK (v + a < 15))"},
		{"CREATE TABLE t (id INT PRIMARY KEY, a INT, CONSTRAINT c CHECK (a < 5))", "CREATE INDEX twice ON t ((a * 2))"},
	} {
		d := newAtlas(t)
		must(t, d, setup...)
		must(t, d, "INSERT IGNORE INTO t (id, a) VALUES (1, 1), (2, 9), (3, NULL)", "UPDATE t SET a = 4 WHERE id = 1",
			"UPDATE IGNORE t SET a = 9")
		for _, statement := range []string{
			"INSERT INTO t (id, a) VALUES (4, 1), (5, 5)", "UPDATE t SET a = 5 WHERE id = 1", "UPDATE t SET a = a + 1",
			"REPLACE INTO t (id, a) VALUES (1, 5)",
			"INSERT INTO t (id, a) VALUES (1, 1) ON DUPLICATE KEY UPDATE a = 5",
			"UPDATE t JOIN (SELECT 1 AS one) o ON id = one SET a = 5",
		} {
			assert.Contains(t, fmt.Sprint(answer(d, statement, false)), "violated", "%s\n%s", setup, statement)
		}
		for _, statement := range []string{
			"ALTER TABLE t RENAME COLUMN a TO b", "ALTER TABLE t CHANGE a b BIGINT", "ALTER TABLE t DROP COLUMN a",
		} {
			assert.Contains(t, fmt.Sprint(answer(d, statement, false)), "error", "%s\n%s", setup, statement)
		}
		assert.Equal(t, []string{"1,4", "3,NULL"}, answer(d, "SELECT id, a FROM t", false), setup)
		assert.Regexp(t, "CONSTRAINT `c` CHECK .*`a`", answer(d, "SHOW CREATE TABLE t", false)[0])
		must(t, d, "ALTER TABLE t ADD CONSTRAINT d CHECK (a < 6)", "ALTER TABLE t DROP CHECK c",
			"ALTER TABLE t DROP CONSTRAINT d", "UPDATE t SET a = 9")
	}
}
