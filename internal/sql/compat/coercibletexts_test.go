package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var colouredTags = []string{
	"CREATE TABLE tags (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, exact VARCHAR(9), " +
		"e ENUM('Red') COLLATE utf8mb4_0900_ai_ci, KEY (name))",
	"INSERT INTO tags VALUES (1, 'Red', 'red', 'Red'), (2, 'Blue', 'blue', NULL), (3, 'Old', 'old', NULL)",
}

func TestListedTextsYieldToAColumnsCollation(t *testing.T) {
	const all = "SELECT id FROM tags ORDER BY id"
	for _, list := range []string{
		"(SELECT 'red' AS n UNION ALL SELECT 'blue') x", "(VALUES ROW('red'), ROW('blue')) x (n)",
		"(SELECT DISTINCT IF(id = 1, 'red', 'blue') AS n FROM tags) x",
		"(SELECT LOWER(n) AS n FROM (SELECT 'RED' AS n UNION SELECT 'BLUE') y) x",
		"(WITH RECURSIVE r (n, i) AS (SELECT 'blue', 1 UNION ALL SELECT 'red', 2 FROM r WHERE i = 1) SELECT n FROM r) x",
	} {
		compattest.Run(t, colouredTags,
			asked("SELECT id FROM tags JOIN "+list+" ON n = name ORDER BY id", "1; 2"),
			asked("SELECT id FROM tags, "+list+" WHERE name LIKE CONCAT(n, '%') ORDER BY id", "1; 2"),
			asked("SELECT COUNT(*) FROM (SELECT name FROM tags UNION SELECT n FROM "+list+") u", "3"),
			afterWrite("DELETE FROM tags WHERE name NOT IN (SELECT n FROM "+list+")", all, "1; 2"),
			afterWrite("UPDATE tags JOIN "+list+" ON n = name SET id = id + 10", all, "3; 11; 12"),
			afterWrite("INSERT INTO tags (id, name) SELECT 9, n FROM "+list+
				" WHERE NOT EXISTS (SELECT 1 FROM tags WHERE name = x.n)", all, "1; 2; 3"))
	}
	compattest.Run(t, colouredTags,
		afterWrite("DELETE FROM tags WHERE name NOT IN (SELECT 'red' UNION SELECT 'blue')", all, "1; 2"),
		asked("WITH x AS (SELECT 'red' AS name) SELECT id FROM tags JOIN x USING (name)", "1"),
		asked("SELECT n FROM (SELECT e AS n FROM tags WHERE id = 1 UNION SELECT 'blue') x WHERE n = 'BLUE'", "blue"),
		compattest.Case{Query: "SELECT id FROM tags JOIN (SELECT ? AS n) x ON n = name", Args: []any{"red"}, Want: "1"},
	)
}

func TestATextFromAColumnKeepsItsRank(t *testing.T) {
	compattest.Run(t, colouredTags,
		asked("SELECT n FROM (SELECT MAX(name) AS n FROM tags) x, tags WHERE n = 'red' AND exact = 'old'", "Red"),
		asked("SELECT n FROM (SELECT UPPER((SELECT MAX(name) FROM tags)) AS n) x, tags WHERE n = name", "RED"),
		asked("SELECT id FROM tags JOIN (SELECT 'red' AS n UNION SELECT exact FROM tags) x ON n = name", ""),
		asked("SELECT id FROM tags JOIN (SELECT CAST('red' AS CHAR) AS n) x ON n = name", ""),
		asked("SELECT id FROM tags WHERE name = (SELECT MAX(exact) FROM tags)", ""),
	)
}

func TestATextFromADocumentOrAVariableYieldsToAColumn(t *testing.T) {
	compattest.Run(t, append([]string{
		"CREATE TABLE events (doc JSON)", `INSERT INTO events VALUES ('{"tag": "red"}')`,
		"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "SET @wanted = 'red'",
	}, colouredTags...),
		asked("SELECT id FROM tags WHERE name IN (SELECT doc->>'$.tag' FROM events)", "1"),
		asked("SELECT id FROM tags WHERE name = (SELECT MAX(doc->>'$.tag') FROM events)", "1"),
		asked("SELECT id FROM tags JOIN (SELECT doc->>'$.tag' AS n FROM events) x ON n = name", "1"),
		asked("SELECT id FROM tags WHERE name = (SELECT @wanted FROM events)", "1"),
		afterWrite("DELETE FROM tags WHERE name NOT IN (SELECT doc->>'$.tag' FROM events)", "SELECT id FROM tags", "1"),
	)
}

func TestAUnionOfALabelAndANumberHasTheConnectionsCollation(t *testing.T) {
	const report = "SELECT label FROM (SELECT id AS label FROM tags UNION ALL SELECT 'Total') r WHERE "
	compattest.Run(t, append([]string{"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci"}, colouredTags...),
		asked(report+"label = 'total'", "Total"), asked(report+"'total' <=> label", "Total"),
		asked(report+"label LIKE 'tot%'", "Total"), asked(report+"label BETWEEN 'total' AND 'totam'", "Total"))
}

func TestUtf8mb4DecidesBesideUtf8mb3(t *testing.T) {
	for _, index := range []string{"", ", KEY (name)"} {
		compattest.Run(t, []string{
			"CREATE TABLE old (id INT PRIMARY KEY, name VARCHAR(9), state ENUM('Paid')" + index +
				") COLLATE utf8mb3_general_ci",
			"CREATE TABLE new (id INT PRIMARY KEY, name VARCHAR(9)" + index + ") COLLATE utf8mb4_0900_ai_ci",
			"INSERT INTO old VALUES (1, 'Ann', 'Paid'), (2, 'Bob ', 'Paid'), (3, 'ss', 'Paid')",
			"INSERT INTO new VALUES (1, 'ann'), (2, 'bob'), (3, 'ß'), (4, 'PAID')",
		},
			asked("SELECT new.id FROM new JOIN old ON new.name = old.name ORDER BY 1", "1; 3"),
			asked("SELECT old.id FROM old LEFT JOIN new ON old.name = new.name WHERE new.id IS NULL", "2"),
			asked("SELECT id FROM old WHERE name IN (SELECT name FROM new) ORDER BY 1", "1; 3"),
			asked("SELECT id FROM new WHERE EXISTS (SELECT 1 FROM old WHERE old.name = new.name) ORDER BY 1", "1; 3"),
			asked("SELECT new.id FROM new JOIN old USING (id) WHERE CONCAT(old.name, new.name) = 'ANNANN'", "1"),
			asked("SELECT new.id FROM new JOIN old USING (id) WHERE old.name LIKE new.name", "1"),
			asked("SELECT COUNT(*) FROM (SELECT state FROM old UNION SELECT name FROM new) d", "4"),
			afterWrite("DELETE FROM new WHERE name NOT IN (SELECT name FROM old)", "SELECT id FROM new ORDER BY 1", "1; 3"),
		)
	}
}
