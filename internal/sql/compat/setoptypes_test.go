package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var trains = []string{
	"CREATE TABLE trains (id INT PRIMARY KEY, leaves TIME, day DATE, code VARBINARY(3), state " +
		"ENUM('new', 'paid', 'done'))",
	"INSERT INTO trains VALUES (1, '07:45:00', '2024-06-01', x'c0ffee', 'new'), (2, NULL, NULL, " +
		"NULL, 'done')",
}

func TestASetOperationKnowsItsColumnsByPlace(t *testing.T) {
	compattest.Corrects(t, trains,
		asked("SELECT 70, 1, 1 UNION ALL SELECT 80, 2, 3 UNION ALL SELECT 900, 300, 4",
			"70,1,1; 80,2,3; 900,300,4"),
		compattest.Case{
			Query: "SELECT ?, ? UNION ALL SELECT ?, ?",
			Args:  []any{1, 10, 300, 400},
			Want:  "1,10; 300,400",
		},
		asked("SELECT 'b', id FROM trains UNION ALL SELECT 'a', id FROM trains ORDER BY 1, 2",
			"a,1; a,2; b,1; b,2"),
		asked("SELECT id, id FROM trains UNION ALL SELECT 1, 30 ORDER BY 2 DESC LIMIT 1", "1,30"),
		asked("(SELECT id FROM trains UNION SELECT 5 ORDER BY 1) UNION ALL SELECT 3 ORDER BY 1 DESC",
			"5; 3; 2; 1"),
		asked("SELECT 1 UNION SELECT 2 ORDER BY 2", "error: 1054"),
	)
}

func TestASetOperationKeepsValuesOfAnyTwoTypes(t *testing.T) {
	compattest.Corrects(t, trains,
		asked("SELECT t, HEX(c) FROM (SELECT NULL AS t, NULL AS c UNION ALL SELECT leaves, code FROM "+
			"trains WHERE id = 1) u",
			"NULL,NULL; 07:45:00,C0FFEE"),
		asked("SELECT leaves, day FROM trains WHERE id = 1 UNION ALL SELECT 'none', 'none'",
			"07:45:00,2024-06-01; none,none"),
		asked("SELECT state FROM trains UNION ALL SELECT state FROM trains ORDER BY state LIMIT 1", "done"),
	)
}

func TestATableOfValuesHoldsAllItsRows(t *testing.T) {
	compattest.Corrects(t, nil,
		asked("SELECT * FROM (VALUES ROW(1, 10), ROW(300, 2000)) batch (id, price)", "1,10; 300,2000"),
		asked("SELECT MAX(price) FROM (VALUES ROW(1, NULL), ROW(2, 1), ROW(300, 2000.5)) batch (id, "+
			"price) WHERE id > 127",
			"2000.5"),
	)
}

func TestARecursiveTableHasTheTypesOfItsFirstQuery(t *testing.T) {
	compattest.Corrects(t, nil,
		asked("WITH RECURSIVE y (n, fee) AS (SELECT 0, CAST(10.10 AS DECIMAL(8, 2)) UNION ALL SELECT n "+
			"+ 1, fee * 1.045 FROM y WHERE n < 3) SELECT fee FROM y",
			"10.10; 10.55; 11.02; 11.52"),
	)
}

func TestARecursiveTableMayBeReadTwice(t *testing.T) {
	compattest.Run(t, nil,
		asked("WITH RECURSIVE tree (id, parent) AS (SELECT 1, 0 UNION ALL SELECT id * 2 + side, id "+
			"FROM tree JOIN (SELECT 0 AS side UNION SELECT 1) s WHERE id < 3) SELECT a.id FROM tree "+
			"a WHERE NOT EXISTS (SELECT 1 FROM tree b WHERE b.parent = a.id) ORDER BY 1",
			"3; 4; 5"),
	)
}

func TestEachQueryOfAUnionIsConvertedOnceToTheTypeOfAll(t *testing.T) {
	compattest.Run(t, nil,
		asked("SELECT 8080 UNION ALL SELECT 1.50 UNION ALL SELECT 'x'", "8080; 1.50; x"),
		asked("SELECT 8080 UNION SELECT 1.50 UNION SELECT 'x'", "8080; 1.50; x"),
		asked("SELECT 'x' UNION ALL (SELECT 8080 UNION ALL SELECT 1.50)", "x; 8080; 1.50"),
		asked("(SELECT 8080 UNION SELECT 1.50) UNION ALL SELECT 'x'", "8080.00; 1.50; x"),
		asked("SELECT 1 UNION ALL SELECT 2.5 UNION ALL SELECT NULL UNION ALL SELECT 3 ORDER BY 1", "NULL; 1.0; 2.5; 3.0"),
		asked("SELECT 'x'"+strings.Repeat(" UNION SELECT 0.25 UNION SELECT 9007199254740993 UNION SELECT 1e-3", 8),
			"x; 0.25; 9007199254740993; 0.001"),
	)
}

func TestARecursionKeepsBitsAndFloatsNarrow(t *testing.T) {
	const tree = "WITH RECURSIVE r AS (SELECT * FROM n WHERE up IS NULL UNION ALL SELECT n.id, n.up, n.active, %s " +
		"FROM n JOIN r ON n.up = r.id) SELECT LENGTH(CONCAT(active)), CONCAT(weight) FROM r"
	compattest.Run(t, []string{
		"CREATE TABLE n (id INT, up INT, active BIT(1), weight FLOAT)", "INSERT INTO n VALUES (1, NULL, 1, 2.2), (2, 1, 1, 2.2)",
	},
		asked(fmt.Sprintf(tree, "n.weight"), "1,2.2; 1,2.2"), asked(fmt.Sprintf(tree, "r.weight + n.weight"), "1,2.2; 1,4.4"),
		asked(fmt.Sprintf(tree, "r.weight * 1e39"), "error: 1264"),
	)
}
