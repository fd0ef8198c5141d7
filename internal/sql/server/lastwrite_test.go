package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAWriteThatChangesNothingGivesThePositionThatItRead(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	first := server.withTable()
	first.must("CALL dolt_commit('-am', 'rows')", "CALL dolt_branch('side')")
	position := first.ask("SELECT @@relaychain_last_write")
	for _, retry := range []string{
		"UPDATE t SET v = 10 WHERE id = 1", "DELETE FROM t WHERE id = 3", "REPLACE INTO t VALUES (1, 10)",
		"INSERT IGNORE INTO t VALUES (1, 10)", "INSERT INTO t VALUES (1, 10) ON DUPLICATE KEY UPDATE v = 10",
		"INSERT INTO t SELECT 1, 10 WHERE NOT EXISTS (SELECT 1 FROM t)",
		"PREPARE p FROM 'DELETE FROM t WHERE id = 3'; EXECUTE p",
		"BEGIN; UPDATE t SET v = 10 WHERE id = 1; COMMIT",
		"SET autocommit = 0; DELETE FROM t WHERE id = 3; CALL dolt_commit('-m', 'again')",
		"CREATE TABLE IF NOT EXISTS t (id INT)", "DROP TABLE IF EXISTS gone", "CREATE DATABASE IF NOT EXISTS db",
		"DROP DATABASE IF EXISTS gone", "CALL dolt_merge('side')", "CALL dolt_branch('-f', 'side')",
		"CALL dolt_reset('--hard', 'side')",
		// A client that tries again takes these errors to mean that its first try landed.
		"INSERT INTO t VALUES (1, 10)", "CALL dolt_branch('side')", "CALL dolt_branch('-D', 'gone')",
		"CREATE DATABASE db",
	} {
		second := server.connect("db")
		second.must("SELECT * FROM t")
		second.expect("SELECT @@relaychain_last_write", "0")
		for statement := range strings.SplitSeq(retry, "; ") {
			second.ask(statement)
		}
		assert.Equal(t, position, second.ask("SELECT @@relaychain_last_write"), retry)
	}
	first.expect("SELECT relaychain_position()", position)
}
