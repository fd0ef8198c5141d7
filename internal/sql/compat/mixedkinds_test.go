package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var textsAndMoments = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(20), d DATE DEFAULT '2024-01-02', dt DATETIME DEFAULT '2024-01-02', " +
		"tm TIME DEFAULT '01:02:03', KEY (s), KEY (tm))",
	"INSERT INTO t (id, s) VALUES (1, 'x'), (2, 'y'), (3, '2024-01-02'), (4, '2024-1-2'), (5, '2024-1-3'), " +
		"(6, '2024-01-02 10:00'), (7, '1:2:3'), (8, '01:02:03')",
}

// holdsFor checks a condition as a filter and as a result, which are planned apart.
func holdsFor(conditions map[string]string) (cases []compattest.Case) {
	for condition, ids := range conditions {
		cases = append(cases, idsWhere(condition, ids),
			asked("SELECT id FROM (SELECT id, "+condition+" AS holds FROM t LIMIT 99) q WHERE holds ORDER BY id", ids))
	}
	return cases
}

func refusedDefinition(statement, words string) compattest.Case {
	return compattest.Case{Query: statement, Want: "error: " + words, Refused: true}
}

func TestADateInAListMakesDatesOfAllItsTexts(t *testing.T) {
	compattest.Run(t, textsAndMoments, holdsFor(map[string]string{
		"s IN (d, 'x')":                              "1; 2; 3; 4",
		"s NOT IN ('2024-01-03', d)":                 "1; 2; 6; 7; 8",
		"s IN (d, dt)":                               "3; 4",
		"s IN (DATE '2024-01-02', '2024-01-03')":     "3; 4; 5",
		"'2024-01-03' IN (d, s)":                     "5",
		"d IN (s, 'x')":                              "3; 4",
		"s BETWEEN d AND '2024-01-05'":               "3; 4; 5; 6",
		"s BETWEEN '2024-01-01' AND d":               "3; 4",
		"EXISTS (SELECT 1 WHERE s IN (d, '24-1-3'))": "3; 4; 5",
	})...)
}

func TestATextIsOtherwiseSoughtAmongTheTextsOfMoments(t *testing.T) {
	compattest.Run(t, textsAndMoments, holdsFor(map[string]string{
		"s IN (d, 7)":                              "3",
		"s IN (tm, 'x')":                           "1; 8",
		"s NOT IN (tm)":                            "1; 2; 3; 4; 5; 6; 7",
		"(s, 1) IN ((d, 1), ('x', 1))":             "1; 3",
		"CASE s WHEN d THEN 1 WHEN 'x' THEN 1 END": "1; 3",
	})...)
}

func TestATimeDiffersFromATextThatIsNoTime(t *testing.T) {
	compattest.Run(t, textsAndMoments, holdsFor(map[string]string{
		"id < 3 AND tm <> ''":                      "1; 2",
		"id < 3 AND 'x' > tm AND tm > ''":          "1; 2",
		"id < 3 AND tm BETWEEN 'x' AND '02:00'":    "1; 2",
		"id < 3 AND tm IN ('', '1:2:3')":           "1; 2",
		"id IN (1, 2, 7, 8) AND tm NOT IN (s, '')": "1; 2",
	})...)
}

func TestBytesYieldToAStrongerTextInAUnion(t *testing.T) {
	compattest.Run(t, mixedTexts,
		asked("SELECT ci FROM t UNION SELECT CHAR(82, 69, 68) UNION SELECT x'726564'", "Red"),
		asked("SELECT l1 FROM t INTERSECT SELECT UNHEX('52C944')", "rEd"),
		asked("SELECT UNHEX(HEX(gen)) FROM t EXCEPT SELECT en FROM t", ""),
		asked("SELECT LEFT(ci, 1) FROM t UNION SELECT b'1110010'", "R"),
		asked("SELECT x FROM (SELECT CHAR(65) AS x UNION ALL SELECT ci FROM t) q WHERE x = 'a'", "A"),
		asked("SELECT COUNT(DISTINCT x) FROM (VALUES ROW('a' COLLATE utf8mb4_general_ci), ROW(CHAR(65))) v (x)", "1"),
		asked("SELECT ci FROM t UNION SELECT UNHEX('FF')", "error 3854"),
		asked("SELECT ci FROM t UNION SELECT BINARY 'RED'", "Red; RED"),
		asked("SELECT 'a' UNION SELECT CHAR(65)", "a; A"),
		asked("SELECT ci COLLATE utf8mb4_general_ci = BINARY 'RED' FROM t", "1"))
}

func TestANewDefinitionIgnoresADocumentsTrailingSpaces(t *testing.T) {
	cases := []compattest.Case{
		afterWrite("ALTER TABLE t ADD CHECK (j->>'$.k' IN ('red', 'blue'))", "SELECT id FROM t", "1"),
		failingWrite(`INSERT INTO u VALUES ('{"k": " "}')`, "3819", "CREATE TABLE u (j JSON, CHECK (j->>'$.k' <> ''))"),
	}
	for _, charset := range []string{"latin1", "utf8mb3"} {
		const create = "CREATE TABLE u (j JSON, a INT AS (j->>'$.k' = 'a'), b TEXT AS (NULLIF(j->>'$.k', 'a')) STORED, " +
			"CHECK (COALESCE(j->>'$.k', '') <> '' AND CONCAT('a', j->>'$.k') <> 'a' OR JSON_TYPE(j) = 'OBJECT'))"
		const insert, update, alter = `INSERT INTO u (j) VALUES ('{"k": "b"}')`, `UPDATE u SET j = '{"k": "a "}'`, "ALTER TABLE u ADD c INT"
		cases = append(cases, afterWrites("SELECT a, b FROM u", "1,NULL", create, "SET NAMES "+charset, insert, update, alter),
			afterWrites("SELECT a, b FROM u", "1,NULL", "SET NAMES "+charset, create, insert, update, "SHOW CREATE TABLE u"))
	}
	for _, formula := range []string{
		"j->>'$.k' = 'red'", "'red' >= j->>'$.k'", "LOWER(j->>'$.k') BETWEEN 'a' AND 'red'", "NULLIF(j->>'$.k', 'red') IS NULL",
		"CASE j->>'$.k' WHEN 'blue' THEN 0 WHEN 'red' THEN 1 END", "FIELD(j->>'$.k', 'red')", "j->>'$.k' NOT LIKE 'red'",
	} {
		cases = append(cases, afterWrites("SELECT holds FROM t", "1; 1",
			"ALTER TABLE t ADD holds INT AS ("+formula+") STORED", "INSERT INTO t (id, j) SELECT 2, j FROM t"))
	}
	compattest.Run(t, mixedTexts, cases...)
}

func TestADefinitionThatAQueryWouldConvertOtherwiseIsRefused(t *testing.T) {
	compattest.Run(t, mixedTexts,
		refusedDefinition("ALTER TABLE t ADD same INT AS (ci = UNHEX('524544'))", "make a text of them"),
		refusedDefinition("CREATE TABLE u (s VARCHAR(9), CHECK (s <> CHAR(65))) COLLATE utf8mb4_bin", "make a text of them"),
		refusedDefinition("ALTER TABLE t ADD same INT AS ((j->>'$.k', 1) = ('red', 1))", "say which with COLLATE"),
		refusedDefinition("ALTER TABLE t ADD same INT AS (NULLIF(j->>'$.k', '') = ci)", "say which with COLLATE"),
		refusedDefinition("CREATE TABLE u (s VARCHAR(20), d DATE, CHECK (s IN (d, '2024-01-01')))", "CAST them"),
		afterWrite("ALTER TABLE t ADD same INT AS (BINARY ci = UNHEX('524544') OR ci = BINARY 'RED')", "SELECT same FROM t", "0"),
		afterWrite("CREATE TABLE u (a DATE, b DATE, CHECK (a BETWEEN '2000-01-01' AND b), CHECK ('2024-01-01' BETWEEN a AND b))",
			"SELECT COUNT(*) FROM u", "0"))
}

// MySQL 9.6 is no judge of these, since it gives both answers. See journal/bugs/texts-beside-other-kinds-differ.md.
func TestWhereMySQLContradictsItselfThereIsOneAnswer(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, mixedTexts...)
	for query, want := range map[string]string{
		"SELECT 'a' INTERSECT SELECT NULL":           "",
		"SELECT NULL INTERSECT SELECT 'a'":           "",
		"SELECT 'a' EXCEPT SELECT NULL":              "a",
		"SELECT FIND_IN_SET(@v, l1), @v = l1 FROM t": "1,1",
	} {
		assert.Equal(t, want, conn.Ask(query), query)
	}
}

func TestAUniqueIndexOnAShortTextIgnoresTrailingSpaces(t *testing.T) {
	var cases []compattest.Case
	for _, key := range []string{
		"CAST(j->>'$.k' AS CHAR(5)) COLLATE utf8mb4_bin", "LEFT(j->>'$.k', 5)", "LOWER(SUBSTRING(j->>'$.k', 1, 5))",
	} {
		create := "CREATE UNIQUE INDEX member ON t ((" + key + "))"
		cases = append(cases, failingWrite(`INSERT INTO t (id, j) VALUES (2, '{"k": "red"}')`, "1062", create),
			afterWrites("SELECT id FROM t WHERE "+key+" = 'abcde'", "2", create, `INSERT INTO t (id, j) VALUES (2, '{"k": "abcde"}')`),
			failingWrite(`INSERT INTO u VALUES ('{"k": "a"}'), ('{"k": "a "}')`, "1062", "CREATE TABLE u (j JSON, UNIQUE (("+key+")))"))
	}
	for _, key := range []string{"COALESCE(gen, '')", "CONCAT_WS('-', 1, gen)", "REPLACE(gen, 'R', 'RRR')", "TRIM('x' FROM gen)"} {
		create := "CREATE UNIQUE INDEX piece ON t ((" + key + "))"
		cases = append(cases, failingWrite("INSERT INTO t (id, gen) VALUES (2, 'RED ')", "1062", create),
			afterWrites("SELECT COUNT(*) FROM t", "2", create, "INSERT INTO t (id, gen) VALUES (2, 'RRR')"))
	}
	compattest.Run(t, mixedTexts, cases...)
}
