package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestANameThatHavingDoesNotKnowIsAnOuterQuerys(t *testing.T) {
	const within = "SELECT id FROM u WHERE EXISTS "
	compattest.Run(t, []string{
		"CREATE TABLE a (id INT PRIMARY KEY, x INT)", "CREATE TABLE u (id INT PRIMARY KEY, x INT, cost INT)",
		"INSERT INTO a VALUES (1, 10), (2, 20)", "INSERT INTO u VALUES (1, 15, 5), (2, 200, 60)",
	},
		asked(within+"(SELECT 1 FROM a GROUP BY a.id HAVING MIN(a.x) < x - 10)", "2"),
		asked(within+"(SELECT 1 FROM a HAVING COUNT(*) > 0 AND MIN(a.x) < x - 10)", "2"),
		asked(within+"(SELECT 1 FROM a HAVING COUNT(*) > 2 AND MIN(a.x) < x - 10)", ""),
		asked(within+"(SELECT 1 FROM a JOIN a b HAVING MIN(b.x + 1) > cost)", "1"),
		asked(within+"(SELECT 1 FROM a HAVING LENGTH(GROUP_CONCAT(a.id)) * 2 < cost)", "2"),
		asked(within+"(SELECT x AS y FROM a HAVING x > 100)", ""),
		asked(within+"(SELECT * FROM a HAVING x > 100)", ""),
		asked(within+"(SELECT 1 FROM a GROUP BY x HAVING x > 100)", ""),
		asked(within+"(SELECT 1 FROM a u HAVING COUNT(*) * 10 > cost)", "1"),
		afterWrite("DELETE FROM u WHERE NOT EXISTS (SELECT 1 FROM a GROUP BY a.id HAVING MIN(a.x) < x - 10)",
			"SELECT id FROM u", "2"),
		asked("SELECT id FROM a WHERE EXISTS (SELECT 1 FROM a GROUP BY a.id HAVING MIN(a.x) < x - 5)", "2"),
		compattest.Case{
			Query: "SELECT id FROM a WHERE EXISTS (SELECT (SELECT MAX(id) FROM a) FROM a GROUP BY a.id HAVING MIN(a.x) < x - 5)",
			Want:  "error: give that an alias", Refused: true,
		})
}

func TestHavingFindsAHiddenOuterTableAndACapitalAlias(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE a (id INT PRIMARY KEY, x INT)", "INSERT INTO a VALUES (1, 10), (2, 20)"},
		asked("SELECT id FROM a WHERE EXISTS (SELECT (SELECT 1) FROM a GROUP BY a.id HAVING MIN(a.x) < x - 5)", "2"),
		asked("SELECT id FROM a WHERE EXISTS (SELECT 1 FROM a WHERE (SELECT a.id) = 1 GROUP BY a.id HAVING MIN(a.x) < x - 5)", "2"),
		asked("SELECT FLOOR(RAND()) AS R FROM a JOIN a b GROUP BY a.id HAVING MIN(b.x + 1) > R", "0; 0"))
}
