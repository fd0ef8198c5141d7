package compat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// shownColumns may use the columns n, s and d of shownTable.
var shownColumns = []string{
	`ENUM('4','2','1') DEFAULT '4'`, `ENUM('4','2','1') NOT NULL DEFAULT '1'`, `ENUM('a','b') DEFAULT 'b'`,
	`ENUM('','it''s') DEFAULT 'it''s'`, `ENUM('x','') DEFAULT ''`, `ENUM('a') DEFAULT NULL`,
	`ENUM('a','b') DEFAULT ('b')`, `ENUM('NULL') DEFAULT 'NULL'`,
	`ENUM('é','ü') CHARACTER SET latin1 DEFAULT 'ü'`, `ENUM('a\nb','c,d','"') DEFAULT 'a\nb'`,
	`SET('a','b','c') DEFAULT 'c,a'`, `SET('4','2','1') DEFAULT '4'`, `SET('a') NOT NULL DEFAULT ''`,
	`SET('it''s','b') DEFAULT 'it''s,b'`,
	`TINYINT(1) DEFAULT TRUE`, `BOOL DEFAULT FALSE`, `INT DEFAULT -5`, `INT DEFAULT '7'`, `INT DEFAULT 1.6`,
	`BIGINT UNSIGNED DEFAULT 18446744073709551615`, `BIGINT DEFAULT -9223372036854775808`, `INT DEFAULT 0x41`,
	`DECIMAL(30,20) DEFAULT 0.00000000000000000001`, `DECIMAL(5,2) DEFAULT -1.5`, `DECIMAL(9) DEFAULT 3e2`,
	`FLOAT DEFAULT 0.1`, `DOUBLE DEFAULT 1e300`, `DOUBLE DEFAULT -1.25e-9`, `BIT(5) DEFAULT b'101'`, `BIT DEFAULT 0`,
	`BIT(64) DEFAULT 18446744073709551615`, `YEAR DEFAULT 2020`, `YEAR DEFAULT '0000'`, `YEAR DEFAULT 0`,
	`CHAR(5) DEFAULT ''`, `VARCHAR(9) DEFAULT 'it''s'`, `VARCHAR(9) DEFAULT 'a\\b'`, `VARCHAR(9) DEFAULT 'a\nb\0"'`,
	`VARCHAR(9) DEFAULT 'NULL'`, `VARCHAR(9) DEFAULT 1.50`, `VARCHAR(9) CHARSET utf8mb4 DEFAULT '😀'`,
	`VARCHAR(9) DEFAULT 0x41`,
	`VARCHAR(9) CHARACTER SET latin1 DEFAULT 'é'`, `VARCHAR(9) COLLATE utf8mb4_general_ci DEFAULT '%_'`,
	`VARCHAR(9) CHARACTER SET ascii`, `VARCHAR(9) COLLATE utf8mb4_0900_bin`, `TEXT DEFAULT ('a''b')`,
	`TINYTEXT CHARACTER SET latin1`, `MEDIUMTEXT`, `BLOB DEFAULT (0xff00)`,
	`BINARY(3) DEFAULT 'a'`, `BINARY(2) DEFAULT 0xff27`, `VARBINARY(9) DEFAULT x'00ff5c'`, `VARBINARY(9) DEFAULT ''`,
	`DATE DEFAULT '2020-02-03'`, `DATE DEFAULT (CURRENT_DATE + INTERVAL 0 DAY) COMMENT 'now'`,
	`DATETIME DEFAULT '2020-02-03 04:05:06'`, `DATETIME(3) DEFAULT '2020-02-03 04:05:06.7'`,
	`TIMESTAMP NULL DEFAULT '2020-02-03 04:05:06'`, `TIME DEFAULT '-01:02:03'`, `TIME(6) DEFAULT '01:02:03.5'`,
	`TIMESTAMP(3) DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3) COMMENT 'now'`,
	`DATETIME NOT NULL DEFAULT NOW() ON UPDATE NOW() COMMENT 'now'`, `DATETIME ON UPDATE CURRENT_TIMESTAMP`,
	`JSON DEFAULT ('{"a": "b\\"c"}')`, `JSON DEFAULT (JSON_ARRAY(1, 'a'))`, `POINT DEFAULT (POINT(1, 2))`,
	`GEOMETRY SRID 4326`, `POINT NOT NULL SRID 0 DEFAULT (POINT(1, 2))`, `GEOMETRYCOLLECTION`,
	`INT COMMENT 'it''s \\ "a"\nb'`, `INT AS (n + 1) STORED NOT NULL`, `INT AS (n) VIRTUAL NOT NULL COMMENT 'c'`,
}

var shownExpressions = []string{
	`n`, `7`, `n + 1`, `-n`, `- -n`, `n - (1 - n)`, `(n + 1) * 2`, `n DIV 2`, `n % 2`, `n / 3`, `n << 1 | 1`,
	`-(n + 1)`, `n > 1`, `(n > 1) + 1`, `NOT n`, `(NOT n) + 1`, `n IS NULL`, `(n IS NULL) + 1`, `n IS NOT TRUE`,
	`n BETWEEN 1 AND 5`, `n NOT IN (1, 2)`, `n <=> 3`, `n > 1 AND (n < 2 OR n = 3)`, `n XOR 1`, `n * 1.50`, `n * 1e2`,
	`CASE WHEN n > 1 THEN 'a' ELSE 'b' END`, `CASE n WHEN 3 THEN 1 END`, `IF(n, 'y', 'n')`, `COALESCE(n, 0)`,
	`IFNULL(n, 0)`, `NULLIF(n, 1)`, `GREATEST(n, 5)`, `ABS(n)`, `ROUND(n / 7, 2)`, `POW(n, 2)`, `MOD(n, 2)`,
	`LOWER(s)`, `CONCAT(s, 'it''s', '\\')`, `CONCAT_WS('-', s, n)`, `LEFT(s, 2)`, `SUBSTRING(s, 2, 1)`, `LENGTH(s)`,
	`CHAR_LENGTH(s)`, `TRIM(s)`, `TRIM(LEADING 'A' FROM s)`, `REPLACE(s, 'b', 'x')`, `LPAD(s, 5, '0')`, `MD5(s)`,
	`LOCATE('b', s)`, `HEX(s)`, `s LIKE 'A%'`, `s NOT LIKE 'A%'`, `s REGEXP '^A'`,
	`s COLLATE utf8mb4_0900_ai_ci = 'abc'`, `CAST(n AS CHAR(5))`, `CAST(n AS DECIMAL(5,2))`, `CAST(n AS UNSIGNED)`,
	`DAY(CAST(d AS DATE))`, `CONVERT(s USING latin1)`, `CAST(s AS BINARY)`, `YEAR(d)`, `DAY(DATE(d))`,
	`d + INTERVAL 1 DAY`, `DATE_SUB(d, INTERVAL n MONTH)`, `EXTRACT(MONTH FROM d)`, `DATE_FORMAT(d, '%Y')`,
	`TIMESTAMPDIFF(DAY, '2020-01-01', d)`, `DATEDIFF(d, '2020-01-01')`, `d > DATE '2020-01-01'`,
	`(s LIKE 'A%') + 1`, `(n BETWEEN 1 AND 5) * 2`, `(n IN (3, 4)) + 1`, `(n IS TRUE) = 2`, `2 = (n IS NULL)`,
	`(s REGEXP 'A') + 1`, `0 = (s LIKE 'x')`, `(n BETWEEN 1 AND 5) = 0`, `(n BETWEEN 4 AND 5) IS NULL`, `-(-n)`,
	`n BETWEEN (1 OR 0) AND (n IS NULL)`, `(n NOT LIKE '3') + 1`, `BINARY s = 'abc'`,
	`JSON_UNQUOTE(JSON_EXTRACT(JSON_OBJECT('a', n), '$.a')) + 0`, "`a b` + 1", "`order` + 1", "LOWER(`order`)",
}

var shownKeys = []string{
	`PRIMARY KEY (s, n)`, `UNIQUE u (n)`, `KEY k1 (s(2), n)`, `KEY k2 (n) COMMENT 'it''s \\'`, "KEY `k``3` (`a b`)",
	`KEY k4 (d, (n + 1))`, `UNIQUE k5 ((LOWER(s)), s(2))`, `KEY k6 ((n + 1), (n * 2))`,
	"CONSTRAINT `c``1` CHECK (n > 0)", `CONSTRAINT c2 CHECK (n < 0) NOT ENFORCED`,
}

var shownOptions = []string{``, `COMMENT 'it''s \\ "a"'`, `CHARSET latin1`, `COLLATE utf8mb4_0900_ai_ci`}

func shownTable(parts []string, options string) string {
	return fmt.Sprintf("CREATE TABLE t (n INT NOT NULL, s VARCHAR(9) CHARSET utf8mb4 NOT NULL, d DATETIME, "+
		"`a b` INT DEFAULT 4, `order` INT DEFAULT 5, %s) %s", strings.Join(parts, ", "), options)
}

// shownParts are definitions of columns, keys and checks, each with a name of its own.
func shownParts() (parts []string) {
	for i, column := range shownColumns {
		parts = append(parts, fmt.Sprintf("c%d %s", i, column))
	}
	for i, e := range shownExpressions {
		for _, use := range []string{
			"d%d VARCHAR(40) DEFAULT (%s)", "v%d VARCHAR(40) AS (%s)", "s%d VARCHAR(40) AS (%s) STORED",
			"CONSTRAINT check%d CHECK ((%s) IS NOT NULL)",
		} {
			parts = append(parts, fmt.Sprintf(use, i, e))
		}
		if e != "n" && e != "7" {
			parts = append(parts, fmt.Sprintf("KEY e%d ((%s))", i, e))
		}
	}
	return append(parts, shownKeys...)
}

// behaviour creates a table, and gives what SHOW CREATE TABLE prints and the row that an insert makes.
func behaviour(t *testing.T, c compattest.Conn, create string) (shown, row string) {
	c.Must(t, "DROP TABLE IF EXISTS t")
	require.Empty(t, c.Ask(create), create)
	require.Empty(t, c.Ask(`INSERT INTO t (n, s, d) VALUES (3, 'Abc', '2020-02-03 04:05:06')`), create)
	names := c.Ask("SELECT CONCAT('`', column_name, '`') FROM information_schema.columns " +
		"WHERE table_schema = 'db' AND table_name = 't' AND column_comment <> 'now' ORDER BY ordinal_position")
	row = c.Ask("SELECT " + strings.ReplaceAll(names, ";", ",") + " FROM t")
	require.NotRegexp(t, "^error", row, create)
	return strings.TrimPrefix(c.Ask("SHOW CREATE TABLE t"), "t,"), row
}

// Every part is in one table, among others and with options that the seed picks.
func TestWhatShowCreateTablePrintsMakesTheSameTable(t *testing.T) {
	ours, judge := compattest.Ours(t).Fresh(t), compattest.MySQL(t)
	random, parts := rand.New(rand.NewPCG(1, 2)), shownParts()
	random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	for some := range slices.Chunk(parts, 8) {
		options := shownOptions[random.IntN(len(shownOptions))]
		create := shownTable(some, options)
		shown, row := behaviour(t, ours, create)
		shownAgain, rowAgain := behaviour(t, ours, shown)
		assert.Equal(t, shown, shownAgain, create)
		assert.Equal(t, row, rowAgain, create)
		if judge != nil {
			theirs := judge.Fresh(t)
			if theirs.Ask(create) == "" {
				_, want := behaviour(t, theirs, create)
				_, got := behaviour(t, theirs, shown)
				assert.Equal(t, want, got, shown)
				assert.Equal(t, want, row, create)
			}
			theirs.Close()
		}
	}
}

func TestATableWithAVirtualColumnShowsItsComment(t *testing.T) {
	ours := compattest.Ours(t).Fresh(t)
	for name, part := range map[string]string{"computed": "b INT AS (a + 1)", "indexed": "KEY ((a + 1))"} {
		assert.Empty(t, ours.Ask("CREATE TABLE "+name+" (id INT PRIMARY KEY AUTO_INCREMENT, a INT, "+part+") AUTO_INCREMENT 7 COMMENT 'kept'"))
		assert.Regexp(t, "AUTO_INCREMENT=7 .* COMMENT='kept'", ours.Ask("SHOW CREATE TABLE "+name))
	}
}
