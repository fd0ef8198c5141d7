package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// TestWritesSearchTheIndexesThatReadsDo, in package server, counts what these statements read.
func TestSearchingWritesChangeTheRightRows(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, v INT DEFAULT 0, s VARCHAR(9), w VARCHAR(9) COLLATE " +
			"utf8mb4_0900_ai_ci, n INT," +
			" g INT AS (-id) VIRTUAL, KEY (s), KEY (w), KEY (n), KEY (g))",
		`INSERT INTO t (id, s, w, n) VALUES (1, 'a_b', 'Éa', 10), (2, 'axb', 'eb', NULL), (3, 'a%', 'f', 30),
			(4, 'a\\b', '10', 12), (5, '10', 'E', 1)`,
	}
	var cases []compattest.Case
	for clause, want := range map[string]string{
		`WHERE s LIKE 'a\\_b'`:                                  "1",
		`WHERE s LIKE 'a\\_%'`:                                  "1",
		`WHERE s LIKE 'a\\%'`:                                   "3",
		`WHERE s LIKE 'a\\\\%'`:                                 "4",
		`WHERE s LIKE CONCAT('a\\_', '%')`:                      "1",
		`WHERE s LIKE 'a!%%' ESCAPE '!'`:                        "3",
		`WHERE s LIKE 'a_b'`:                                    "1; 2; 4",
		`WHERE w NOT LIKE 'É_'`:                                 "3; 4; 5",
		`WHERE s NOT LIKE 'a%'`:                                 "5",
		`WHERE w LIKE 'e%'`:                                     "1; 2; 5",
		`WHERE n LIKE '1%'`:                                     "1; 4; 5",
		`WHERE n NOT BETWEEN 10 AND 12`:                         "3; 5",
		`WHERE n NOT BETWEEN NULL AND 12`:                       "3",
		`WHERE NOT (n > 10 OR id = 5)`:                          "1",
		`WHERE n BETWEEN '9' AND '11'`:                          "1",
		`WHERE id = 1 AND 0.1 + 0.2 = 0.3`:                      "1",
		`WHERE id = 1 AND 'a' = 'A' COLLATE utf8mb4_0900_ai_ci`: "1",
		`WHERE id > 0 AND (v, n) IN (SELECT 0, 10 UNION SELECT 1, 30 UNION SELECT NULL, 12)`: "1",
		`WHERE 1 = 0`:                                    "",
		`WHERE NULL ORDER BY id LIMIT 1`:                 "",
		`WHERE TRUE`:                                     "1; 2; 3; 4; 5",
		`WHERE g BETWEEN -2 AND -1`:                      "1; 2",
		`ORDER BY g LIMIT 2`:                             "4; 5",
		`ORDER BY n LIMIT 2`:                             "2; 5",
		`ORDER BY n DESC LIMIT 2`:                        "3; 4",
		`ORDER BY w DESC LIMIT 2`:                        "2; 3",
		`ORDER BY v, id DESC LIMIT 1`:                    "5",
		`ORDER BY id LIMIT 0`:                            "",
		`WHERE n IN (1, 30, 12) ORDER BY n DESC LIMIT 2`: "3; 4",
	} {
		cases = append(cases,
			compattest.Case{Query: "SELECT id FROM (SELECT id FROM t " + clause + ") AS d ORDER BY id", Want: want},
			compattest.Case{
				Setup: []string{"UPDATE t SET v = 1 " + clause},
				Query: "SELECT id FROM t WHERE v = 1 ORDER BY id", Want: want,
			},
			compattest.Case{
				Setup: []string{"CREATE TABLE u (id INT)", "INSERT INTO u SELECT id FROM t", "DELETE FROM t " + clause},
				Query: "SELECT id FROM u WHERE id NOT IN (SELECT id FROM t) ORDER BY id", Want: want,
			})
	}
	compattest.Run(t, setup, append(cases, compattest.Case{
		Setup: []string{"UPDATE t SET id = id + 1 ORDER BY id DESC"},
		Query: "SELECT MIN(id), MAX(id) FROM t", Want: "2,6",
	})...)
}

// A collation that pads with spaces sorts 'ap\t' before 'ap', so the matches of a prefix do not start at the prefix.
func TestALikeOnAnIndexFindsBothEndsOfItsRange(t *testing.T) {
	for _, collation := range []string{"utf8mb4_bin", "utf8mb4_general_ci", "utf8mb4_0900_bin", "utf8mb4_0900_ai_ci"} {
		t.Run(collation, func(t *testing.T) {
			compattest.Run(t, []string{
				"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9) COLLATE " + collation + ", KEY (s))",
				`INSERT INTO t VALUES (1, 'ap'), (2, 'ap\t'), (3, 'ap '), (4, 'apple'), (5, 'ap😀'), (6, 'ap\0'),
					(7, 'aq'), (8, 'aq\t'), (9, 'ao😀'), (10, 'a')`,
			}, compattest.Case{Query: "SELECT id FROM t WHERE s LIKE 'ap%' ORDER BY id", Want: "1; 2; 3; 4; 5; 6"})
		})
	}
}

var threePairs = []string{
	"CREATE TABLE a (id INT PRIMARY KEY, x INT, y INT, s VARCHAR(9) COLLATE utf8mb4_general_ci, " +
		"d DECIMAL(4, 2), KEY (x), KEY (d))",
	"INSERT INTO a VALUES (1, 2, 3, 'a', 1), (2, 1, 1, 'B', 2), (3, 1, 2, 'b', 3)",
}

func TestAWriteOfOneTableFindsItsColumnsAfterAWith(t *testing.T) {
	compattest.Run(t, threePairs,
		afterWrite("WITH w AS (SELECT 1) UPDATE a SET y = 9 WHERE id = 1 OR id = 7",
			"SELECT id, y FROM a ORDER BY id",
			"1,9; 2,1; 3,2"),
		afterWrite("WITH w AS (SELECT 1) DELETE FROM a WHERE id + 0 = 1", "SELECT id FROM a ORDER BY id", "2; 3"),
		afterWrite("WITH w AS ((SELECT 1 AS q)) DELETE FROM a z WHERE z.id IN (SELECT q FROM w)",
			"SELECT id FROM a ORDER BY id",
			"2; 3"),
	)
}
