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
		asked("SELECT 1 /*/ # */ /*!99999 + 1 */, 1 /*/ ' */ /*!99999 + 1 */, 1 /**/ /*!50000 + 1 */, '/*/'", "1,1,2,/*/"),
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

func TestWritesAreReadAsMySQLReadsThem(t *testing.T) {
	const all = "SELECT * FROM visits"
	compattest.StillNeeded(t, twoVisits, asked("DELETE IGNORE FROM visits", ""))
	compattest.Run(t, twoVisits,
		afterWrite("INSERT LOW_PRIORITY IGNORE INTO visits VALUES (1, 0), (0b11, 0b10)", all, "1,2019; 2,2029; 3,2"),
		afterWrite("REPLACE DELAYED visits VALUES (1, LENGTH('0b1'))", all, "1,3; 2,2029"),
		afterWrite("WITH w AS (SELECT 1) UPDATE LOW_PRIORITY visits SET y = 0", all, "1,0; 2,0"),
		afterWrite("DELETE LOW_PRIORITY QUICK IGNORE FROM visits v WHERE v.id = 1", all, "2,2029"),
		afterWrite("INSERT INTO visits SET visits.id = 1, y = IF(1 = 1, CAST(2 AS SIGNED), 3) AS fresh "+
			"ON DUPLICATE KEY UPDATE y = visits.y + fresh.y", all, "1,2021; 2,2029"),
	)
}

func TestTheNameOfAResultLeavesOutTheCommaBeforeIt(t *testing.T) {
	compattest.Corrects(t, twoVisits,
		asked("SELECT `MAX(y)`, a, `, b` FROM (SELECT 1\n, MAX(y) , 'a', ', b' FROM visits) d", "2029,a,, b"))
}
