package enginetest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestADecimalIsComparedWithAllDigitsOfTheOtherSide(t *testing.T) {
	for _, index := range []string{"", ", KEY (a)"} {
		d := newAtlas(t)
		must(t, d, "CREATE TABLE t (id INT PRIMARY KEY, a DECIMAL(8, 1), b DECIMAL(12, 3), f DOUBLE"+index+")",
			"INSERT INTO t VALUES (1, 2.5, 2.549, 2.549), (2, 2.6, 2.551, 2.551), (3, -2.5, -2.5, -2.5)")
		must(t, d, "CREATE VIEW low AS SELECT id FROM t WHERE a < 2.549",
			"CREATE TABLE checked (a DECIMAL(8, 1), CONSTRAINT c CHECK (a < 2.5))")
		assert.Equal(t, []string{"1", "3"}, answer(d, "SELECT * FROM low", false))
		assert.Contains(t, answer(d, "SHOW CREATE TABLE checked", false)[0], "CHECK ((`a` < 2.5))")
		for condition, want := range map[string]string{
			"a = 2.549": "", "2.549 = a": "", "a <=> 2.549": "", "a = 2.50": "1", "a <> 2.549": "1;2;3",
			"a = '2.549'": "", "a = 2549e-3": "",
			"a < 2.549": "1;3", "a >= 2.549": "2", "a > 2.551": "2", "a <= 2.551": "1;3", "a > -2.51": "1;2;3",
			"a < (2.549)":             "1;3",
			"a BETWEEN 2.51 AND 2.59": "", "a NOT BETWEEN 2.51 AND 2.59": "1;2;3", "a IN (2.549, 2.6)": "2",
			"a NOT IN (2.549, 2.6)": "1;3",
			"a = b":                 "3", "a <=> b": "3", "a < b": "1", "b < a": "2", "a = f": "3", "a IN (b, 7)": "3",
			"(a, 1) = (b, 1)":        "3",
			"a = 2.549 OR a < -2.49": "3", "a < 2.549 OR a > 9": "1;3",
			"a < a * 1.001": "1;2", "a > (SELECT AVG(b) FROM t WHERE id = 2)": "2",
			"CASE a WHEN b THEN 1 ELSE 0 END": "3",
		} {
			for _, shape := range []string{
				"SELECT id FROM t WHERE %s", "SELECT id FROM (SELECT id, %s AS holds FROM t) s WHERE holds",
				"WITH s AS (SELECT id FROM t WHERE %s) SELECT * FROM s", "SELECT id FROM (SELECT 1) one JOIN t ON %s",
			} {
				query := fmt.Sprintf(shape, condition)
				assert.Equal(t, want, strings.Join(answer(d, query, false), ";"), "%s%s", query, index)
			}
			if !strings.Contains(condition, "SELECT") {
				must(t, d, "BEGIN", "UPDATE t SET id = id + 10 WHERE "+condition)
				assert.Equal(t, want, strings.Join(answer(d, "SELECT id - 10 FROM t WHERE id > 10", false), ";"),
					"UPDATE WHERE %s%s", condition, index)
				must(t, d, "DELETE FROM t WHERE "+condition)
				assert.Empty(t, answer(d, "SELECT id FROM t WHERE id > 10", false), "DELETE WHERE %s%s",
					condition, index)
				must(t, d, "ROLLBACK")
			}
		}
	}
}

func TestParametersAndDefinitionsKeepAllDigits(t *testing.T) {
	d := newAtlas(t)
	must(t, d, `CREATE TABLE t (a DECIMAL(8, 1) CHECK (a <> 2.549), b DECIMAL(12, 3), KEY (a),
		CONSTRAINT c CHECK (a < 2.549), CHECK (a <> b),
		s INT AS (IF(a < 2.549, 1, 0)) STORED, v INT AS (IF(a BETWEEN b AND 3, 1, 0)) VIRTUAL,
		f BOOL DEFAULT (IF(a IN (b, 2.51), 1, 0)))`,
		"INSERT INTO t (a, b) VALUES (2.5, 2.549)", "UPDATE t SET b = 2.548", "ALTER TABLE t ADD CHECK (a < 2.51)",
		"ALTER TABLE t ADD COLUMN later INT AS (IF(a < b, 1, 0)) STORED")
	assert.Contains(t, answer(d, "SHOW CREATE TABLE t", false)[0], "CHECK ((`a` < 2.549))")
	assert.NotContains(t, answer(d, "SHOW CREATE TABLE t", false)[0], "relaychain")
	assert.Contains(t, answer(d, "INSERT INTO t (a) VALUES (2.6)", false)[0], "violated")
	assert.Equal(t, []string{"1,0,0,1,2.5,2.548,NULL"},
		answer(d, "SELECT s, v, f, later, NULLIF(a, 2.549), NULLIF(b, a), NULLIF(a, 2.50) FROM t", false))

	must(t, d, "CALL dolt_branch('side')", "INSERT INTO `atlas/side`.t (a, b) VALUES (2.5, 2.501)",
		"INSERT INTO t (a) VALUES (1)", "CALL dolt_merge('side')")
	must(t, d, "SET @bound = 2.549", "PREPARE p FROM 'SELECT COUNT(*) FROM t WHERE a < ?'")
	assert.Equal(t, []string{"3"}, answer(d, "EXECUTE p USING @bound", false))
	for condition, want := range map[string]int{
		"a < ?": 3, "a = ?": 0, "? <= a": 0, "a IN (?)": 0, "a BETWEEN ? AND 3": 0,
	} {
		bindings := map[string]sqlparser.Expr{"v1": sqlparser.NewFloatVal([]byte("2.549"))}
		require.NoError(t, run(d.session, "SELECT a FROM t WHERE "+condition, bindings,
			func(ctx *sql.Context, _ sql.Schema, iter sql.RowIter) error {
				rows, err := sql.RowIterToRows(ctx, unclosed{iter})
				assert.Len(t, rows, want, condition)
				return err
			}))
	}
}
