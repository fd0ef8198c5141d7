package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestIndexKeysAreThoseOfDolt(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), j JSON, padded VARCHAR(9) AS (RPAD(name, 4, 'x')), " +
			"n VARCHAR(30) AS (j->>'$.n'), KEY (n))",
		`INSERT INTO t (id, name, j) VALUES (1, 'a', '{"n": "one"}')`,
	}, []compattest.Case{
		{Query: "SELECT id FROM t WHERE n = 'one'", Want: "1"},
		{Query: `UPDATE t SET j = '{"n": 1.0}'`, Want: "error: STORED", Refused: true},
		{Setup: []string{"CREATE INDEX p ON t (padded)"}, Query: "SELECT id FROM t WHERE padded = 'axxx'", Want: "1"},
		{
			Setup: []string{"CREATE INDEX p ON t (padded)"}, Query: "UPDATE t SET name = 'é'", Want: "error: STORED",
			Refused: true,
		},
		{
			Setup: []string{"UPDATE t SET name = 'é'"}, Query: "CREATE INDEX p ON t (padded)", Want: "error: STORED",
			Refused: true,
		},
	}...)
}
