package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestASessionTellsOfItsLastStatement(t *testing.T) {
	const counts = "SELECT @@warning_count, @@error_count"
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT) AUTO_INCREMENT = 5", "INSERT INTO t VALUES (), ()")
	for i, step := range [][2]string{
		{"SELECT @@identity, @@last_insert_id", "5,5"},
		{"SET identity = 77", ""},
		{"SELECT LAST_INSERT_ID(), @@last_insert_id", "77,77"},
		{"SELECT id + 'x' FROM t WHERE id = 5", "5"},
		{"SHOW COUNT(*) WARNINGS", "1"},
		{"SHOW COUNT(*) ERRORS", "0"},
		{"SHOW ERRORS", ""},
		{"SHOW WARNINGS", "Warning,1292,.*"},
		{counts, "1,0"},
		{counts, "0,0"},
		{"SELECT nope", "error 1054.*"},
		{"SHOW ERRORS", "Error,1054,[^;]*"},
		{"SHOW WARNINGS", "Error,1054,[^;]*"},
		{counts, "1,1"},
		{"DROP TABLE IF EXISTS nothing", ""},
		{"SET @n = @@warning_count", ""},
		{"SELECT @n, @@warning_count", "1,0"},
		{"WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 700) SELECT SUM(CONCAT('x', i, id) + 1) FROM n, t", "1400"},
		{counts, "1400,0"},
	} {
		assert.Regexp(t, "^"+step[1]+"$", c.Ask(step[0]), "step %d: %s", i, step[0])
	}
}
