package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var numbersOfAllSizes = []string{
	"CREATE TABLE n (id INT PRIMARY KEY, big BIGINT, v DOUBLE, flags INT, d DECIMAL(6, 2), b " +
		"VARBINARY(3), s VARCHAR(9), c VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, KEY (s), KEY (c))",
	"INSERT INTO n VALUES (1, 1234567890123456789, -1.797e308, 16, 1, x'10', 'Ashby', 'Ashby'), " +
		"(2, 1234567890123456790, 1e-40, 17, NULL, '16', 'ashby', 'ashby'), (3, NULL, 1e70, 0, 2.5, " +
		"NULL, 'Brill', 'Brill')",
}

func TestAnIntegerEqualsOnlyItsOwnText(t *testing.T) {
	compattest.Corrects(t, numbersOfAllSizes,
		asked("SELECT id FROM n WHERE big = '1234567890123456790'", "2"),
		compattest.Case{
			Query: "SELECT id FROM n WHERE big < ?",
			Args:  []any{"1234567890123456790"},
			Want:  "1",
		},
		asked("SELECT id FROM n WHERE big IN ('1234567890123456790', '5')", "2"),
		afterWrite("DELETE FROM n WHERE big = '1234567890123456790'", "SELECT id FROM n", "1; 3"),
		asked("SELECT '10' BETWEEN 1 AND '9', '10' BETWEEN '2' AND 11", "0,1"),
	)
}

func TestADoubleOfAnySizeComparesWithADecimal(t *testing.T) {
	compattest.Corrects(t, numbersOfAllSizes,
		asked("SELECT v > -9999.5, v > 0.0, 0.5 > v, v IN (0.0, 1.5), d < 1e70 FROM n ORDER BY id",
			"0,0,1,0,1; 1,1,1,0,NULL; 1,1,0,0,1"),
		afterWrite("DELETE FROM n WHERE v BETWEEN -0.5 AND 0.5", "SELECT id FROM n", "1; 3"),
	)
}

func TestAHexLiteralIsANumberBesideOne(t *testing.T) {
	compattest.Corrects(t, numbersOfAllSizes,
		asked("SELECT flags = 0x10, flags IN (0x10, x'11'), flags BETWEEN 0x01 AND 0x10, CASE flags "+
			"WHEN 0x11 THEN 1 END, NULLIF(flags, 0x10), b = 0x10, flags = _binary'16' FROM n ORDER BY id",
			"1,1,1,NULL,NULL,1,1; 0,1,0,1,17,0,0; 0,0,0,NULL,0,NULL,0"),
		afterWrite("DELETE FROM n WHERE flags & 0x10 <> 0x10", "SELECT id FROM n", "1; 2"),
		afterWrite("CREATE TABLE k (a INT, CHECK (a <> 0x11))", "INSERT INTO k VALUES (17)", "error: 3819"),
	)
}

func TestAListOfRowsHeedsNulls(t *testing.T) {
	compattest.Corrects(t, numbersOfAllSizes,
		asked("SELECT id FROM n WHERE (id, d) NOT IN ((1, 5), (2, 7)) ORDER BY id", "1; 3"),
		asked("SELECT id FROM n WHERE (id, d) IN ((3, 9), (2, NULL))", ""),
		asked("SELECT (id, c) IN ((1, 'ASHBY'), (2, NULL)), d IN (1, 2.5), d IN (NULL, 1) FROM n ORDER BY id",
			"1,1,1; NULL,NULL,NULL; 0,1,NULL"),
	)
}

func TestACollateClauseHoldsOnAnIndexedColumn(t *testing.T) {
	compattest.Corrects(t, numbersOfAllSizes,
		asked("SELECT id FROM n WHERE s = 'ashby' COLLATE utf8mb4_0900_ai_ci ORDER BY id", "1; 2"),
		asked("SELECT id FROM n WHERE c = 'ashby' COLLATE utf8mb4_0900_bin", "2"),
		asked("SELECT id FROM n WHERE s IN ('ashby' COLLATE utf8mb4_0900_ai_ci, 'brill') ORDER BY id",
			"1; 2; 3"),
		asked("SELECT id FROM n WHERE s = CONCAT('ash' COLLATE utf8mb4_0900_ai_ci, 'by') ORDER BY id", "1; 2"),
		afterWrite("DELETE FROM n WHERE s <> 'ashby' COLLATE utf8mb4_0900_ai_ci",
			"SELECT id FROM n ORDER BY id",
			"1; 2"),
	)
}

func TestASimpleCaseComparesJSONAsText(t *testing.T) {
	compattest.Corrects(t, nil,
		asked("SELECT CASE JSON_EXTRACT('{\"a\": null}', '$.a') WHEN 'null' THEN 'none' ELSE 'some' END",
			"none"),
	)
}

func TestAConstantEndsARangeOnlyIfItsColumnHoldsIt(t *testing.T) {
	compattest.Corrects(t, threePairs,
		asked("SELECT id FROM a WHERE x <> '1.1' ORDER BY id", "1; 2; 3"),
		asked("SELECT id FROM a WHERE d < 18446744073709551615 ORDER BY id", "1; 2; 3"),
		asked("SELECT id FROM a WHERE s = 0x62 ORDER BY id", "2; 3"),
	)
}
