package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var twoVisits = []string{
	"CREATE TABLE visits (id INT PRIMARY KEY, y INT)",
	"INSERT INTO visits VALUES (1, 2019), (2, 2029)",
}

func TestQueriesAreReadAsMySQLReadsThem(t *testing.T) {
	compattest.Run(t, twoVisits,
		afterWrite("DELETE V1 FROM visits V1 WHERE id = 1", "SELECT id FROM visits", "2"),
		afterWrite("DELETE FROM visits v WHERE v.id = 1", "SELECT id FROM visits", "2"),
		afterWrite("DELETE FROM db.visits AS v ORDER BY v.id DESC LIMIT 1", "SELECT id FROM visits", "1"),
		afterWrite("CREATE TABLE k AS (SELECT * FROM visits)", "SELECT COUNT(*) FROM k", "2"),
		asked("(SELECT id FROM visits ORDER BY id LIMIT 2) ORDER BY id DESC LIMIT 1", "2"),
		asked("SELECT COUNT(*) FROM visits a JOIN (visits b, visits c) ON a.id = b.id", "4"),
		afterWrite("CREATE TABLE k (copy INT, now INT)", "SELECT COUNT(copy), COUNT(now) FROM k WHERE NOW()", "0,0"),
		asked("SELECT N'abc' FROM (SELECT 1 AS n) d", "abc"),
	)
}

func TestACommentForAnotherServerIsSkipped(t *testing.T) {
	compattest.Corrects(t, twoVisits,
		afterWrite("/*!99999 DELETE FROM visits */", "SELECT COUNT(*) FROM visits", "2"),
		asked("SELECT 1 /*!99999 + 1 */, 1 /*M! + 1 */, 1 /*!100000 + 1 */, 1 /*!50000 + 1 */, 1 "+
			"/*!080000 + 1 */, 1 + /*!2*/, '/*!99999 x */'",
			"1,1,1,2,2,3,/*!99999 x */"),
	)
}

func TestAClauseThatNothingReadsIsRefused(t *testing.T) {
	compattest.Corrects(t, twoVisits,
		compattest.Case{
			Query:   "DELETE FROM visits PARTITION (p2019)",
			Want:    "error: 1235",
			Refused: true,
		},
		compattest.Case{
			Query:   "UPDATE visits PARTITION (p2019) SET y = 0",
			Want:    "error: 1235",
			Refused: true,
		},
		compattest.Case{
			Query:   "INSERT INTO visits PARTITION (p2019) VALUES (3, 3)",
			Want:    "error: 1235",
			Refused: true,
		},
		compattest.Case{
			Query:   "ALTER TABLE visits DROP PARTITION p2019",
			Want:    "error: 1235",
			Refused: true,
		},
		compattest.Case{
			Query:   "SELECT ABS(DISTINCT 1)",
			Want:    "error: 1235",
			Refused: true,
		},
		afterWrite("CREATE VIEW late AS SELECT * FROM visits WHERE y > 2020", "TRUNCATE late", "error: 1146"),
	)
}

func TestAViewsDefinerMayBeTheCurrentUser(t *testing.T) {
	compattest.Run(t, twoVisits,
		afterWrite("CREATE DEFINER=CURRENT_USER SQL SECURITY INVOKER VIEW w AS SELECT id FROM visits",
			"SELECT COUNT(*) FROM w", "2"),
		afterWrite("CREATE DEFINER = CURRENT_USER() VIEW w AS SELECT id FROM visits", "SELECT COUNT(*) FROM w", "2"),
	)
}
