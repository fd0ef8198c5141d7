package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAViewKeepsTheMeaningThatItWasCreatedWith(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE items (id INT PRIMARY KEY, price INT, cost INT)", "INSERT INTO items VALUES (1, 100, 60)",
	},
		compattest.Case{
			Setup: []string{
				"CREATE VIEW v (id, price, cost) AS SELECT * FROM items", "ALTER TABLE items MODIFY cost INT AFTER id",
			},
			Query: "SELECT price, cost FROM v", Want: "100,60", OpenBug: "view-star-follows-table",
		},
		compattest.Case{
			Setup: []string{
				"DROP DATABASE IF EXISTS reports", "CREATE DATABASE reports", "CREATE TABLE reports.items (price INT)",
				"CREATE VIEW reports.v AS SELECT price FROM items",
			},
			Query: "SELECT price FROM reports.v", Want: "100", OpenBug: "view-elsewhere-reads-other-table",
		},
		compattest.Case{
			Setup: []string{
				"CREATE VIEW v AS SELECT price FROM db.items", "DROP DATABASE IF EXISTS gone", "CREATE DATABASE gone",
				"USE gone", "DROP DATABASE gone",
			},
			Query: "SELECT price FROM db.v", Want: "100", OpenBug: "view-needs-current-database",
		},
		compattest.Case{
			Setup: []string{
				"CREATE VIEW v AS SELECT items.price AS Dear, COUNT(*) AS n FROM items GROUP BY Dear HAVING Dear <> 0",
			},
			Query: "SELECT * FROM v", Want: "100,1", OpenBug: "view-having-capital-alias-unreadable",
		},
		compattest.Case{
			Setup: []string{
				"CREATE TABLE costs (cost INT)", "INSERT INTO costs VALUES (60)",
				"CREATE VIEW v AS SELECT items.* FROM items JOIN costs USING (cost)",
			},
			Query: "SELECT * FROM v", Want: "1,100,60", OpenBug: "star-of-using-reordered",
		},
	)
}

func TestAViewOfARevisionReadsThatRevision(t *testing.T) {
	if compattest.MySQL(t) != nil {
		t.Skip("MySQL has no revisions")
	}
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)"},
		compattest.Case{
			Setup: []string{"CREATE VIEW v AS SELECT id FROM db.t", "CALL dolt_tag('v1')", "UPDATE t SET id = 2"},
			Query: "SELECT id FROM `db/v1`.v", Want: "1", OpenBug: "k4-view-of-a-release",
		},
	)
}

func TestGroupsAndAveragesAreMySQLs(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE o (id INT PRIMARY KEY, OrderDate DATE)", "INSERT INTO o VALUES (1, '2024-05-01')",
	},
		compattest.Case{
			Query: "SELECT YEAR(OrderDate), COUNT(*) FROM o GROUP BY YEAR(orderdate)", Want: "2024,1",
			OpenBug: "group-by-expression-heeds-case",
		},
		compattest.Case{
			Setup: []string{"INSERT INTO o VALUES (2, NULL), (3, NULL)"},
			Query: "SELECT ROUND(AVG(id = 1) * 1e0, 8) FROM o", Want: "0.33333333", OpenBug: "average-rounded-too-early",
		},
	)
}
