package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestLatin1ColumnsCountCharacters(t *testing.T) {
	const all = "SELECT s FROM t ORDER BY id"
	after := func(statement, query, want string) compattest.Case {
		return compattest.Case{Setup: []string{statement}, Query: query, Want: want}
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(4), c CHAR(4), x TINYTEXT, KEY (s)) CHARSET latin1",
		"INSERT INTO t VALUES (1, 'éèàç', 'éèàç', REPEAT('é', 255)), (2, 'ÉÈÀÇ', 'ÉÈÀÇ', ''), (3, 'ab', 'ab', '')",
	}, []compattest.Case{
		{Query: "SELECT s, c, CHAR_LENGTH(x) FROM t WHERE id = 1", Want: "éèàç,éèàç,255"},
		{Query: "INSERT INTO t (id, s) VALUES (4, 'éèàçé')", Want: "error: 1406"},
		{Query: "UPDATE t SET c = 'éèàçé'", Want: "error: 1406"},
		{Query: "UPDATE t SET x = REPEAT('é', 256)", Want: "error: 1406"},
		{Query: "SELECT id FROM t WHERE s = 'éèàç' ORDER BY id", Want: "1; 2"},
		{Query: "SELECT id FROM t WHERE s = ? ORDER BY id", Args: []any{"éèàç"}, Want: "1; 2"},
		{Query: "SELECT id FROM t WHERE c IN ('éèàç', 'x') ORDER BY id", Want: "1; 2"},
		{Query: "SELECT id FROM t WHERE s IN ('éèàç', 'x') ORDER BY id", Want: "1; 2"},
		{Query: "SELECT id FROM t WHERE s IN (0, 7) ORDER BY id", Want: "1; 2; 3"},
		{Query: "SELECT id FROM t WHERE s LIKE 'éèà%' ORDER BY id", Want: "1; 2"},
		{Query: "SELECT id FROM t WHERE s > 'b' ORDER BY s, id", Want: "1; 2"},
		{Query: "SELECT COUNT(*) FROM t GROUP BY c ORDER BY 1", Want: "1; 2"},
		{Query: "SELECT COUNT(*) FROM t GROUP BY s, c ORDER BY 1", Want: "1; 2"},
		{Query: "SELECT COUNT(*) FROM t GROUP BY UPPER(c) ORDER BY 1", Want: "1; 2"},
		{Query: "SELECT COUNT(*) FROM t GROUP BY COALESCE(c, s) ORDER BY 1", Want: "1; 2"},
		{Query: "SELECT COUNT(DISTINCT c) FROM t", Want: "2"},
		{Query: "SELECT COUNT(*) FROM (SELECT DISTINCT c FROM t) d", Want: "2"},
		{Query: "SELECT COUNT(*) FROM (SELECT s FROM t UNION SELECT c FROM t) d", Want: "2"},
		{Query: "SELECT COUNT(*) FROM (SELECT s FROM t INTERSECT SELECT s FROM t) d", Want: "2"},
		{Query: "SELECT COUNT(*) FROM t a JOIN t b ON a.c = b.s", Want: "5"},
		{Query: "SELECT /*+ HASH_JOIN(a, b) */ COUNT(*) FROM t a JOIN t b ON a.c = b.c", Want: "5"},
		{Query: "SELECT /*+ HASH_JOIN(a, b) */ COUNT(*) FROM t a JOIN t b ON a.c = b.c AND a.s = b.s", Want: "5"},
		{Query: "SELECT id, c IN (SELECT s FROM t WHERE id = 1) FROM t ORDER BY id", Want: "1,1; 2,1; 3,0"},
		{Query: "SELECT COUNT(*) OVER (PARTITION BY c) FROM t ORDER BY id", Want: "2; 2; 1"},
		{Query: "SELECT MAX(s), GROUP_CONCAT(c) FROM t WHERE id = 1", Want: "éèàç,éèàç"},
		{Query: "SELECT COALESCE(s, c), IFNULL(s, 'a'), IF(id, s, c) FROM t WHERE id = 1", Want: "éèàç,éèàç,éèàç"},
		{Query: "SELECT GREATEST(s, c), NULLIF(s, 'a'), CONCAT(s, c) FROM t WHERE id = 1", Want: "éèàç,éèàç,éèàçéèàç"},
		{Query: "SELECT CASE id WHEN 1 THEN s ELSE c END, LOWER(s) FROM t WHERE id = 2", Want: "ÉÈÀÇ,éèàç"},
		{Query: "SELECT LENGTH(s), HEX(s), REVERSE(s) FROM t WHERE id = 1", Want: "4,E9E8E0E7,çàèé"},
		{Query: "SELECT JSON_ARRAY(s), CAST(s AS CHAR) FROM t WHERE id = 1", Want: `["éèàç"],éèàç`},
		{Query: "SHOW COLUMNS FROM t LIKE 's'", Want: "s,varchar(4),YES,MUL,NULL,"},
		after("UPDATE t SET s = 'ñøüß' WHERE id = 3", all, "éèàç; ÉÈÀÇ; ñøüß"),
		after("UPDATE t SET s = 'ÉÈÀÇ' WHERE id = 1", all, "ÉÈÀÇ; ÉÈÀÇ; ab"),
		after("INSERT INTO t (id) VALUES (3) ON DUPLICATE KEY UPDATE s = 'ñøüß'", all, "éèàç; ÉÈÀÇ; ñøüß"),
		after("INSERT INTO t (id, s) SELECT 4, c FROM t WHERE id = 1", all, "éèàç; ÉÈÀÇ; ab; éèàç"),
		after("INSERT IGNORE INTO t (id, s) VALUES (4, 'ñøüßé')", all, "éèàç; ÉÈÀÇ; ab; ñøüß"),
		after("UPDATE IGNORE t SET s = 'ñøüßé' WHERE id = 3", all, "éèàç; ÉÈÀÇ; ñøüß"),
		after("DELETE FROM t WHERE s = 'éèàç'", all, "ab"),
		after("ALTER TABLE t MODIFY s VARCHAR(5)", all, "éèàç; ÉÈÀÇ; ab"),
		after("ALTER TABLE t MODIFY s VARCHAR(4) NOT NULL FIRST", all, "éèàç; ÉÈÀÇ; ab"),
		after("ALTER TABLE t ADD n INT FIRST, ADD KEY (c)", all, "éèàç; ÉÈÀÇ; ab"),
		after("ALTER TABLE t CONVERT TO CHARSET utf8mb4", all, "éèàç; ÉÈÀÇ; ab"),
		after("ALTER TABLE t ADD d VARCHAR(2) DEFAULT 'éé'", "SELECT d FROM t WHERE id = 1", "éé"),
		after("CREATE TABLE u AS SELECT id, s FROM t", "SELECT s FROM u WHERE id = 1", "éèàç"),
		after("CREATE TABLE u AS SELECT id, s FROM t", "SHOW COLUMNS FROM u LIKE 's'", "s,varchar(4),YES,,NULL,"),
		{
			Setup: []string{"CREATE TABLE u (d VARCHAR(2) CHARSET latin1 DEFAULT 'éé')", "INSERT INTO u VALUES ()"},
			Query: "SELECT d FROM u", Want: "éé",
		},
		{Query: "ALTER TABLE t MODIFY s VARCHAR(3)", Want: "error"},
		{Query: "ALTER TABLE t ADD UNIQUE (c)", Want: "error: 1062"},
	}...)
}

func TestLatin1KeysCountCharacters(t *testing.T) {
	const both = "SELECT code, label FROM region WHERE code = 'ÉÉ'"
	compattest.Run(t, []string{
		`CREATE TABLE region (code VARCHAR(2) PRIMARY KEY, name VARCHAR(3), label VARCHAR(3) AS (name) STORED,
			UNIQUE (name(2))) CHARSET latin1`,
		`CREATE TABLE town (id INT PRIMARY KEY, code VARCHAR(2), wide VARCHAR(2) CHARSET utf8mb4,
			FOREIGN KEY (code) REFERENCES region (code) ON UPDATE CASCADE) CHARSET latin1`,
		"INSERT INTO region (code, name) VALUES ('éé', 'àèù')", "INSERT INTO town VALUES (1, 'ÉÉ', 'ñø')",
	}, []compattest.Case{
		{Query: both, Want: "éé,àèù"},
		{Setup: []string{"UPDATE region SET name = 'ñøü'"}, Query: both, Want: "éé,ñøü"},
		{Query: "INSERT INTO region (code) VALUES ('ÉÉ')", Want: "error: 1062"},
		{Query: "INSERT INTO region (code, name) VALUES ('a', 'àèx')", Want: "error: 1062"},
		{Query: "INSERT INTO town (id, code) VALUES (2, 'ñø')", Want: "error: 1452"},
		{Setup: []string{"UPDATE region SET code = 'ñø'"}, Query: "SELECT code FROM town", Want: "ñø"},
		{
			Setup: []string{"ALTER TABLE town MODIFY wide VARCHAR(2) CHARSET latin1 DEFAULT 'üü'"},
			Query: "SELECT wide FROM town", Want: "ñø",
		},
		{
			Setup: []string{"ALTER TABLE town ALTER code SET DEFAULT 'éé'", "INSERT INTO town (id) VALUES (2)"},
			Query: "SELECT code FROM town WHERE id = 2", Want: "éé",
		},
		{
			Setup: []string{"ALTER TABLE town RENAME COLUMN code TO region", "ALTER TABLE town ADD n VARCHAR(2)"},
			Query: "SELECT region, n FROM town", Want: "ÉÉ,NULL",
		},
		{
			Setup: []string{"ALTER TABLE town MODIFY code VARCHAR(2) NOT NULL"},
			Query: "SELECT code FROM town", Want: "ÉÉ",
		},
	}...)
}

func TestIgnoreCutsTextsAtCharacters(t *testing.T) {
	const ask = "SELECT s, c, CHAR_LENGTH(x) FROM t"
	const insert = "INSERT IGNORE INTO t VALUES (1, '京都市', 'éèà', REPEAT('é', 200))"
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(2), c CHAR(2), x TINYTEXT)"},
		[]compattest.Case{
			{Setup: []string{insert}, Query: ask, Want: "京都,éè,127"},
			{Setup: []string{"INSERT IGNORE INTO t VALUES (1, 123, 4.56, NULL)"}, Query: ask, Want: "12,4.,NULL"},
			{Setup: []string{"INSERT IGNORE INTO t (id, c) SELECT 1, 'éèà'"}, Query: ask, Want: "NULL,éè,NULL"},
			{Setup: []string{insert, "UPDATE IGNORE t SET s = 'ñøü', c = 'ñøü'"}, Query: ask, Want: "ñø,ñø,127"},
			{Setup: []string{insert, insert + " ON DUPLICATE KEY UPDATE s = 'ñøü'"}, Query: ask, Want: "ñø,éè,127"},
		}...)
}
