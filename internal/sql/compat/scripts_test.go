package compat_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestOnlyALackingCharacterBecomesAQuestionMark(t *testing.T) {
	compattest.Corrects(t, nil,
		asked("SELECT CONVERT('Győr' USING latin1), CONVERT('Iași' USING ascii), CAST('Łódź' AS CHAR CHARACTER SET latin1)", "Gy?r,Ia?i,?ód?"),
		asked("SELECT CONVERT('őrs' USING latin1), CONVERT('a東b' USING latin1), CONVERT('a😀b' USING utf8mb3)", "?rs,a?b,a?b"),
		asked("SELECT HEX(CONVERT('é😀' USING utf16)), HEX(CONVERT('€ő' USING latin1))", "00E9D83DDE00,803F"),
	)
}

func TestClassesHaveTheLettersOfAllScripts(t *testing.T) {
	compattest.Run(t, nil,
		asked("SELECT REGEXP_REPLACE('मुंबई 1', '[^[:alnum:]]+', '-'), 'วาดุซ' REGEXP '^[[:alpha:]]+$'", "मुंबई-1,1"),
		asked("SELECT 'Ⅻ' REGEXP '[[:upper:]]', 'ª' REGEXP '[[:lower:]]', 'a\u200cb' REGEXP '^\\\\w+$', '\u200f' REGEXP '[[:print:]]'", "1,1,1,1"),
	)
}

func TestACollationPairsOnlyTheLettersThatItKnows(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci)", "INSERT INTO t VALUES (1, 'თბილისი')",
	},
		asked("SELECT UPPER(name), name = UPPER('თბილისი'), UPPER('Βαντουζ ӏԑ') FROM t", "თბილისი,1,ΒΑΝΤΟΥΖ ӀԐ"),
		asked("SELECT LOWER('ЧӀА ԀႠ' COLLATE utf8mb4_general_ci), LOWER('ЧӀА ԀႠ' COLLATE utf8mb4_unicode_520_ci)", "чӀа ԀႠ,чӏа ԁⴀ"),
		asked("SELECT UPPER(CONVERT('éÿµœ' USING latin1)), UPPER('ÿµϲ' COLLATE utf8mb4_bin)", "Éÿµœ,ŸΜΣ"),
		afterWrite("CREATE INDEX capitals ON t ((UPPER(name)))", "SELECT id FROM t WHERE UPPER(name) = UPPER('თბილისი')", "1"),
		afterWrite("ALTER TABLE t ADD up VARCHAR(20) AS (UPPER(name)) STORED", "SELECT id FROM t WHERE up = UPPER('თბილისი')", "1"),
	)
}

func TestAStatementHasTheLettersOfItsTablesDefinitions(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), up VARCHAR(20) AS (UPPER(name)) STORED)",
		"CREATE TABLE d (name VARCHAR(20), up VARCHAR(20) DEFAULT (UPPER(name)))", "CREATE TABLE wanted (name VARCHAR(20))",
		"CREATE TABLE c (name VARCHAR(20), CHECK (name = UPPER(name)))",
		"INSERT INTO t (id, name) VALUES (1, 'თბილისი')", "INSERT INTO d (name) SELECT name FROM t", "INSERT INTO wanted SELECT name FROM t",
	}
	compattest.Run(t, setup,
		asked("SELECT COUNT(*) FROM wanted WHERE UPPER(name) IN (SELECT up FROM t)", "1"),
		asked("SELECT COUNT(*) FROM d WHERE up = UPPER(name)", "1"),
		afterWrite("DELETE FROM t WHERE up NOT IN (SELECT UPPER(name) FROM wanted)", "SELECT id FROM t", "1"),
		afterWrite("INSERT INTO c VALUES (UPPER('თბილისი'))", "SELECT COUNT(*) FROM c", "1"),
		afterWrite("INSERT INTO c SELECT UPPER(name) FROM wanted", "SELECT COUNT(*) FROM c", "1"),
	)
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, append(setup, "SET @sought = UPPER('თბილისი')")...)
	knownbug.Open(t, "upper-misses-formula-across-subquery", "Not equal", func(t require.TestingT) {
		require.Equal(t, "1", conn.Ask("SELECT id FROM t WHERE up = @sought"))
	})
}

func TestABlankTextIsZeroWithoutAWarning(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (lanes VARCHAR(9), CHECK (lanes >= 0))", "INSERT INTO t VALUES (' '), ('3')"},
		afterWrite("DELETE FROM t WHERE lanes > 2", "SELECT COUNT(*) FROM t", "1"))
}

func TestARowWhoseFormulaWarnsCanBeMendedOrDeleted(t *testing.T) {
	for _, write := range []string{"DELETE FROM t WHERE id = 1", "UPDATE t SET nr = '1' WHERE id = 1"} {
		conn := compattest.Ours(t).Fresh(t)
		conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, nr VARCHAR(9), high INT AS (nr > 5), KEY (high))",
			"INSERT IGNORE INTO t (id, nr) VALUES (1, '12A')", write)
		require.Equal(t, "0", conn.Ask("SELECT COUNT(*) FROM t WHERE high"))
		require.Contains(t, conn.Ask("INSERT INTO t (id, nr) VALUES (2, '12A')"), "1292")
	}
}
