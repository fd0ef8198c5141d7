package compat_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestASetTakesNoEmptyMemberThatItLacks(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (s SET('a', 'b'))"},
		asked("INSERT INTO t VALUES (',a')", "error 1265"), asked("INSERT INTO t VALUES ('a,')", "error 1265"),
		afterWrite("INSERT IGNORE INTO t VALUES ('a,,b'), ('')", "SELECT s FROM t ORDER BY s", "; a,b"))
}

func TestBytesInADocumentHaveTheirTypesTag(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (a TINYBLOB, b BLOB, c BINARY(1), d VARBINARY(1))", "INSERT INTO t VALUES ('x', 'x', 'x', 'x')"},
		asked("SELECT JSON_ARRAY(a, b, c, d) FROM t",
			`["base64:type249:eA==", "base64:type252:eA==", "base64:type254:eA==", "base64:type15:eA=="]`),
		compattest.Case{Query: `SELECT CAST('"x"' AS JSON) = _binary'x'`, Want: "error 1235", Refused: true})
}

func TestTheBoxesOfCrossingStreetsOverlap(t *testing.T) {
	compattest.Run(t, nil, asked("SELECT MBROverlaps(ST_GeomFromText('LINESTRING(0 1,2 1)'), ST_GeomFromText('LINESTRING(1 0,1 2)'))", "1"))
}

func TestIndexesOnOtherColumnsAreNoDuplicates(t *testing.T) {
	compattest.Run(t, nil, afterWrite("CREATE TABLE t (a INT, b INT, KEY (a), KEY (b))", "SELECT @@warning_count", "0"))
}

func TestAnEmptyTableHasRowsOfNoLength(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE a (id INT PRIMARY KEY)", "CREATE TABLE b (id INT PRIMARY KEY)", "INSERT INTO a VALUES (1)"},
		asked("SELECT avg_row_length FROM information_schema.tables WHERE table_schema = 'db' ORDER BY table_name DESC LIMIT 1", "0"))
}

// Each has the answer of MySQL 9.6.
func TestSmallDifferencesFromMySQL(t *testing.T) {
	for _, c := range []struct{ bug, setup, query, want, symptom string }{
		{"repeated-count-is-refused", "DO 0", "SELECT COUNT(1), COUNT(1) AS n FROM t", "1,1", "1054"},
		{
			"text-length-is-a-quarter", "DO 0",
			"SELECT character_maximum_length FROM information_schema.columns WHERE table_name = 't' AND column_name = 'v'", "65535", "16383",
		},
		{"blob-in-document-has-wrong-tag", "ALTER TABLE t MODIFY v LONGBLOB", "SELECT JSON_ARRAY(v) FROM t", `["base64:type251:MTJB"]`, "type15"},
		{"alter-takes-formula-that-writes-refuse", "DO 0", "ALTER TABLE t ADD g INT AS (v + 0) STORED", "error 1292", "does not contain"},
	} {
		conn := compattest.Ours(t).Fresh(t)
		conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, v TEXT)", "INSERT INTO t VALUES (1, '12A')", c.setup)
		knownbug.Open(t, c.bug, c.symptom, func(t require.TestingT) { require.Contains(t, conn.Ask(c.query), c.want) })
	}
}
