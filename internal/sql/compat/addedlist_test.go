package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnAlterAddsAListOfColumns(t *testing.T) {
	const all = "SELECT * FROM t"
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, a INT)", "INSERT INTO t VALUES (1, 2)"},
		altered("ADD (y INT, z INT DEFAULT 3)", all, "1,2,NULL,3"),
		altered("ADD COLUMN(y DECIMAL(3,1) DEFAULT 1,z ENUM('a,b','c') DEFAULT 'c'), DROP a, ADD(w INT, x INT)", all,
			"1,1.0,c,NULL,NULL"),
		altered("ADD COLUMN (INDEX i (y, a), y INT)", keysOfT, "i,y; i,a; PRIMARY,id"),
		compattest.Case{Query: "ALTER TABLE t ADD (y INT, a INT)", Want: "error: 1060"},
		compattest.Case{Query: "ALTER TABLE t ADD (y INT, z INT) FIRST", Want: "error: 1064"},
		compattest.Case{Query: "ALTER TABLE t ADD (y INT, z INT", Want: "error: 1064"},
	)
}
