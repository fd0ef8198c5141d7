package compat_test

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

var speltTables = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, n INT, s VARCHAR(20), j JSON, KEY kn (n))",
	`INSERT INTO t VALUES (1, 1, 'a', '[1, "x"]'), (2, 5, 'USE KEY (kn)', '{"n": 0}'), (3, 3, 'c', NULL)`,
	"CREATE TABLE bare (id INT NOT NULL)",
	"CREATE VIEW v AS SELECT id FROM t",
}

func afterAll(query, want string, setup ...string) compattest.Case {
	return compattest.Case{Setup: setup, Query: query, Want: want}
}

func optionsOf(table string) string {
	return "SELECT table_collation, table_comment FROM information_schema.tables " +
		"WHERE table_schema = 'db' AND table_name = '" + table + "'"
}

const typesOfC = "SELECT column_type FROM information_schema.columns " +
	"WHERE table_schema = 'db' AND table_name = 'c' ORDER BY ordinal_position"

func TestTableOptionsInEverySpelling(t *testing.T) {
	compattest.Run(
		t,
		speltTables,
		afterAll(optionsOf("t"), "latin1_swedish_ci,", "ALTER TABLE t DEFAULT CHARSET=latin1"),
		afterAll(optionsOf("t"), "latin1_bin,charset engine", "ALTER TABLE t ENGINE='InnoDB' DEFAULT CHARSET latin1 "+
			"DEFAULT COLLATE=latin1_bin COMMENT 'charset engine' ROW_FORMAT=DYNAMIC, ADD engine INT"),
		afterAll(optionsOf("t"), "latin1_swedish_ci,", "ALTER TABLE t /*!40101 CHARSET=latin1*/ /* , */ ENGINE=InnoDB"),
		afterAll(optionsOf("t"), "latin1_bin,", "ALTER TABLE t COLLATE latin1_bin, CHARACTER SET latin1"),
		asked("ALTER TABLE t CHARSET latin1, COLLATE utf8mb4_bin", "error"),
		afterAll(optionsOf("c"), "latin1_swedish_ci,copy",
			"CREATE TABLE c ENGINE=InnoDB CHARSET=latin1 COMMENT='copy' AS SELECT id FROM t"),
		afterAll(
			"SELECT * FROM c",
			"1",
			"CREATE TABLE c ENGINE='InnoDB' (SELECT engine = 'x' a FROM (SELECT 'x' engine) q)",
		),
	)
}

func TestKeysAndTypesInEverySpelling(t *testing.T) {
	const keysOfT = "SELECT index_name FROM information_schema.statistics " +
		"WHERE table_schema = 'db' AND table_name = 't' AND column_name <> 'id'"
	compattest.Run(
		t,
		speltTables,
		afterAll(keysOfT, "algorithm", "CREATE UNIQUE INDEX algorithm ON t (s) /*!50100 ALGORITHM=INPLACE */ LOCK NONE",
			"DROP INDEX kn ON t LOCK=DEFAULT ALGORITHM COPY"),
		afterAll("INSERT INTO bare VALUES (1), (1)", "error: 1062",
			"ALTER TABLE bare ADD CONSTRAINT PRIMARY KEY USING BTREE (id)"),
		afterAll(
			typesOfC,
			"tinyblob; blob; mediumblob; longblob; year; int",
			"CREATE TABLE c (a BLOB(255), b BLOB(256), "+
				"c BLOB(65536), d BLOB(16777216), year YEAR(4), e INT DEFAULT +1, KEY k USING BTREE (e))",
		),
		afterAll(typesOfC, "tinytext; text; mediumtext; tinytext",
			"CREATE TABLE c (a TEXT(63), b TEXT(64), c TEXT(20000), d TEXT(255) CHARSET latin1)"),
		afterAll(
			typesOfC,
			"text; mediumtext; longtext",
			"CREATE TABLE c (a TEXT(255), b TEXT(65535), c TEXT(16777215))",
		),
		afterAll("SELECT LENGTH(s) FROM t WHERE id = 1", "1000", "ALTER TABLE t MODIFY s TEXT(100) CHARSET utf8mb4",
			"UPDATE t SET s = REPEAT('a', 1000)"),
		afterAll(typesOfC, "int; int; json", "CREATE TABLE c (LIKE t)", "ALTER TABLE c DROP COLUMN s CASCADE"),
	)
}

func TestAColumnsReferenceHasActions(t *testing.T) {
	compattest.Run(t, speltTables,
		afterAll("SELECT * FROM c", "3,NULL",
			"CREATE TABLE c (`p``q` INT REFERENCES t (id) ON UPDATE NO ACTION ON DELETE CASCADE, "+
				"r INT DEFAULT 1 REFERENCES db.t (id) ON DELETE SET NULL)",
			"INSERT INTO c VALUES (1, 3), (3, 2)", "DELETE FROM t WHERE id < 3"),
		afterAll("SELECT * FROM bare", "3,8,NULL,0",
			"ALTER TABLE bare ADD COLUMN p INT REFERENCES t (id) ON DELETE CASCADE FIRST, "+
				"ADD (q INT REFERENCES t (id) ON DELETE SET NULL, r INT)",
			"INSERT INTO bare VALUES (1, 7, 2, 0), (3, 8, 2, 0)", "DELETE FROM t WHERE id < 3"),
	)
}

func TestAParentIsInTheDatabaseOfItsChild(t *testing.T) {
	setup := append([]string{
		"DROP DATABASE IF EXISTS children", "CREATE DATABASE children",
		"CREATE TABLE children.t (id INT PRIMARY KEY)", "INSERT INTO children.t VALUES (9)",
	}, speltTables...)
	compattest.Run(t, setup,
		afterAll("INSERT INTO children.c VALUES (1)", "error: 1452",
			"CREATE TABLE children.c (p INT, FOREIGN KEY (p) REFERENCES t (id))", "INSERT INTO children.c VALUES (9)"),
		afterAll("INSERT INTO children.c VALUES (9, 1)", "error: 1452",
			"CREATE TABLE children.c (p INT)", "INSERT INTO children.c VALUES (9)",
			"ALTER TABLE children.c ADD FOREIGN KEY (p) REFERENCES t (id), ADD q INT REFERENCES t (id)"),
	)
}

func TestSynonymsThatTheParserLacks(t *testing.T) {
	compattest.Run(t, speltTables,
		afterAll(optionsOf("c"), "latin1_swedish_ci,", "ALTER SCHEMA db CHARSET latin1", "CREATE TABLE c (a INT)"),
		afterAll("SHOW TABLES", "u", "DROP VIEW v CASCADE", "DROP TABLES bare", "RENAME TABLES t TO u"),
		asked("SHOW SCHEMAS LIKE 'db'", "db"),
		asked("SHOW LOCAL VARIABLES LIKE 'autocommit'", "autocommit,ON"),
		asked("SELECT HIGH_PRIORITY DISTINCTROW SQL_BIG_RESULT id > 0 FROM t NATURAL INNER JOIN v", "1"),
		asked("SELECT CAST(-1 AS SIGNED INT), TRIM(LEADING FROM ' a '), 'trim(both from'", "-1,a ,trim(both from"),
		asked("SELECT id FROM t /*!40000 IGNORE KEY (kn) */WHERE s = 'USE KEY (kn)'", "2"),
		asked("SELECT MAX(id) FROM t USE INDEX () IGNORE INDEX FOR ORDER BY (PRIMARY, kn)", "3"),
		afterAll("SELECT LAST_INSERT_ID()", "5", "DO SLEEP(0), LAST_INSERT_ID((SELECT MAX(n) FROM t))"),
		asked("DO 1", ""),
		asked("DO nope", "error: 1054"),
	)
}

func TestAlterViewNeedsAView(t *testing.T) {
	compattest.Run(t, speltTables,
		afterAll("SELECT MAX(n) FROM v", "5", "ALTER VIEW v AS SELECT * FROM t"),
		afterAll("SELECT a FROM v", "alter", "/* c */ ALTER SQL SECURITY INVOKER VIEW db.v (a) AS SELECT 'alter'"),
		asked("ALTER VIEW t AS SELECT 1", "error"),
	)
	compattest.Run(t, speltTables, asked("ALTER VIEW nope AS SELECT 1", "error: 1146"))
}

func TestMemberOf(t *testing.T) {
	compattest.Corrects(
		t,
		speltTables,
		asked("SELECT n + 1 - 1 MEMBER OF (j), 'x' member of(j), '1' MEMBER OF (j), NOT 1.0 MEMBER OF (j), "+
			"j MEMBER OF (j) FROM t ORDER BY id", "1,1,0,0,0; 0,0,0,1,1; NULL,NULL,NULL,NULL,NULL"),
		asked(
			"SELECT NULL MEMBER OF ('[null]'), 'X' MEMBER OF ('[\"x\"]'), '1 MEMBER OF (j)'",
			"NULL,0,1 MEMBER OF (j)",
		),
		afterAll(
			"SELECT `1 MEMBER OF (j)` FROM w",
			"1",
			"CREATE VIEW w AS SELECT 1 MEMBER OF (j) FROM t WHERE 'x' MEMBER OF (j)",
		),
		compattest.Case{Query: "SELECT id FROM t WHERE ? MEMBER OF (j) AND id > ?", Args: []any{1, 0}, Want: "1"},
	)
}

func TestAnUpsertMayReadItsOwnTable(t *testing.T) {
	const numbers = "SELECT id, n FROM t ORDER BY id"
	compattest.Run(
		t,
		speltTables,
		afterAll(numbers, "1,1; 2,1; 3,5; 4,3",
			"INSERT INTO t (id, n) SELECT t.id + 1, n FROM t ON DUPLICATE KEY UPDATE n = VALUES(n)"),
		afterAll(
			numbers,
			"1,2; 2,6; 3,4",
			"INSERT INTO t SELECT * FROM t ON DUPLICATE KEY UPDATE t.n = VALUES(t.n) + 1",
		),
		afterAll(
			numbers,
			"1,1; 2,1; 3,3; 9,9",
			"INSERT INTO t (id, n) SELECT 2, n FROM t WHERE id = 1 UNION SELECT 9, 9 ON DUPLICATE KEY UPDATE n = VALUES(n)",
		),
		asked("INSERT INTO t (id, n) SELECT id, n FROM t ON DUPLICATE KEY UPDATE n = t.n + VALUES(n)", "error: 1052"),
	)
}

func TestADocumentOrATimeIsACondition(t *testing.T) {
	compattest.Corrects(
		t,
		speltTables,
		asked("SELECT id FROM t WHERE j ORDER BY id", "1; 2"),
		asked("SELECT id FROM t WHERE j->'$.n'", ""),
		asked("SELECT t.id, v.id FROM t LEFT JOIN v ON j->'$[1]' AND v.id = 3 ORDER BY 1", "1,3; 2,NULL; 3,NULL"),
		afterAll("SELECT id FROM t", "3", "DELETE FROM t WHERE j"),
		asked(`SELECT IF(j, 1, 0), CASE WHEN j THEN 1 ELSE 0 END FROM JSON_TABLE('[0, 0.4, true, false, "a"]', '$[*]' `+
			"COLUMNS (j JSON PATH '$')) x", "0,0; 1,1; 1,1; 0,0; 0,0"),
		asked(
			"SELECT id, CASE WHEN SEC_TO_TIME(id) THEN 1 END FROM t WHERE SEC_TO_TIME(id - 1) ORDER BY id",
			"2,1; 3,1",
		),
	)
}

func TestAMissingColumnIsNoSystemVariable(t *testing.T) {
	var cases []compattest.Case
	for _, query := range []string{
		"SELECT version FROM t", "DELETE FROM t WHERE timestamp > 0", "UPDATE t SET n = port",
		"INSERT INTO bare SELECT port FROM t", "SELECT (SELECT MAX(x) FROM (SELECT port x FROM t) q)",
		"SET @port = (SELECT port FROM t LIMIT 1)",
	} {
		cases = append(cases, asked(query, "error: 1054"))
	}
	compattest.Corrects(t, speltTables, cases...)
	compattest.Run(
		t,
		speltTables,
		asked("SELECT autocommit FROM (SELECT @@autocommit AS autocommit) q", "1"),
		afterAll(
			"SELECT @@time_zone",
			"+01:00",
			"SET time_zone = (SELECT time_zone FROM (SELECT '+01:00' time_zone) q)",
		),
		asked("SELECT @@port, port FROM t", "error: 1054"),
		asked("DELETE FROM t WHERE timestamp < @@timestamp + 1", "error: 1054"),
		asked("SET time_zone = (SELECT time_zone FROM t LIMIT 1)", "error: 1054"),
		asked("SELECT @@autocommit, autocommit FROM (SELECT 7 AS autocommit) q", "1,7"),
		asked("SELECT q.`@@autocommit` FROM (SELECT @@autocommit) q", "1"),
		compattest.Case{ // which MySQL refuses, but Dolt does not
			Setup: []string{"CREATE VIEW w AS SELECT @@autocommit AS autocommit"},
			Query: "SELECT autocommit FROM w", Want: "1", Refused: true,
		},
	)
}

func TestAViewThatLostAColumnReadsNoSystemVariable(t *testing.T) {
	const drop = "ALTER TABLE docs DROP COLUMN version"
	compattest.Run(t, []string{
		"CREATE TABLE docs (id INT PRIMARY KEY, version INT)", "INSERT INTO docs VALUES (1, 7)",
		"CREATE VIEW w AS SELECT id, version AS n FROM docs",
	},
		afterAll("SELECT n FROM w", "error", drop),
		afterAll("SELECT @@version, n FROM w", "error", drop),
		afterAll("SELECT (SELECT n FROM w)", "error", drop),
		afterAll("INSERT INTO docs SELECT id + 1 FROM w WHERE n > 0", "error", drop),
		asked("SELECT @@version = VERSION(), n FROM w", "1,7"),
		asked("SELECT * FROM (SELECT @@version = VERSION(), n FROM w) q", "1,7"),
		asked("WITH q AS (SELECT @@version = VERSION(), n FROM w) SELECT * FROM q", "1,7"),
		asked("SELECT @@version = VERSION() FROM w UNION SELECT n FROM w ORDER BY 1", "1; 7"),
	)
}

func TestNamesNeedNoQuotes(t *testing.T) {
	compattest.Run(
		t,
		speltTables,
		asked(
			"SELECT event.*, comment.n FROM v event JOIN t AS comment ON comment.id = event.id WHERE event.id = 2",
			"2,5",
		),
		afterAll(
			"SELECT next, off FROM format file WHERE 'a' LIKE 'a' ESCAPE '!'",
			"1,2",
			"CREATE TABLE format (next INT, off INT COMMENT 'file', KEY account (off)) COMMENT 'x'",
			"INSERT INTO format VALUES (1, 2)",
			"ALTER TABLE format ADD password INT FIRST, ADD INDEX password (password)",
		),
		afterAll(`SELECT 表.año, a$b, 5--3, 'é x', 'é_' LIKE 'é\_', 'éa' LIKE 'é\_' FROM 表 /* é */ WHERE NOT año > 1`,
			"1,2,8,é x,1,0", "CREATE TABLE 表 (año INT, a$b INT)", "INSERT INTO 表 VALUES (1, 2)"),
		asked("SELECT 1 é, 5--'3\né' > 0, LENGTH(--'é') > 0, 2 ü", "1,1,1,2"),
		afterAll("SELECT `名前` FROM w", "1", "CREATE VIEW w AS SELECT account.id AS 名前 FROM t account WHERE id = 1"),
		asked(
			"SELECT EXISTS (SELECT 1) = TRUE, !EXISTS (SELECT 1), 1 + EXISTS ((SELECT 1)), NOT EXISTS (SELECT 1) = 2",
			"1,0,2,1",
		),
	)
}

func TestTheEngineStillLacksTheseSpellings(t *testing.T) {
	for _, statement := range []string{
		"ALTER TABLE t CHARSET latin1", "CREATE TABLE c (p INT REFERENCES t (id) ON DELETE CASCADE)", "DROP TABLES bare",
		"DELETE FROM bare WHERE id IN (SELECT id FROM t USE KEY (kn))", "DO 1", "ALTER VIEW v AS SELECT 1",
		"ALTER TABLE t RENAME COLUMN n TO N", "SELECT id FROM t account WHERE 0", "SELECT id é FROM t WHERE 0",
		"SELECT id FROM t WHERE EXISTS (SELECT 1) = 0",
	} {
		compattest.StillNeeded(t, speltTables, asked(statement, ""))
	}
}

var lackedSyntax = map[string]string{
	"SELECT @r := @r + 1 FROM t":                                              "ROW_NUMBER",
	"SELECT n FROM t GROUP BY n WITH ROLLUP":                                  "ROLLUP",
	"SELECT s SOUNDS LIKE 'a' FROM t":                                         "SOUNDEX",
	"SELECT 1 IS NOT UNKNOWN":                                                 "IS NOT NULL",
	"SELECT ROW(1, 2) = (1, 2)":                                               "parentheses alone",
	"SELECT n IS NULL = 0 FROM t":                                             "only in parentheses",
	"SELECT {d '2024-01-31'}":                                                 "ODBC",
	"SELECT SQL_BUFFER_RESULT id FROM t":                                      "SQL_BUFFER_RESULT",
	"SELECT JSON_VALUE(j, CONCAT('$') RETURNING CHAR) FROM t":                 "RETURNING",
	"SELECT id FROM t LIMIT 1 INTO @a FOR UPDATE":                             "INTO last",
	"OPTIMIZE TABLE t":                                                        "OPTIMIZE",
	"ALTER TABLE t CHARSET latin1, ORDER BY n":                                "ORDER BY",
	"ALTER TABLE t ADD CHECK (1 MEMBER OF (j))":                               "JSON_CONTAINS",
	"CREATE TABLE c (p INT REFERENCES t)":                                     "name the columns",
	"CREATE TABLE c (p INT REFERENCES t (id) MATCH SIMPLE ON DELETE CASCADE)": "MATCH",
}

func TestSyntaxThatIsLackedIsNamed(t *testing.T) {
	for query, words := range lackedSyntax {
		compattest.Run(t, speltTables, compattest.Case{Query: query, Want: "error: 1235", Refused: true},
			compattest.Case{Query: query, Want: "error: " + words, Refused: true})
	}
}

func TestAVariableIsNotAssignedInAQuery(t *testing.T) {
	compattest.Run(t, speltTables, compattest.Case{
		Query: "SELECT @r := @r + 1 FROM t, (SELECT @r := 0) first", Want: "error: 1235", Refused: true,
	})
}

func TestAVariableMayBeAKeyOfTheOrderOrTheGroups(t *testing.T) {
	const from = " FROM (SELECT 7 AS autocommit UNION SELECT 8) q "
	compattest.Run(t, nil,
		asked("SELECT @@autocommit, autocommit"+from+"ORDER BY @@autocommit, 2", "1,7; 1,8"),
		asked("SELECT autocommit"+from+"ORDER BY @@session.autocommit, @unset, autocommit DESC", "8; 7"),
		asked("SELECT DISTINCT @@autocommit, autocommit"+from+"ORDER BY (@@autocommit), 2", "1,7; 1,8"),
		asked("SELECT DISTINCT autocommit"+from+"ORDER BY @@version, 1", "7; 8"),
		asked("SELECT @@autocommit, MAX(autocommit)"+from+"GROUP BY @@autocommit", "1,8"),
		asked("SELECT @unset, COUNT(*)"+from+"GROUP BY @unset", "NULL,2"),
		asked("SELECT COUNT(*)"+from+"WHERE FALSE GROUP BY @@autocommit", ""),
		asked("SELECT (SELECT autocommit"+from+"ORDER BY @@autocommit, 1 LIMIT 1)", "7"),
		asked("SELECT 1"+from+"ORDER BY @@no_such_variable", "error: 1193"))
}

func TestAMistakeStaysASyntaxError(t *testing.T) {
	for _, query := range []string{
		"SET @a := 1 +", "SELECT n := 1 FROM t", "SELECT * FROM t = 1", "SELECT 'with rollup' FROM", "DO", "DO 1,",
		"SELECT id FROM t FORCE KEY ()", "ALTER TABLE t CHARSET", "SELECT 1 MEMBER OF", "SELECT {",
	} {
		compattest.Run(t, speltTables, asked(query, "error: 1064"))
	}
}

func TestAStatementWithAGapIsRestatedWithoutAPanic(t *testing.T) {
	compattest.Ours(t)
	parser := syntax.NewParser(sql.NewMysqlParser())
	statements := []string{
		"CREATE TABLE IF NOT EXISTS d . c ( a BLOB ( 1 ) REFERENCES d . t ( id ) ON DELETE SET NULL ) , ENGINE = 'x' AS ( SELECT 1 )",
		"CREATE TABLE c ( LIKE t ) DEFAULT CHARSET = x , COMMENT 'y'",
		"ALTER TABLE d . t ADD COLUMN p YEAR ( 4 ) REFERENCES t ( id ) , DROP x CASCADE , CHARACTER SET x DEFAULT COLLATE y",
		"ALTER DEFINER = CURRENT_USER VIEW v AS SELECT 1 MEMBER OF ( j ) FROM t USE KEY FOR JOIN ( a , b )",
		"DO TRIM ( BOTH FROM s ) , JSON_VALUE ( j RETURNING CHAR ) = 1 = { d '' }",
		"SELECT é , NOT $ , ! EXISTS ( SELECT next ) FROM t file /*! é */ ' é",
	}
	for _, statement := range statements {
		words := strings.Fields(statement)
		for start := range words {
			for end := start; end <= len(words); end++ {
				text := strings.Join(words[:start], " ") + " " + strings.Join(words[end:], " ")
				assert.NotPanics(t, func() { _, _ = parser.ParseSimple(text) }, text)
			}
		}
	}
}
