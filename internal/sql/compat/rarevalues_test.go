package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestACharacterMayWeighAsTwo(t *testing.T) {
	compattest.Run(t, nil, compattest.Case{
		Query: "SELECT 'Straße' = 'Strasse' COLLATE utf8mb4_0900_ai_ci", Want: "1", OpenBug: "q12-sharp-s-is-not-ss",
	})
}

func TestAStoredDocumentKeepsTheTypesOfItsValues(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (doc JSON)", "INSERT INTO t VALUES (JSON_OBJECT('day', DATE '2024-03-01', 'price', 2.5))",
	}, compattest.Case{
		Query: "SELECT JSON_TYPE(doc->'$.day'), JSON_TYPE(doc->'$.price') FROM t",
		Want:  "DATE,DECIMAL", OpenBug: "q46-stored-json-loses-types",
	})
}

func TestRareExpressionsHaveTheValuesOfMySQL(t *testing.T) {
	const bug = "q50-rare-values-differ"
	compattest.Run(t, nil,
		compattest.Case{Query: "SELECT 1/3*3", Want: "0.9999", OpenBug: bug},
		compattest.Case{Query: "SELECT IF(1, b'1000001', 3)", Want: "A", OpenBug: bug})
}

func TestAColumnThatIsAddedAgainGetsNoEditOfTheOldOne(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(20))", "INSERT INTO t VALUES (1, NULL)",
		"CALL dolt_branch('edit')", "ALTER TABLE t DROP COLUMN note", "ALTER TABLE t ADD COLUMN note VARCHAR(20)",
		"UPDATE `db/edit`.t SET note = 'old column'",
	}, compattest.Case{
		Query: "CALL dolt_merge('edit')", Want: "error: merge refused", Refused: true,
		OpenBug: "q13-merge-into-column-added-again",
	})
}

func TestACopyOfATableWithAVirtualColumnKeepsItsChecks(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE a (id INT PRIMARY KEY, lanes INT, width INT AS (lanes * 3), CHECK (lanes < 9))",
		"CREATE TABLE b LIKE a",
	}, asked("INSERT INTO b (id, lanes) VALUES (1, 50)", "error: 3819"))
}
