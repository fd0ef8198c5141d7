package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestATableIsCreatedWithItsIndexesOnExpressions(t *testing.T) {
	const create = "CREATE TABLE IF NOT EXISTS t (n INT, big INT AS (n > 5), UNIQUE KEY k ((n DIV 2)))"
	compattest.StillNeeded(t, nil, compattest.Case{Query: "CREATE TABLE t (n INT, KEY k ((n + 1)))"})
	compattest.StillNeeded(t, nil, compattest.Case{Query: "CREATE TABLE t (n INT, big INT AS (n > 5))"})
	compattest.Run(t, nil,
		compattest.Case{
			Setup: []string{create, create, "INSERT IGNORE INTO t (n) VALUES (2), (3), (8)"},
			Query: "SELECT * FROM t ORDER BY n", Want: "2,0; 8,1",
		},
		compattest.Case{
			Setup: []string{"CREATE TABLE t (n INT)", "BEGIN", "INSERT INTO t VALUES (2)", create},
			Query: "SHOW INDEX FROM t",
		},
		compattest.Case{
			Setup: []string{"CREATE TABLE t (n INT, KEY ((n + 1)), KEY ((n + 2))) SELECT 4 AS n"},
			Query: "SELECT n FROM t WHERE n + 1 = 5", Want: "4",
		},
	)

	c := compattest.Ours(t).Fresh(t)
	c.Must(t, "SET autocommit = 0")
	assert.Contains(t, c.Ask("CREATE TABLE t (n INT, KEY k ((missing + 1)))"), "error 1054")
	assert.Empty(t, c.Ask("SHOW TABLES"))
}
