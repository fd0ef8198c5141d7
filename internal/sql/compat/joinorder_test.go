package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestASortOverAJoinIsKept(t *testing.T) {
	const numbers = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40)"
	compattest.Corrects(t, []string{
		"CREATE TABLE a (id INT PRIMARY KEY, other INT, KEY (other))", "CREATE TABLE b (id INT PRIMARY KEY)",
		"INSERT INTO a " + numbers + " SELECT i, 41 - i FROM n",
		"INSERT INTO b " + numbers + " SELECT i FROM n WHERE i <> 3",
	},
		compattest.Case{
			Query: "SELECT GROUP_CONCAT(id) FROM (SELECT x.id FROM a x LEFT JOIN a y ON y.id = x.other ORDER BY " +
				"x.id LIMIT 3) s",
			Want: "1,2,3",
		},
		compattest.Case{
			Query: "SELECT x.id + 0 FROM a x JOIN a y ON y.id = x.other ORDER BY x.id LIMIT 3", Want: "1; 2; 3",
		},
		compattest.Case{
			Query: "SELECT x.id + 0 FROM a x JOIN a y ON y.id = x.other ORDER BY y.other LIMIT 3", Want: "1; 2; 3",
		},
		compattest.Case{
			Query: "SELECT b.id + 0 FROM a LEFT JOIN b ON b.id = a.id ORDER BY b.id LIMIT 3", Want: "NULL; 1; 2",
		},
		compattest.Case{
			Query: "SELECT b.id + 0 FROM b RIGHT JOIN a ON b.id = a.id ORDER BY b.id LIMIT 3", Want: "NULL; 1; 2",
		},
		compattest.Case{
			Setup: []string{"INSERT INTO a VALUES (41, NULL), (42, NULL)", "DELETE FROM b WHERE id > 30"},
			Query: "SELECT COUNT(*), COUNT(x) FROM (SELECT a.id x FROM b LEFT JOIN a ON a.other = b.id ORDER BY " +
				"b.id DESC LIMIT 99) s",
			Want: "29,29",
		},
		compattest.Case{
			Query: "SELECT b.id + 0 FROM a LEFT JOIN b ON b.id = a.id ORDER BY a.id LIMIT 3", Want: "1; 2; NULL",
		},
	)
}
