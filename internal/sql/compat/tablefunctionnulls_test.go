package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestTheNullsOfATableFunctionCanBeSaved(t *testing.T) {
	server := compattest.Ours(t)
	const diff = "dolt_diff('HEAD~', 'HEAD', 't')"
	for _, query := range []string{
		"SELECT * FROM " + diff,
		"SELECT d.to_id, d.from_id FROM " + diff + " d WHERE diff_type = 'removed' ORDER BY 2",
		"SELECT to_id + 0 AS to_id, from_id FROM " + diff,
		"SELECT * FROM (SELECT to_id, from_id FROM " + diff + ") d",
		"SELECT to_id, from_id FROM " + diff + " JOIN (SELECT 1) one",
		"SELECT to_id, MAX(from_id) AS from_id FROM " + diff + " GROUP BY to_id",
		"SELECT to_id, from_id FROM " + diff + " UNION SELECT to_id, from_id FROM " + diff,
	} {
		conn := server.Fresh(t)
		conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "DELETE FROM t")
		assert.NotContains(t, conn.Ask("CREATE TABLE audit AS "+query), "error", query)
		assert.Equal(t, "NULL,1", conn.Ask("SELECT to_id, from_id FROM audit"), query)
	}
}
