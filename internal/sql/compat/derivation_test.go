package compat_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// The wanted values of this file are those of MySQL 9.6.

const lenientConnection = "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci"

var mixedTexts = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, ci VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, bn VARCHAR(9), " +
		"gen VARCHAR(9) COLLATE utf8mb4_general_ci, l1 VARCHAR(9) CHARACTER SET latin1, m3 VARCHAR(9) CHARACTER SET utf8mb3, " +
		"en ENUM('Red') COLLATE utf8mb4_0900_ai_ci, j JSON, KEY (ci), KEY (bn))",
	`INSERT INTO t VALUES (1, 'Red', 'red', 'RED', 'rEd', 'reD', 'Red', '{"k": "red "}')`,
	"SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci", "SET @v = 'red'",
}

func TestEveryTextHasMySQLsCollationAndCoercibility(t *testing.T) {
	const own, ci, bin, ofDocument = "utf8mb4_unicode_ci", "utf8mb4_0900_ai_ci", "utf8mb4_0900_bin", "utf8mb4_bin"
	var cases []compattest.Case
	for want, texts := range map[string][]string{
		own + ",4": {
			"'a'", "COALESCE(NULL, 'a')", "CONCAT(id)", "IFNULL(id, 'a')", "HEX(ci)", "DAYNAME('2024-03-01')", "FORMAT(1, 2)",
			"REPLACE('a', bn, bn)", "(SELECT MAX('a') FROM t)", "CONCAT(CONCAT(ci, gen), 'a')", "IF(ci = bn, 'a', 'b')",
			"(SELECT 'a' UNION SELECT 1 LIMIT 1)", "ST_AsText(POINT(1, 1))", "FIRST_VALUE('a') OVER ()",
		},
		own + ",2": {"@v", "CAST(ci AS CHAR)", "MAX('a')", "GROUP_CONCAT(id)", "CONCAT(l1, @v)"},
		ci + ",2": {
			"LOWER(en)", "CASE WHEN id THEN en END", "CONCAT(ci, l1, m3)", "NULLIF(ci, bn)", "CONVERT(bn USING utf8mb4)",
			"CONCAT(ci, x'41')", "(SELECT ci)", "COALESCE(j->>'$.k', ci)",
		},
		bin + ",2":             {"CONCAT(ci, gen, bn)", "ELT(1, ci, bn)", "LAG(ci, 1, bn) OVER ()", "GROUP_CONCAT(ci, bn)"},
		ofDocument + ",4":      {"j->>'$.k'", "IFNULL(j->>'$.k', 'a')", "UPPER(JSON_TYPE(j))"},
		ofDocument + ",2":      {"CONCAT(ci, j)"},
		ofDocument + ",7":      {"CONCAT(ci, gen)"},
		ofDocument + ",0":      {"CONCAT(ci, 'a' COLLATE utf8mb4_bin)", "en COLLATE utf8mb4_bin"},
		"utf8mb3_general_ci,2": {"CONCAT(l1, m3)"},
		"utf8mb3_general_ci,3": {"DATABASE()", "@@sql_mode"},
	} {
		for _, text := range texts {
			cases = append(cases, asked("SELECT COLLATION(x), COERCIBILITY(x) FROM (SELECT "+text+" AS x FROM t) d", want))
		}
	}
	compattest.Run(t, mixedTexts, cases...)
}

// Each pair is equal or not by its collation alone, whichever way it is compared.
func TestEveryOperatorGoesByTheOneRule(t *testing.T) {
	forms := []string{
		"SELECT %s = %s FROM t", "SELECT %s <=> %s FROM t", "SELECT %[1]s IN (%[2]s, %[2]s) FROM t", "SELECT %s LIKE %s FROM t",
		"SELECT %[1]s BETWEEN %[2]s AND %[2]s FROM t", "SELECT STRCMP(%s, %s) = 0 FROM t", "SELECT NULLIF(%s, %s) IS NULL FROM t",
		"SELECT CASE %s WHEN %s THEN 1 ELSE 0 END FROM t", "SELECT (%s, 1) = (SELECT %s, 1) FROM t",
		"SELECT COUNT(*) FROM t WHERE %s = %s", "SELECT COUNT(*) FROM t WHERE %s IN (SELECT %s FROM t)",
		"SELECT COUNT(*) FROM (SELECT %s AS x FROM t) a JOIN (SELECT %s AS y FROM t) b ON x = y",
		"SELECT COUNT(*) = 1 FROM (SELECT %s FROM t UNION SELECT %s FROM t) u",
	}
	var cases []compattest.Case
	for _, pair := range [][3]string{
		{"ci", "bn", "0"}, {"l1", "ci", "1"}, {"l1", "bn", "0"}, {"m3", "@v", "1"}, {"en", "bn", "0"}, {"en", "'RED'", "1"},
		{"bn", "'RED' COLLATE utf8mb4_0900_ai_ci", "1"}, {"en", "'RED' COLLATE utf8mb4_bin", "0"}, {"l1", "CAST(bn AS CHAR)", "1"},
		{"COALESCE(NULL, 'RED')", "'red'", "1"}, {"IFNULL(TRIM(j->>'$.k'), '')", "'RED'", "0"}, {"TRIM(j->>'$.k')", "ci", "1"},
		{"CASE WHEN id THEN en END", "'RED'", "1"}, {"@v", "'RED'", "1"},
		{"bn", "_utf8mb4'RED' COLLATE utf8mb4_0900_ai_ci", "1"}, {"ci", "_utf8mb4'RED' COLLATE utf8mb4_bin", "0"},
		{"CAST(ci AS CHAR)", "BINARY 'red'", "0"},
	} {
		for _, form := range forms {
			cases = append(cases, asked(fmt.Sprintf(form, pair[0], pair[1]), pair[2]))
		}
	}
	compattest.Run(t, mixedTexts, cases...)
}

func TestAnIllegalMixOfCollationsIsRefused(t *testing.T) {
	compattest.Run(t, mixedTexts,
		asked("SELECT ci = gen FROM t", "error 1267"), asked("DELETE FROM t WHERE ci = @v", "error 1267"),
		asked("UPDATE t SET id = 2 WHERE CAST(bn AS CHAR) LIKE gen", "error 1267"),
		asked("SELECT ci IN (gen, bn) FROM t", "error 1270"),
		asked("SELECT ci FROM t UNION ALL SELECT gen FROM t", "error 1271"),
		asked("SELECT ci COLLATE utf8mb4_bin = gen COLLATE utf8mb4_general_ci FROM t", "error 1267"),
		asked("SELECT ci = l1 COLLATE latin1_bin FROM t", "error 1267"),
		asked("SELECT ci IN (gen, 'red' COLLATE utf8mb4_general_ci) FROM t", "1"),
		asked("SELECT CONCAT(ci, gen) FROM t ORDER BY 1", "RedRED"), asked("SELECT FIELD(ci, gen), LOCATE(ci, gen) FROM t", "1,1"),
	)
}

// MySQL refuses this mix, which would be that of every default connection.
func TestADocumentsTextIsComparedWithOneOfTheDefaultCollation(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	assert.Equal(t, "1,0,0", conn.Ask(`SELECT x = 'a', x = 'A', x = 'a ' FROM (SELECT JSON_UNQUOTE('"a"') AS x) d`))
}

// The pass sees the query of a derived table again, when its subqueries no longer tell their coercibility.
func TestASecondRunChangesNoCollation(t *testing.T) {
	compattest.Run(t, mixedTexts,
		asked("SELECT COUNT(*) FROM (SELECT (SELECT 'RED' FROM t) AS x UNION SELECT ci FROM t) d", "1"),
		afterWrite("UPDATE t SET id = 2 WHERE (SELECT bn FROM (SELECT 'RED' AS bn UNION SELECT bn FROM t LIMIT 1) u) = "+
			"COALESCE(TRIM(j->>'$.k'), ci)", "SELECT id FROM t", "1"),
		asked("SELECT COUNT(*) FROM (SELECT (SELECT 'RED' FROM t) AS x UNION SELECT j->>'$.k' FROM t) d", "2"),
		asked("SELECT (SELECT COUNT(*) FROM (SELECT x UNION SELECT ci FROM t) u) FROM (SELECT 'RED' AS x FROM t) d", "1"),
		asked("SELECT (SELECT COUNT(*) FROM t WHERE CONCAT(x, '') = ci) FROM (SELECT 'RED' AS x FROM t) d", "1"),
		asked("SELECT COUNT(*) FROM (SELECT 1 FROM t WHERE ci IN (SELECT (SELECT 'RED' FROM t) UNION SELECT ci FROM t)) d", "1"))
}

func TestNullIfOfAnEnumIsSortedByName(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (e ENUM('z', 'a', 'm'))", "INSERT INTO t VALUES ('z'), ('a'), ('m')"},
		asked("SELECT e, NULLIF(e, 'm') + 0 FROM t ORDER BY NULLIF(e, 'm')", "m,NULL; a,2; z,1"))
}

func TestASubqueryWithoutATableKeepsTheOrderOfAnEnum(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, en ENUM('z', 'a'))", "INSERT INTO t VALUES (1, 'a'), (2, 'z')"},
		asked("SELECT id FROM t ORDER BY (SELECT en)", "2; 1"), asked("SELECT (SELECT en FROM DUAL) e FROM t ORDER BY e", "z; a"),
		asked("SELECT id FROM t ORDER BY (SELECT (SELECT en))", "2; 1"), asked("SELECT id FROM t ORDER BY (SELECT en WHERE id)", "1; 2"),
		asked("SELECT id FROM t ORDER BY (SELECT en FROM t u WHERE u.id = t.id)", "1; 2"))
}

func TestAFunctionsBytesAreReadAsTheTextBesideThem(t *testing.T) {
	compattest.Run(t, mixedTexts,
		asked("SELECT id FROM t WHERE ci = UNHEX('52C38944')", "1"), asked("SELECT id FROM t WHERE l1 = UNHEX('52C944')", "1"),
		asked("SELECT id FROM t WHERE ci IN (FROM_BASE64('UkVE'), 'x') AND ci LIKE CONCAT(CHAR(114), '%')", "1"),
		asked("SELECT id FROM t WHERE ci IN (SELECT UNHEX(HEX(gen)) FROM t)", "1"),
		asked("SELECT id FROM t WHERE CONCAT(ci, CHAR(32), ci) = 'RED RED'", "1"),
		asked("SELECT COLLATION(CONCAT_WS(CHAR(9), bn, bn)), COLLATION(CONCAT('a', CHAR(9))) FROM t", "utf8mb4_0900_bin,binary"),
		asked("SELECT ci = BINARY 'RED', 'red' = UNHEX('524544'), bn = UNHEX('524544') FROM t", "0,0,0"),
		asked("SELECT IF(id, ci, CHAR(65)) = 'red', COALESCE(NULL, CHAR(65), ci) = 'a', IFNULL(ci, x'41') = 'red', "+
			"CASE WHEN id THEN en ELSE CHAR(65) END = 'red', IF(id, ci, BINARY 'a') = 'red' FROM t", "1,1,1,1,0"),
		asked("SELECT CONCAT(ci, UNHEX('FF')) FROM t", "error 3854"),
		asked("SELECT HEX(CONCAT(BINARY ci, UNHEX('FF'))) FROM t", "526564FF"),
		afterWrite("DELETE FROM t WHERE gen = UNHEX('726564')", "SELECT id FROM t", ""))
}

func TestFindInSetHeedsTrailingSpaces(t *testing.T) {
	compattest.Run(t, mixedTexts, asked("SELECT FIND_IN_SET('red ', CONCAT(gen, ',a')), FIND_IN_SET(gen, 'red ,red') FROM t", "0,2"))
}

func TestWritesGoByTheOneRule(t *testing.T) {
	const read = "SELECT id, bn FROM t"
	compattest.Run(t, mixedTexts,
		afterWrite("UPDATE t SET bn = IF(l1 = @v, 'same', 'other')", read, "1,same"),
		afterWrite("DELETE FROM t WHERE j->>'$.k' = 'red'", read, ""),
		afterWrite("INSERT INTO t (id, bn) VALUES (2, COALESCE(NULL, 'a') = 'A')", read+" WHERE id = 2", "2,1"),
		afterWrite("INSERT INTO t (id, ci) SELECT * FROM (SELECT 1 AS id, 'RED' AS ci) s ON DUPLICATE KEY UPDATE bn = t.ci = s.ci",
			read, "1,1"),
		afterWrite("INSERT INTO t (id, ci) SELECT 1, x AS y FROM (SELECT 'RED' AS x) s ON DUPLICATE KEY UPDATE bn = ci = x", read, "1,1"),
		afterWrite("INSERT INTO t (id, bn) VALUES (1, '') ON DUPLICATE KEY UPDATE bn = IFNULL(ci, '') = 'RED'", read, "1,1"),
	)
}

func TestAComparisonKeepsItsNameAmongResults(t *testing.T) {
	compattest.Run(t, mixedTexts,
		asked("SELECT `strcmp(ci,bn)`, `concat(ci,bn)` FROM (SELECT strcmp(ci,bn), concat(ci,bn) FROM t) d", "-1,Redred"),
		asked("SELECT strcmp(ci,bn), SUM(ci = bn) FROM t GROUP BY strcmp(ci,bn) HAVING SUM(ci = bn) = 0", "-1,0"))
}

func TestALabelledResultKeepsItsAlias(t *testing.T) {
	compattest.Run(t, mixedTexts, afterWrite(
		"CREATE TABLE named AS SELECT (SELECT MIN(bn) FROM t) AS a, @@time_zone AS b, DATABASE() AS c, j->>'$.k' AS d FROM t",
		"SELECT column_name FROM information_schema.columns WHERE table_schema = 'db' AND table_name = 'named' ORDER BY 1",
		"a; b; c; d"))
}

func TestAnIndexServesTheCollationThatWins(t *testing.T) {
	setup := []string{
		lenientConnection,
		"CREATE TABLE t (id INT PRIMARY KEY, ci VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, bn VARCHAR(9), j JSON, KEY (ci), KEY (bn))",
		"CREATE INDEX lowered ON t ((LOWER(ci)))", "CREATE INDEX digest ON t ((MD5(bn)))", "CREATE INDEX member ON t ((j->>'$.k'))",
		"CREATE INDEX lowered_member ON t ((LOWER(j->>'$.k')))",
		`INSERT INTO t VALUES (1, 'Red', 'red', '{"k": "red"}'), (2, 'red', 'RED', '{"k": "red "}'), (3, 'a', 'a', '{"k": "Red"}')`,
		"SET @v = 'red'",
	}
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, setup...)
	searched := [][2]string{
		{"ci = 'RED'", "1; 2"}, {"bn IN ('red', 'A')", "1"}, {"bn LIKE 'r%'", "1"}, {"bn = @v", "1"}, {"bn = CAST('red' AS CHAR)", "1"},
		{"ci = 'RED' COLLATE utf8mb4_0900_ai_ci", "1; 2"}, {"LOWER(ci) = 'RED'", "1; 2"}, {"j->>'$.k' = 'red'", "1; 2"},
		{"j->>'$.k' IN ('Red ', 'x')", "3"}, {"j->>'$.k' = 'Red' OR 'x' = j->>'$.k'", "3"}, {"LOWER(j->>'$.k') = 'red'", "1; 2; 3"},
		{"MD5(bn) = UPPER(MD5('red'))", "1"},
	}
	for _, c := range append(slices.Clone(searched),
		[2]string{"bn = 'red' COLLATE utf8mb4_0900_ai_ci", "1; 2"}, [2]string{"ci IN ('red' COLLATE utf8mb4_bin, 'x')", "2"},
		[2]string{"LOWER(ci) = 'RED' COLLATE utf8mb4_bin", ""}, [2]string{"MD5(bn) LIKE 'BDA9%'", "1"},
		[2]string{"j->>'$.k' = @v", "1; 2; 3"},
	) {
		query := "SELECT id FROM t WHERE " + c[0]
		assert.Equal(t, c[1], conn.Ask(query+" ORDER BY id + 0"), c[0])
		assert.Equal(t, slices.Contains(searched, c), strings.Contains(conn.Ask("EXPLAIN PLAN "+query), "IndexedTableAccess"), c[0])
	}
}

func TestAnIndexOnADocumentsTextServesRangesAndPrefixes(t *testing.T) {
	texts := []string{"", " ", "a", "a ", "a\t", "a \t", "a b", "a!", "ab", "A", "b", "é", "\uff5e", "😀", "a%"}
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, lenientConnection, "CREATE TABLE plain (id INT PRIMARY KEY, j JSON)", "CREATE TABLE t LIKE plain",
		"CREATE INDEX member ON t ((j->>'$.k'))")
	for id, text := range texts {
		conn.Must(t, fmt.Sprintf("INSERT INTO plain VALUES (%d, JSON_OBJECT('k', '%s'))", id, text))
	}
	conn.Must(t, "INSERT INTO t SELECT * FROM plain")
	for _, form := range []string{
		"k > ?", "k >= ?", "k < ?", "k <= ?", "? < k", "k BETWEEN ? AND 'b'", "k BETWEEN 'a' AND ?", "k LIKE CONCAT(?, '%')",
		"k LIKE ?", "k < ? OR k LIKE 'b%'",
	} {
		where := func(text string) string {
			return " WHERE " + strings.NewReplacer("k", "j->>'$.k'", "?", "'"+text+"'").Replace(form)
		}
		assert.Contains(t, conn.Ask("EXPLAIN PLAN SELECT id FROM t"+where("a")), "IndexedTableAccess", form)
		for _, text := range texts {
			rest := where(text) + " ORDER BY id + 0"
			assert.Equal(t, conn.Ask("SELECT id FROM plain"+rest), conn.Ask("SELECT id FROM t"+rest), rest)
		}
	}
}

func TestADefinitionThatAQueryWouldComputeOtherwiseIsRefused(t *testing.T) {
	refused := func(statement, words string) compattest.Case {
		return compattest.Case{Query: statement, Want: "error: " + words, Refused: true}
	}
	compattest.Run(t, append([]string{
		"CREATE TABLE tr (name VARCHAR(9)) COLLATE utf8mb4_turkish_ci",
		"CREATE TABLE other (name VARCHAR(9), capitals VARCHAR(9) AS (UPPER(name)) STORED)",
	}, mixedTexts...),
		refused("CREATE TABLE u (a VARCHAR(9), b VARCHAR(9) AS (UPPER(a))) COLLATE utf8mb4_turkish_ci", "_turkish_ci"),
		refused("ALTER TABLE tr ADD small VARCHAR(9) DEFAULT (LCASE(IFNULL(name, '')))", "_turkish_ci"),
		refused("ALTER TABLE tr ADD CHECK (name = UPPER(name))", "_turkish_ci"),
		refused("CREATE INDEX small ON tr ((LOWER(name)))", "_turkish_ci"),
		refused("ALTER TABLE other MODIFY name VARCHAR(9) COLLATE utf8mb4_turkish_ci", "_turkish_ci"),
		refused("ALTER TABLE other CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_turkish_ci", "_turkish_ci"),
		refused("ALTER TABLE t ADD same INT AS (ci = CAST(gen AS CHAR))", "say which with COLLATE"),
		refused("ALTER TABLE t ADD same INT AS (FIELD('RED', ci))", "say which with COLLATE"),
		refused("ALTER TABLE t ADD same INT AS (CASE ci WHEN 'RED' THEN 1 WHEN bn THEN 2 END)", "say which with COLLATE"),
		refused("ALTER TABLE t ADD CHECK (CONCAT(ci, CHAR(32)) = 'RED ')", "make a text of them"),
		afterWrite("ALTER TABLE t ADD same INT AS (ci = CONVERT(UNHEX('524544') USING utf8mb4) COLLATE utf8mb4_0900_ai_ci "+
			"AND bn <> CHAR(10) AND CONCAT(ci, CHAR(10)) IS NOT NULL)", "SELECT same FROM t", "1"),
		asked("ALTER TABLE t ADD CHECK (ci = gen)", "error 1267"),
		afterWrite("ALTER TABLE t ADD same INT AS (IFNULL(ci, '') IN ('RED', 'x') AND en = 'red' AND j->>'$.k' <> 'x' AND ci <> bn)",
			"SELECT same FROM t", "1"),
		afterWrite("ALTER TABLE t ADD same INT AS (STRCMP(IF(id, ci, 'x'), 'RED') + LOCATE('ED', IFNULL(ci, ''))) STORED",
			"SELECT same FROM t", "2"),
	)
}

// The optimizer evaluates constants, and SET its values, before any node is about to run.
func TestOperandsAreConvertedBeforeAnyIsEvaluated(t *testing.T) {
	compattest.Run(t, oneRoad,
		asked("SELECT kind FROM roads WHERE TIME '10:00:00' AND opens", "street"),
		asked("SELECT kind FROM roads WHERE IF(TIME '00:00:00', 0, 1)", "street"),
		afterWrite("SET @a = NOT (SELECT opens FROM roads), @b = (SELECT opens FROM roads) LIKE '07%', "+
			"@c = (SELECT kind FROM roads) LIKE 's%', @d = NOT CAST('0' AS JSON)", "SELECT @a, @b, @c, @d", "0,1,1,1"),
	)
}

func TestReturningIsDerived(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, oneRoad...)
	assert.Equal(t, "0,1", conn.Ask("INSERT INTO roads (kind, opens) VALUES ('path', '08:00') RETURNING NOT opens, kind LIKE 'p%'"))
}

func TestTheClockHasItsDigitsWhereverItIsRead(t *testing.T) {
	compattest.Run(t, nil,
		asked("SELECT LENGTH(moment) FROM (SELECT NOW(2) AS moment) q", "22"),
		afterWrite("SET @a = NOW(3), @b = CURRENT_TIMESTAMP", "SELECT LENGTH(@a), LENGTH(@b)", "23,19"),
		afterWrite("CREATE TABLE c AS SELECT NOW(3) AS moment",
			"SELECT column_type, is_nullable FROM information_schema.columns WHERE table_name = 'c'", "datetime(3),NO"),
	)
}

func TestARecursionReadsItsOwnColumnsWithTheirTypes(t *testing.T) {
	compattest.Run(t, slices.Concat(pricedRows, []string{
		"CREATE TABLE names (name VARCHAR(9) COLLATE utf8mb4_general_ci)", "INSERT INTO names VALUES ('a')",
		"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci",
	}),
		asked("WITH RECURSIVE r AS (SELECT 1 AS n, price FROM t WHERE id = 1 UNION ALL "+
			"SELECT n + 1, p.price FROM r p JOIN t ON id = n WHERE p.price = 19.99) SELECT MAX(n) FROM r", "3"),
		asked("WITH RECURSIVE r AS (SELECT 1 AS n, 'A' AS v UNION ALL "+
			"SELECT n + 1, v FROM r JOIN names ON v = name WHERE n < 2) SELECT MAX(n) FROM r", "2"),
		asked("WITH RECURSIVE r AS (SELECT 1 AS n, DATE '2024-01-03' AS v "+
			"UNION ALL SELECT n + 1, v FROM r a WHERE n < 2 AND LENGTH(v) = 10 "+
			"UNION ALL SELECT n + 2, v FROM r b WHERE n < 2 AND (SELECT LENGTH(b.v)) = 10) SELECT SUM(n) FROM r", "6"),
	)
}
