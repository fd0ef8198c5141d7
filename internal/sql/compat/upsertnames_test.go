package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnUpsertReadsTheColumnsOfItsQuerysTablesAndNoAlias(t *testing.T) {
	const into, then, both = "INSERT INTO totals ", " ON DUPLICATE KEY UPDATE ", "SELECT 1, qty * price AS price, price AS unit FROM sold"
	upserted := func(query, assignments, want string) compattest.Case {
		return afterWrite(into+query+then+assignments, "SELECT total, last FROM totals WHERE id = 1", want)
	}
	const summed = "total = total + VALUES(total)"
	compattest.Corrects(t, []string{
		"CREATE TABLE sold (id INT PRIMARY KEY, qty INT, price INT)", "INSERT INTO sold VALUES (1, 3, 10), (2, 4, 20)",
		"CREATE TABLE totals (id INT PRIMARY KEY, total INT, last INT)", "INSERT INTO totals VALUES (1, 100, 0)",
	},
		upserted(both+" ORDER BY id", "last = price", "100,20"),
		upserted(both+" ORDER BY unit DESC", "total = price, last = sold.price", "10,10"),
		upserted("SELECT id, qty * price AS price, price FROM sold", "last = price", "100,10"),
		upserted("SELECT s.id, s.qty AS total, 0 FROM sold s", "total = total + s.qty", "103,0"),
		upserted("SELECT id, SUM(qty) AS total, 0 FROM sold GROUP BY id", summed, "103,0"),
		upserted("SELECT id, qty AS total, 0 FROM sold UNION SELECT 1, 5, 0", summed, "108,0"),
		upserted("SELECT * FROM (SELECT id, SUM(qty) AS total, 7 AS k FROM sold GROUP BY id) d", "total = d.total, last = k", "3,7"),
		failingWrite(into+"SELECT * FROM (SELECT 1, 2 AS total, 3) d"+then+summed, "1052"),
		refusedWrite(into+"SELECT id, qty * price AS price, 0 FROM sold"+then+"last = price"),
		refusedWrite(into+both+then+"last = (SELECT price)"),
	)
}
