package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnAggregatedObjectSpellsItsKeysByTheirTypes(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (day DATE, state ENUM('new', 'done'), starts TIME, f FLOAT)",
		"INSERT INTO t VALUES ('2024-01-31', 'done', '09:05', 0.1)",
	},
		asked("SELECT JSON_OBJECTAGG(day, 1), JSON_OBJECTAGG(state, day), JSON_OBJECTAGG(starts, 1) FROM t",
			`{"2024-01-31": 1},{"done": "2024-01-31"},{"09:05:00": 1}`),
		asked("SELECT JSON_ARRAYAGG(f) FROM t", "[0.10000000149011612]"),
		asked("SELECT JSON_OBJECTAGG(NULLIF(day, day), 1) FROM t", "error: 3158"),
	)
}

func TestADocumentIsTrueUnlessItIsZero(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, doc JSON)",
		`INSERT INTO t VALUES (1, '{"on": 0}'), (2, '{"on": 1}'), (3, '{"on": false}'), (4, '{}')`,
	},
		asked("SELECT doc->'$.on' AND id, doc->'$.on' OR 0, NOT doc->'$.on', doc->'$.on' IS TRUE FROM t ORDER BY id",
			"0,0,1,0; 1,1,0,1; 1,1,0,1; NULL,NULL,NULL,0"),
		afterWrite("DELETE FROM t WHERE id < 3 AND doc->'$.on' AND id + 0 > 0", "SELECT id FROM t ORDER BY id", "1; 3; 4"),
	)
}
