package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// answersWith runs statements in which each § stands for a capital letter, and gives the answers with § again.
func answersWith(t *testing.T, capital string, statements ...string) (answers []string) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	for _, statement := range append([]string{
		"CREATE DATABASE §db", "USE §db",
		"CREATE TABLE §t (§id INT PRIMARY KEY, §l VARCHAR(9), KEY (§l))", "INSERT INTO §t VALUES (1, 'a'), (2, 'a'), (3, 'b')",
	}, statements...) {
		answer := c.ask(strings.ReplaceAll(statement, "§", capital))
		answers = append(answers, statement+": "+strings.ReplaceAll(answer, capital, "§"))
	}
	return answers
}

func TestADottedCapitalIsALetterLikeAnyOther(t *testing.T) {
	statements := []string{
		"SELECT §l, COUNT(*) FROM §t GROUP BY §l", "SELECT UPPER(§l) FROM §t WHERE §l = 'b'",
		"SELECT COUNT(*) FROM §t JOIN §t AS §u USING (§l)", "UPDATE §t SET §l = CONCAT(§l, §id) WHERE §l = 'a'",
		"CREATE VIEW §v AS SELECT * FROM §t", "SELECT * FROM §v", "DROP VIEW IF EXISTS §v",
		"CREATE TABLE §copy AS SELECT * FROM §t", "SELECT * FROM §copy ORDER BY 1", "SELECT COUNT(*) FROM dolt_history_§t",
		"ALTER TABLE §t ADD n INT DEFAULT (§id + 1) AFTER §id", "SHOW CREATE TABLE §t",
		"SELECT index_name FROM information_schema.statistics WHERE table_name = '§t' AND non_unique",
		"SELECT §z FROM (SELECT §l AS §z FROM §t) AS d", "SELECT §l AS §z FROM §t ORDER BY §z DESC",
		"DELETE §t FROM §t JOIN §t AS other USING (§id) WHERE §t.§l = 'b'", "SELECT §l FROM §t",
		"DROP TABLE IF EXISTS §t, §copy", "SHOW TABLES", "DROP DATABASE IF EXISTS §db", "SHOW DATABASES",
	}
	want := answersWith(t, "Ş", statements...)
	require.NotContains(t, strings.Join(want, "\n"), "error")
	assert.Equal(t, want, answersWith(t, "İ", statements...))
}

func TestTheEnginesOwnScopesKnowADottedCapital(t *testing.T) {
	statements := []string{
		"SELECT §db.§t.§id FROM §t", "ALTER TABLE §t ADD §g INT AS (§id + 1), ADD at TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP",
		"UPDATE §t SET §l = 'c' WHERE §db.§t.§id = 1", "INSERT INTO §t (§id) VALUES (2) ON DUPLICATE KEY UPDATE §l = 'd'",
		"INSERT INTO §t (§id) SELECT §z FROM (SELECT §id + 3 AS §z FROM §t) AS d",
		"CREATE VIEW §v AS SELECT §db.§t.§id, §l, §g, at IS NULL FROM §t", "USE db", "SELECT * FROM §db.§v ORDER BY 1",
	}
	want := answersWith(t, "Ş", statements...)
	require.NotContains(t, strings.Join(want, "\n"), "error")
	assert.Equal(t, want, answersWith(t, "İ", statements...))
}

func TestAStoredQueryThatReadsADottedAliasIsRefused(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	for _, create := range []string{"CREATE VIEW w", "CREATE TABLE w"} {
		assert.Contains(t, c.ask(create+" AS SELECT id AS İz FROM t ORDER BY İz"), "error 1235")
	}
	c.expect("SHOW TABLES", "t")
}
