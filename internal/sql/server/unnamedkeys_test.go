package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnnamedForeignKeysOfBothSidesAreKept(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE s (id INT PRIMARY KEY, a INT, b INT, KEY (a), KEY (b))", "CALL dolt_branch('edit')",
		"ALTER TABLE s ADD FOREIGN KEY (a) REFERENCES t (id)", "INSERT INTO s VALUES (1, 1, 9)",
		"USE `db/edit`", "ALTER TABLE s ADD FOREIGN KEY (b) REFERENCES t (id)", "USE db")
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "s_ibfk_2", "an orphan")
	for _, merge := range [][]string{
		{"UPDATE s SET b = 1", "CALL dolt_merge('edit', '--squash')"},
		{"CALL dolt_merge('edit')"},
		{"USE `db/edit`", "INSERT INTO s VALUES (2, 2, 2)", "CALL dolt_merge('main')"},
	} {
		c.must(merge...)
		c.expect("SELECT constraint_name, column_name FROM information_schema.key_column_usage "+
			"WHERE table_schema = DATABASE() AND referenced_table_name = 't' ORDER BY 1", "s_ibfk_1,a; s_ibfk_2,b")
	}
}
