package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAValueOfAnInsertReadsItsOwnRow(t *testing.T) {
	const rows = "SELECT k, v, w FROM t ORDER BY id"
	compattest.Run(t, []string{
		`CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, k INT, v INT DEFAULT 7, w INT NOT NULL, x INT DEFAULT (k + 1),
			e ENUM('a', 'b'), s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, price FLOAT(8,2), at DATETIME DEFAULT CURRENT_TIMESTAMP)`,
	},
		afterWrites(rows, "20,21,0", "INSERT INTO t SET k = 20, v = k + 1, w = w + id"),
		afterWrites(rows, "3,1,10; 5,7,12", "INSERT INTO t (k, w, v) VALUES (2.6, k + v, 1), (5, t.k + db.t.v, DEFAULT)"),
		afterWrites(rows, "1,3,2", "INSERT INTO t SET e = 'b', s = CONCAT(e, 'x'), w = e + 0, k = (s = 'BX'), v = IF(w IN (1, 2), 3, 4)"),
		afterWrites(rows, "5,7,1", "REPLACE INTO t SET price = 19.99, w = (price = 19.99), k = LENGTH(price)"),
		afterWrites(rows, "1,7,2; 2,7,3; 3,7,4", "INSERT INTO t (k, w) VALUES (1, k + 1)", "INSERT INTO t (k, w) VALUES (2, k + 1)",
			"INSERT INTO t (k, w) VALUES (3, k + 1)"),
		afterWrites(rows, "NULL,7,19", "INSERT INTO t SET id = 2, w = 1",
			"INSERT INTO t SET id = 2, w = id * 9 ON DUPLICATE KEY UPDATE w = VALUES(w) + w"),
		failingWrite("INSERT INTO t SET w = nope", "1054"),
		refusedWrite("INSERT INTO t SET k = 1, w = 1, v = x"),
		refusedWrite("INSERT INTO t SET w = 1, v = YEAR(at)"))
}
