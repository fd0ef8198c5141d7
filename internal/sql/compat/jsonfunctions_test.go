package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestJSONKeepsItsNumbers(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, j JSON)",
		`INSERT INTO t VALUES (1, '{"n": 9007199254740993, "f": 1.0}'), (2, '{"n": 9007199254740992, "f": 1}')`,
	}, []compattest.Case{
		{
			Query: "SELECT j->>'$.n', JSON_TYPE(j->'$.f') FROM t ORDER BY id",
			Want:  "9007199254740993,DOUBLE; 9007199254740992,INTEGER",
		},
		{Query: "SELECT j FROM t WHERE id = 1", Want: `{"f": 1.0, "n": 9007199254740993}`},
		{Query: "SELECT id FROM t WHERE j->'$.n' = ?", Args: []any{9007199254740993}, Want: "1"},
		{Query: "SELECT id FROM t WHERE JSON_CONTAINS(j, '9007199254740992', '$.n')", Want: "2"},
		{Query: "SELECT COUNT(*) FROM t GROUP BY j->'$.n'", Want: "1; 1"},
		{Query: "SELECT id FROM t ORDER BY j->'$.n'", Want: "2; 1"},
		{Query: "SELECT SUM(j->'$.f'), MAX(j->'$.n') FROM t", Want: "2,9007199254740993"},
		{Query: "SELECT id FROM t WHERE j->'$.f' BETWEEN 0 AND 2 ORDER BY id", Want: "1; 2"},
		{
			Setup: []string{
				"UPDATE t SET j = JSON_SET(j, '$.p', 12345678901234567890.10)",
				"UPDATE t SET j = JSON_REMOVE(j, '$.f')",
			},
			Query: "SELECT j FROM t WHERE id = 1", Want: `{"n": 9007199254740993, "p": 12345678901234567890.10}`,
		},
		{
			Query: `SELECT JSON_MERGE_PATCH('{"a": 1}', '{"b": 18446744073709551615}')`,
			Want:  `{"a": 1, "b": 18446744073709551615}`,
		},
		{
			Query: "SELECT x.n FROM t, JSON_TABLE(j, '$' COLUMNS (n BIGINT PATH '$.n')) x WHERE id = 1",
			Want:  "9007199254740993",
		},
		{
			Query: "SELECT x.v FROM t, JSON_TABLE(j, '$' COLUMNS (v JSON PATH '$.n')) x WHERE id = 1",
			Want:  "9007199254740993",
		},
		{Query: "SELECT JSON_ARRAYAGG(j) FROM t WHERE id = 1", Want: `[{"f": 1.0, "n": 9007199254740993}]`},
		{
			Setup: []string{"SELECT j INTO @j FROM t WHERE id = 1"},
			Query: "SELECT JSON_EXTRACT(@j, '$.n')",
			Want:  "9007199254740993",
		},
		{
			Query: "SELECT j->'$.n' FROM t WHERE id = 1 UNION SELECT j->'$.n' FROM t",
			Want:  "9007199254740993; 9007199254740992",
		},
		{
			Query: "SELECT IFNULL(j->'$.z', j->'$.n'), COALESCE(j->'$.n', 0) FROM t WHERE id = 1",
			Want:  "9007199254740993,9007199254740993",
		},
		{Query: "SELECT id FROM t WHERE j->'$.n' IN (SELECT j->'$.n' FROM t WHERE id = 1)", Want: "1"},
		{Query: "SELECT JSON_EXTRACT(j, 'n') FROM t", Want: "error: 3143"},
	}...)
}
