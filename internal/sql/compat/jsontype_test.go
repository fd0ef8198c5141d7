package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestJSONTypeOfALostType(t *testing.T) {
	compattest.Corrects(t, nil, []compattest.Case{
		{Query: "SELECT JSON_TYPE(CAST(CAST('2024-01-02' AS DATE) AS JSON))", Want: "error: 1235", Refused: true},
		{Query: "SELECT JSON_TYPE(JSON_ARRAY(1))", Want: "ARRAY"},
	}...)
}

// Dolt stores a document as JSON text, which has no dates and one kind of number with a point. So a stored document
// is what MySQL makes of that text, and every function must agree about it.
func TestAStoredDocumentIsItsText(t *testing.T) {
	const ask = "SELECT j, JSON_TYPE(j->'$[0]'), JSON_TYPE(j->'$[1]'), j->'$[0]' = '2024-03-01', j->'$[1]' = 2.5 FROM t"
	const want = `["2024-03-01", 2.5],STRING,DOUBLE,1,1`
	compattest.Run(t, []string{"CREATE TABLE t (j JSON)"}, []compattest.Case{
		{Setup: []string{`INSERT INTO t VALUES ('["2024-03-01", 2.5]')`}, Query: ask, Want: want},
		{
			Setup: []string{"INSERT INTO t VALUES (JSON_ARRAY(DATE '2024-03-01', 2.5))"}, Query: ask, Want: want,
			Refused: true,
		},
	}...)
}
