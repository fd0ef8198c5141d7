package compat_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var roadsAndSigns = []string{
	"CREATE TABLE roads (id INT PRIMARY KEY, source INT, target INT, class INT, price DECIMAL(4, 1), " +
		"name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, KEY (source, class), KEY (price), KEY (name))",
	"CREATE TABLE signs (id INT PRIMARY KEY, road INT, class INT, kind ENUM('bus', 'rail'), " +
		"name VARCHAR(9) COLLATE utf8mb4_0900_bin, KEY (name))",
	"INSERT INTO roads VALUES (1, 1, 2, 7, 10, 'Ashby'), (2, 2, 3, NULL, 20, 'de Vere'), (3, 3, 3, 1, 30, 'Elstow')",
	"INSERT INTO signs VALUES (1, 1, 7, 'rail', 'Ashby'), (2, 2, NULL, 'rail', 'de Vere'), (3, 3, 2, 'bus', 'Elstow')",
}

func asked(query, want string) compattest.Case { return compattest.Case{Query: query, Want: want} }

func TestAJoinTestsEachConditionAndNoOther(t *testing.T) {
	compattest.Corrects(t, roadsAndSigns,
		asked("SELECT DISTINCT r.id FROM roads r JOIN signs s ON r.source BETWEEN s.id AND s.road WHERE r.class = 1", "3"),
		asked("SELECT r.id FROM signs s JOIN roads r ON r.price = 10 AND (r.source = s.id OR r.target = s.id)", "1; 1"),
		asked("SELECT COUNT(s.id) FROM roads r LEFT JOIN signs s ON s.road = r.id AND s.kind = 'rail'", "2"),
		asked("SELECT COUNT(*) FROM roads r JOIN signs s ON s.name = r.name", "3"),
		asked("SELECT a.id FROM signs a, signs b, signs c, roads r WHERE a.road = r.id AND b.road = r.id AND "+
			"c.road = r.id AND a.class > r.class", "3"),
		asked("SELECT r.id FROM roads r JOIN signs a ON a.class <=> r.class JOIN signs b ON b.class <=> r.class "+
			"ORDER BY 1", "1; 2"),
		asked("SELECT r.id FROM roads r JOIN signs s ON s.id = r.source WHERE NOT EXISTS (SELECT 1 FROM signs z "+
			"WHERE z.id = r.source AND z.id = r.target) ORDER BY 1", "1; 2"),
		asked("SELECT COUNT(*) FROM (SELECT * FROM signs) t JOIN (roads r LEFT JOIN signs s ON s.id = r.target) "+
			"ON t.id = s.road", "3"),
		asked("(WITH n AS (SELECT id FROM roads) SELECT COUNT(*) FROM n JOIN signs s ON s.id = n.id) UNION ALL "+
			"(WITH n AS (SELECT class FROM roads) SELECT COUNT(*) FROM n JOIN signs s ON s.id = n.class)", "3; 1"),
		asked("SELECT * FROM roads JOIN roads ON TRUE", "error: 1066"),
	)
}

func TestAJoinOnAColumnThatIsConstantThroughAnotherIsPlanned(t *testing.T) {
	compattest.Run(t, roadsAndSigns,
		asked("SELECT r.id FROM roads r JOIN signs s ON s.id = r.class WHERE r.target = 3 AND r.source = r.target", "3"))
}

func TestAJoinTellsTheColumnsOfATableFunction(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, roadsAndSigns...)
	conn.Must(t, "CALL dolt_commit('-Am', 'first')", "UPDATE roads SET class = 9 WHERE id = 2",
		"CALL dolt_commit('-Am', 'second')")
	assert.Equal(t, "de Vere",
		conn.Ask("SELECT s.name FROM dolt_diff('HEAD~1', 'HEAD', 'roads') d JOIN signs s ON s.road = d.to_id"))
}

func TestALateralTableInADerivedOneIsReadForEachRow(t *testing.T) {
	compattest.Run(t, roadsAndSigns, asked("SELECT * FROM (SELECT r.id, q.name FROM roads r JOIN LATERAL (SELECT "+
		"c.name FROM signs c JOIN (SELECT id FROM signs w WHERE w.road = r.id ORDER BY class LIMIT 1) x ON x.id = c.id"+
		") q) v ORDER BY id", "1,Ashby; 2,de Vere; 3,Elstow"))
}

func TestAnOrderIsLeftToAnIndexOnlyWhereThatKeepsTheRows(t *testing.T) {
	compattest.Corrects(t, roadsAndSigns,
		asked("SELECT id FROM (SELECT * FROM roads ORDER BY id DESC LIMIT 2) m ORDER BY id", "2; 3"),
		asked("SELECT id FROM (SELECT * FROM roads ORDER BY id DESC) m ORDER BY id", "1; 2; 3"),
		afterWrite("UPDATE roads AS r SET class = 0 WHERE price > 0 ORDER BY price DESC LIMIT 1",
			"SELECT id FROM roads WHERE class = 0", "3"),
	)
}

func TestAJoinOnEqualityNeverComparesAllPairs(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, roadsAndSigns...)
	for from, want := range map[string]string{
		"signs s LEFT JOIN roads r ON r.source = s.id WHERE s.id IN (1, 2)": "index: [roads.source,roads.class]",
		"signs s JOIN roads r ON r.id = s.road + 1 WHERE s.id = 1":          "index: [roads.id]",
		"signs s LEFT JOIN roads r ON r.id = s.road WHERE r.id = 1":         "filters: [{[1, 1]}]",
		"(SELECT id, name FROM roads) r WHERE r.id = 1":                     "filters: [{[1, 1]}]",
		"signs s JOIN roads r ON r.class = s.class AND r.target > s.road":   "HashJoin",
		"signs s JOIN roads r ON r.class <=> s.class":                       "HashJoin",
		"signs s JOIN roads r ON (r.class, r.target) = (s.class, s.road)":   "HashJoin",
		"signs s JOIN roads r ON r.class = s.class OR r.target = s.road":    "HashJoin",
	} {
		assert.Contains(t, conn.Ask("EXPLAIN PLAN SELECT * FROM "+from), want, from)
	}
	// The index of source may find most of the table, so the rows must come to be kept by both columns.
	assert.Contains(t, conn.Ask("EXPLAIN PLAN SELECT (SELECT COUNT(*) FROM roads r WHERE r.source = s.id AND "+
		"r.target = s.road) FROM signs s"), "Kept(by [r.source s.id r.target s.road])")
}

func TestATableIsNotJoinedByItsTenantAloneIfAKeyLeadsToIt(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	for table, rows := range map[string]int{"users": 300, "orders": 900, "parts": 600} {
		conn.Must(t, "CREATE TABLE "+table+" (id INT PRIMARY KEY, tenant INT, parent INT, state INT)",
			fmt.Sprintf("INSERT INTO %s WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) "+
				"SELECT i, 1, i, 1 FROM n", table, rows))
	}
	assert.NotRegexp(t, "(?s)users.*parts.*orders|parts.*users.*orders", conn.Ask("EXPLAIN PLAN SELECT COUNT(*) FROM users a "+
		"JOIN orders b ON b.parent = a.id AND b.tenant = a.tenant "+
		"JOIN parts c ON c.parent = b.id AND c.tenant = a.tenant WHERE a.state = 1"))
}

func TestACorrelatedInSearchesForTheSoughtValue(t *testing.T) {
	const query = "SELECT id FROM signs s WHERE s.road IN (SELECT r.id FROM roads r WHERE r.class > s.class - 5)"
	compattest.Run(t, roadsAndSigns, asked(query+" ORDER BY 1", "1; 3"))
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, roadsAndSigns...)
	assert.Contains(t, conn.Ask("EXPLAIN PLAN "+query), "index: [roads.id]")
}
