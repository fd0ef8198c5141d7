package literals

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

var samples = map[string]string{
	`INSERT INTO t VALUES (1, 'a''),('), (-2.5e3, x'00');x`:             `INSERT INTO t VALUES (1, 'a''),(')`,
	"replace `a b` (c) value (POINT(1,2)),(NULL) /* , */":               "replace `a b` (c) value (POINT(1,2))/* , */",
	"INSERT t VALUES (1), (2)AS n ON DUPLICATE KEY UPDATE a = n.a":      "INSERT t VALUES (1)AS n ON DUPLICATE KEY UPDATE a = n.a",
	"UPDATE d.t SET a = a + 1, b = 'where' WHERE id IN (3,4) AND v = 2": "UPDATE d.t SET a = a + 1, b = 'where' WHERE id IN (3) AND v = 2",
	"INSERT t VALUES (CAST('1' AS JSON)), (cast( '[]'as json ))":        "INSERT t VALUES (CAST('1' AS JSON))",
	"DELETE FROM t WHERE id = 5":                                        "DELETE FROM t WHERE id = 5",
}

func TestASampleHasTheFirstOfAList(t *testing.T) {
	for text, want := range samples {
		write := Scan(text, false, nil)
		require.NotNil(t, write, text)
		sample, _ := write.Sample()
		require.Equal(t, want, sample)
	}
}

func TestWhatIsUnusualIsDeclined(t *testing.T) {
	for _, text := range []string{
		"INSERT INTO t VALUES (1), (2, 3)", "INSERT INTO t VALUES (1), (1e999)", "INSERT INTO t VALUES ('a' 'b')",
		"INSERT INTO t VALUES (1) /*!, (2) */", "INSERT INTO t VALUES (?)", "INSERT INTO t VALUES (POINT(NOW(), 1))",
		"INSERT INTO t VALUES (1) RETURNING id", "UPDATE t SET a = (SELECT 1) WHERE id = 1",
		"UPDATE t SET a = RAND(1) WHERE id = 1", "UPDATE t SET a = 5--3 WHERE id = 1",
		"INSERT INTO t VALUES (CAST('{' AS JSON))", "INSERT INTO t VALUES (CAST('1' AS CHAR))",
		"DELETE FROM t WHERE id = 1 OR id = 2", "DELETE FROM t WHERE a IN (1, 2) AND b IN (1, 2)",
	} {
		require.Nil(t, Scan(text, false, nil), text)
	}
}

// The scanner must not make a valid statement of a broken one.
func FuzzScan(f *testing.F) {
	for text := range samples {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		write := Scan(text, false, nil)
		if write == nil {
			return
		}
		sample, _ := write.Sample()
		if _, err := sqlparser.Parse(sample); err == nil {
			_, err = sqlparser.Parse(strings.TrimSpace(text[:write.Length]))
			require.NoError(t, err)
		}
	})
}
