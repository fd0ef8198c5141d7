package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

const keysOfT = "SELECT index_name, column_name FROM information_schema.statistics " +
	"WHERE table_schema = 'db' AND table_name = 't' ORDER BY LOWER(index_name), seq_in_index"

func altered(clauses, query, want string) compattest.Case {
	return afterWrite("ALTER TABLE t "+clauses, query, want)
}

func TestAnAlterIsJudgedByTheTableThatItEndsIn(t *testing.T) {
	const folded = "COLLATE utf8mb4_general_ci"
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, kind INT, ref INT, s VARCHAR(5) COLLATE utf8mb4_bin, " +
			"n INT NOT NULL, g INT AS (n + 1) STORED, h INT AS (g + 1) STORED, UNIQUE k (kind, ref), UNIQUE ks (s))",
		"INSERT INTO t (kind, ref, s, n) VALUES (1, 1, 'a', 1), (2, 1, 'A', 2)",
	},
		altered("DROP kind, DROP ref", keysOfT, "ks,s; PRIMARY,id"),
		altered("DROP kind, DROP ref, DROP INDEX k", keysOfT, "ks,s; PRIMARY,id"),
		altered("DROP kind, DROP ref, ADD UNIQUE k (n)", keysOfT, "k,n; ks,s; PRIMARY,id"),
		altered("DROP INDEX ks, CONVERT TO CHARACTER SET utf8mb4 "+folded, "SELECT id FROM t WHERE s = 'a' ORDER BY 1", "1; 2"),
		altered("MODIFY s VARCHAR(5) "+folded+", DROP INDEX ks", keysOfT, "k,kind; k,ref; PRIMARY,id"),
		altered("DROP n, DROP g, DROP h", "SELECT * FROM t WHERE id = 1", "1,1,1,a"),
		altered("DROP PRIMARY KEY, ADD PRIMARY KEY (id, n)", keysOfT, "k,kind; k,ref; ks,s; PRIMARY,id; PRIMARY,n"),
		altered("RENAME TO u, ADD x INT DEFAULT 7, DROP h", "SELECT x FROM u", "7; 7"),
		altered("ADD INDEX i (x), ADD x INT", keysOfT, "i,x; k,kind; k,ref; ks,s; PRIMARY,id"),
		altered("ADD INDEX i (ref), RENAME COLUMN ref TO m, ADD ref INT", keysOfT, "i,ref; k,kind; k,m; ks,s; PRIMARY,id"),
		compattest.Case{Query: "ALTER TABLE t DROP kind", Want: "error: 1062"},
		compattest.Case{Query: "ALTER TABLE t MODIFY s VARCHAR(5) " + folded + ", DROP INDEX k", Want: "error: 1062"},
		compattest.Case{Query: "ALTER TABLE t MODIFY s VARCHAR(5) " + folded + ", DROP INDEX ks, ADD UNIQUE ks (s)", Want: "error: 1062"},
		compattest.Case{Query: "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (n, id)", Want: "error: 1075"},
	)
}

func TestAnAlterKeepsTheIndexesThatForeignKeysNeed(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE p (id INT PRIMARY KEY AUTO_INCREMENT, n INT NOT NULL)",
		"CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, UNIQUE k (a, b), CONSTRAINT f FOREIGN KEY (a) REFERENCES p (id))",
		"INSERT INTO p VALUES (1, 1), (2, 2)", "INSERT INTO t VALUES (1, 1, 1), (2, 2, 1)",
	},
		altered("DROP a, DROP b, DROP FOREIGN KEY f", keysOfT, "PRIMARY,id"),
		altered("MODIFY b BIGINT, ADD INDEX i (a), DROP INDEX k", keysOfT, "i,a; PRIMARY,id"),
		compattest.Case{
			Setup: []string{"ALTER TABLE t DROP PRIMARY KEY, ADD n INT AUTO_INCREMENT PRIMARY KEY"},
			Query: "INSERT INTO t (id, a) VALUES (3, 9)", Want: "error: 1452", Refused: true,
		},
		compattest.Case{Query: "ALTER TABLE t DROP a, DROP b", Want: "error"},
		altered("DROP INDEX k, ADD INDEX i (a)", keysOfT, "i,a; PRIMARY,id"),
		altered("DROP INDEX k, ADD INDEX k (a, id)", keysOfT, "k,a; k,id; PRIMARY,id"),
		altered("DROP CONSTRAINT k, ADD CONSTRAINT k UNIQUE (a)", keysOfT, "k,a; PRIMARY,id"),
		altered("DROP INDEX `PRIMARY`, ADD PRIMARY KEY (id, a)", keysOfT, "k,a; k,b; PRIMARY,id; PRIMARY,a"),
		altered("ADD INDEX k (a), DROP INDEX k", keysOfT, "k,a; PRIMARY,id"),
		altered("DROP INDEX k, DROP PRIMARY KEY, ADD PRIMARY KEY (a, id)", keysOfT, "PRIMARY,a; PRIMARY,id"),
		altered("DROP INDEX k, DROP FOREIGN KEY f", keysOfT, "PRIMARY,id"),
		altered("MODIFY a BIGINT, DROP FOREIGN KEY f", "SELECT a FROM t ORDER BY 1", "1; 2"),
		altered("ADD CONSTRAINT g FOREIGN KEY (x) REFERENCES p (id), ADD x INT, ADD INDEX i (x)",
			keysOfT, "i,x; k,a; k,b; PRIMARY,id"),
		altered("ADD CHECK (x > 0), ADD x INT DEFAULT 1", "SELECT x FROM t", "1; 1"),
		compattest.Case{Query: "ALTER TABLE t DROP INDEX k, ADD INDEX i (b, a)", Want: "error: 1553"},
		compattest.Case{Query: "ALTER TABLE t DROP INDEX k, ADD INDEX i (b, a)", Want: "error: index: `k`", Refused: true},
		compattest.Case{Query: "ALTER TABLE t DROP INDEX k, ADD INDEX i (b), RENAME TO u", Want: "error: index: `k`", Refused: true},
		compattest.Case{
			Setup: []string{"ALTER TABLE t DROP INDEX k, ADD INDEX i (a)"},
			Query: "DELETE FROM p WHERE id = 2", Want: "error: 1451", Refused: true,
		},
		compattest.Case{
			Setup: []string{"ALTER TABLE p DROP PRIMARY KEY, ADD PRIMARY KEY (n), ADD UNIQUE (id)"},
			Query: "INSERT INTO t VALUES (3, 9, 1)", Want: "error: 1452", Refused: true,
		},
	)
}

func TestANewKeyNumbersTheRowsInTheOrderOfTheOldOne(t *testing.T) {
	const order, inOrder = "SELECT GROUP_CONCAT(v ORDER BY id SEPARATOR ''), MIN(id) FROM t", "abcdefgh"
	compattest.Run(t, []string{
		"CREATE TABLE t (day INT PRIMARY KEY, v CHAR(1))",
		"INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (5, 'e'), (6, 'f'), (7, 'g'), (8, 'h')",
	},
		altered("DROP PRIMARY KEY, ADD id BIGINT NOT NULL AUTO_INCREMENT FIRST, ADD PRIMARY KEY (id)", order, inOrder+",1"),
		altered("DROP PRIMARY KEY, ADD id INT AUTO_INCREMENT PRIMARY KEY", order, inOrder+",1"),
		altered("DROP PRIMARY KEY, ADD id INT AUTO_INCREMENT PRIMARY KEY FIRST, ADD UNIQUE (day)", keysOfT, "day,day; PRIMARY,id"),
		altered("DROP PRIMARY KEY, DROP day, ADD id INT AUTO_INCREMENT PRIMARY KEY", order, inOrder+",1"),
		altered("DROP PRIMARY KEY, ADD id INT AUTO_INCREMENT UNIQUE", order, inOrder+",1"),
		altered("DROP PRIMARY KEY, ADD id INT AUTO_INCREMENT PRIMARY KEY, AUTO_INCREMENT = 50", order, inOrder+",50"),
		altered("ADD id INT AUTO_INCREMENT UNIQUE, AUTO_INCREMENT = 1000", order, inOrder+",1000"),
		altered("AUTO_INCREMENT = 1000, ADD id INT AUTO_INCREMENT UNIQUE", order, inOrder+",1000"),
		compattest.Case{
			Setup: []string{"ALTER TABLE t ADD id INT", "ALTER TABLE t MODIFY id INT AUTO_INCREMENT UNIQUE, AUTO_INCREMENT = 70"},
			Query: order, Want: inOrder + ",70",
		},
		compattest.Case{
			Setup: []string{
				"ALTER TABLE t DROP PRIMARY KEY, ADD id INT AUTO_INCREMENT PRIMARY KEY, AUTO_INCREMENT = 50",
				"INSERT INTO t (day, v) VALUES (1, 'i')",
			},
			Query: "SELECT id > 57 FROM t WHERE v = 'i'", Want: "1",
		},
		altered("DROP PRIMARY KEY, CHANGE day id INT AUTO_INCREMENT, ADD PRIMARY KEY (id, v)", keysOfT, "PRIMARY,id; PRIMARY,v"),
		compattest.Case{Query: "ALTER TABLE t DROP PRIMARY KEY, ADD id INT AUTO_INCREMENT", Want: "error: 1075"},
	)
}

func TestAnAlterMovesAKeyToOrFromAnAutoIncrementColumn(t *testing.T) {
	const byX = "SELECT GROUP_CONCAT(v ORDER BY x SEPARATOR ''), MIN(x) FROM t"
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, a INT NOT NULL, v CHAR(1) NOT NULL, n INT)",
		"INSERT INTO t (a, v) VALUES (6, 'a'), (5, 'b'), (4, 'c'), (3, 'd'), (2, 'e'), (1, 'f')",
	},
		altered("DROP PRIMARY KEY, DROP id, ADD PRIMARY KEY (a, v)", keysOfT, "PRIMARY,a; PRIMARY,v"),
		altered("DROP id, ADD PRIMARY KEY (a)", keysOfT, "PRIMARY,a"),
		altered("DROP id", "SELECT * FROM t WHERE a = 1", "1,f,NULL"),
		altered("DROP PRIMARY KEY, MODIFY id INT NOT NULL, ADD PRIMARY KEY (a)", keysOfT, "PRIMARY,a"),
		altered("ADD PRIMARY KEY (a), MODIFY id INT NULL, DROP PRIMARY KEY", keysOfT, "PRIMARY,a"),
		altered("DROP PRIMARY KEY, MODIFY id BIGINT AUTO_INCREMENT, ADD PRIMARY KEY (id, a)", keysOfT, "PRIMARY,id; PRIMARY,a"),
		altered("DROP PRIMARY KEY, CHANGE id x INT AUTO_INCREMENT PRIMARY KEY", byX, "abcdef,1"),
		altered("DROP PRIMARY KEY, DROP id, ADD x INT AUTO_INCREMENT PRIMARY KEY", byX, "abcdef,1"),
		altered("DROP PRIMARY KEY, ADD x INT AUTO_INCREMENT PRIMARY KEY, MODIFY id INT", byX, "abcdef,7"),
		altered("DROP PRIMARY KEY, CHANGE id old INT, ADD id INT AUTO_INCREMENT PRIMARY KEY FIRST",
			"SELECT * FROM t WHERE a < 3 ORDER BY a", "12,6,1,f,NULL; 11,5,2,e,NULL"),
		altered("DROP PRIMARY KEY, CHANGE n x INT AUTO_INCREMENT PRIMARY KEY, MODIFY id INT", byX, "abcdef,7"),
		compattest.Case{
			Setup: []string{"ALTER TABLE t DROP id", "ALTER TABLE t MODIFY a INT AUTO_INCREMENT PRIMARY KEY"},
			Query: keysOfT, Want: "PRIMARY,a",
		},
		compattest.Case{
			Setup: []string{"ALTER TABLE t DROP PRIMARY KEY, ADD INDEX i (id)", "ALTER TABLE t DROP INDEX i, ADD UNIQUE j (id)"},
			Query: keysOfT, Want: "j,id",
		},
		compattest.Case{
			Setup: []string{"ALTER TABLE t DROP PRIMARY KEY, ADD INDEX i (id)"},
			Query: "ALTER TABLE t DROP INDEX i", Want: "error: 1075",
		},
		compattest.Case{Query: "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (a)", Want: "error: 1075"},
		compattest.Case{Query: "ALTER TABLE t ADD x INT AUTO_INCREMENT UNIQUE", Want: "error: 1075"},
		compattest.Case{Query: "ALTER TABLE t MODIFY id INT, ADD x INT AUTO_INCREMENT PRIMARY KEY", Want: "error: 1068"},
		compattest.Case{Query: "ALTER TABLE t MODIFY a INT PRIMARY KEY", Want: "error: 1068"},
	)
}
