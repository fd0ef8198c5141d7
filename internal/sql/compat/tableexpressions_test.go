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

func TestIndexesOnExpressionsAreNamedAsInMySQL(t *testing.T) {
	const names = "SELECT DISTINCT index_name FROM information_schema.statistics WHERE table_schema = 'db' ORDER BY 1"
	compattest.Run(t, []string{"CREATE TABLE t (a INT, b INT)", "INSERT INTO t VALUES (1, 2)", "ALTER TABLE t ADD KEY ((a + 1))"},
		afterWrites(names, "functional_index; functional_index_2", "ALTER TABLE t ADD UNIQUE (a, (b + 1))"),
		afterWrites(names, "functional_index; functional_index_2; functional_index_3",
			"ALTER TABLE t ADD KEY functional_index_2 (a), ADD KEY ((b + 1))"),
		afterWrites(names, "functional_index; functional_index_2",
			"ALTER TABLE t ADD KEY ((b + 1)), ADD KEY ((b + 2)), DROP KEY functional_index"),
		afterWrites("SELECT * FROM t WHERE b + 1 = 3 AND b + 2 = 4", "1,2", "ALTER TABLE t ADD KEY ((b + 1)), ADD KEY ((b + 2))"),
		failingWrite("ALTER TABLE t ADD UNIQUE ((b + 1))", "1062", "INSERT INTO t VALUES (3, 2)"),
		failingWrite("ALTER TABLE t ADD UNIQUE (a), ADD UNIQUE (b)", "1062", "INSERT INTO t VALUES (3, 2)"),
		failingWrite("ALTER TABLE t ADD UNIQUE (a), ADD CHECK (b > 2)", "3819"),
		failingWrite("ALTER TABLE t ADD UNIQUE (a), ADD FOREIGN KEY (b) REFERENCES p (id)", "1452",
			"CREATE TABLE p (id INT PRIMARY KEY)"),
		afterWrites(names, "functional_index; functional_index_2", "DROP TABLE t",
			"CREATE TABLE t (a INT, KEY functional_index (a), KEY ((a + 1)))"),
	)
}

func TestARenamedIndexOnAnExpressionLeavesItsOldNameFree(t *testing.T) {
	const twins = "INSERT IGNORE INTO t VALUES (1, 1), (1, 2)"
	compattest.Run(t, []string{"CREATE TABLE t (a INT, b INT, UNIQUE i ((a + 1)))", "ALTER TABLE t RENAME INDEX i TO j"},
		afterWrites("SELECT * FROM t", "1,1", "CREATE INDEX i ON t (b)", "DROP INDEX i ON t", twins),
		afterWrites("SELECT * FROM t", "1,1", "CREATE INDEX i ON t ((b + 1))", "DROP INDEX i ON t", twins),
		afterWrites("SELECT COUNT(*) FROM t", "2", "DROP INDEX j ON t", "CREATE INDEX i ON t ((a + 2))", twins),
	)
}

func TestAnIndexOnAnExpressionHidesNoRowOnceItsColumnHasAnotherType(t *testing.T) {
	const ignoresCase, heedsCase = "COLLATE utf8mb4_0900_ai_ci", "COLLATE utf8mb4_bin"
	decimals := func(condition, want string) compattest.Case {
		return afterWrites("SELECT id FROM t WHERE "+condition, want, "ALTER TABLE t MODIFY a DECIMAL(8,2)", "UPDATE t SET a = 7.4")
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, a INT, s VARCHAR(9), c VARCHAR(9) " + ignoresCase + ", KEY ((a + 1)), " +
			"KEY ((LOWER(s))), KEY ((LOWER(c))), KEY ((CONCAT(s, 'x'))), KEY ((s " + heedsCase + ")))",
		"INSERT INTO t VALUES (1, 1, 'e', 'e')",
	},
		decimals("a + 1 = 8.4", "1"), decimals("a + 1 > 8.2", "1"),
		afterWrite("ALTER TABLE t MODIFY s VARCHAR(9) "+ignoresCase, "SELECT id FROM t WHERE LOWER(s) = 'E'", "1"),
		afterWrite("ALTER TABLE t MODIFY s VARCHAR(9) "+ignoresCase, "SELECT id FROM t WHERE CONCAT(s, 'x') = 'EX'", "1"),
		afterWrite("ALTER TABLE t MODIFY c VARCHAR(9) "+heedsCase, "SELECT id FROM t WHERE LOWER(c) = 'é'", ""),
		afterWrite("ALTER TABLE t CONVERT TO CHARSET utf8mb4 "+ignoresCase, "SELECT id FROM t WHERE s "+heedsCase+" = 'E'", ""),
		afterWrite("ALTER TABLE t CONVERT TO CHARSET utf8mb4 "+ignoresCase, "SELECT id FROM t WHERE LOWER(s) = 'E'", "1"),
	)
}

func TestAnIndexOnAMemberOfADocumentHeedsCaseAfterAConversion(t *testing.T) {
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, "CREATE TABLE t (j JSON, KEY ((j->>'$.a')))", `INSERT INTO t VALUES ('{"a": "e"}')`,
		"ALTER TABLE t CONVERT TO CHARSET utf8mb4 COLLATE utf8mb4_0900_ai_ci")
	assert.Equal(t, "0", c.Ask("SELECT COUNT(*) FROM t WHERE j->>'$.a' = 'E'"))
}
