package compat_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var twinViews = func() (setup []string) {
	setup = []string{"CREATE TABLE t (id INT PRIMARY KEY, day DATE, name VARCHAR(9))", "INSERT INTO t VALUES (1, '2024-03-01', 'Ann')"}
	for _, view := range [][2]string{{"loose", "utf8mb4_0900_ai_ci"}, {"exact", "utf8mb4_0900_bin"}} {
		setup = append(setup, "SET NAMES utf8mb4 COLLATE "+view[1], "CREATE VIEW "+view[0]+
			" AS SELECT 'Open' = 'open' AS same, IF(id, 'Open', 'Paid') AS state, DAYNAME(day) AS weekday, name, "+
			"(SELECT COUNT(*) FROM t WHERE LOWER('March') = 'MARCH') AS days, "+
			"(SELECT COUNT(*) FROM (SELECT 'a' UNION SELECT 'A') u) AS letters, CAST(name AS CHAR) = 'ANN' AS cast FROM t")
	}
	return setup
}()

func TestAViewKeepsItsMakersCollation(t *testing.T) {
	for _, reader := range []string{"utf8mb4_0900_bin", "utf8mb4_0900_ai_ci", "utf8mb4_general_ci"} {
		compattest.Run(t, append(slices.Clone(twinViews), "SET NAMES utf8mb4 COLLATE "+reader),
			asked("SELECT l.same, e.same, l.days, e.days, l.letters, e.letters, l.cast, e.cast FROM loose l, exact e", "1,0,1,0,1,2,1,1"),
			asked("SELECT COLLATION(state), COLLATION(weekday) FROM loose", "utf8mb4_0900_ai_ci,"+reader),
			asked("SELECT COUNT(*) FROM exact WHERE state = 'open' OR name = 'ann'", "0"),
			asked("SELECT (SELECT same FROM loose), 1 IN (SELECT days FROM exact)", "1,0"),
			compattest.Case{
				Setup: []string{
					lenientConnection, `CREATE VIEW listed AS SELECT x FROM JSON_TABLE('["a"]', '$[*]' COLUMNS (x CHAR(1) PATH '$')) j ` +
						"WHERE FIELD(x, 'A') > 0", "SET NAMES utf8mb4 COLLATE " + reader,
				},
				Query: "SELECT COUNT(*) FROM listed", Want: "1",
			},
			compattest.Case{
				Setup: []string{
					lenientConnection, `CREATE VIEW padded AS SELECT JSON_UNQUOTE('"a "') = 'a' AS same`,
					"SET NAMES utf8mb4 COLLATE " + reader,
				},
				Query: "SELECT same FROM padded", Want: "1",
			},
			afterWrite("CREATE VIEW outer_view AS SELECT same FROM loose", "SELECT * FROM outer_view", "1"),
			afterWrite("CREATE TABLE copied AS SELECT same FROM exact", "SELECT * FROM copied", "0"))
	}
}

// MySQL refuses this.
func TestAViewsTextDecidesBesideAReadersLiteral(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, twinViews...)
	conn.Must(t, lenientConnection)
	assert.Equal(t, "1,0", conn.Ask("SELECT state = 'open', 'open ' = state FROM loose"))
}

func TestOnlyAViewThatNeedsItsCollationRecordsIt(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, twinViews...)
	conn.Must(t, lenientConnection, "CREATE VIEW plain AS SELECT id, CONCAT(name, '!') AS name FROM t WHERE name IN ('a', 'b') AND day > '2024-01-01'",
		"CREATE VIEW sorted AS SELECT id FROM t ORDER BY IF(id, 'a', 'B')", "CREATE VIEW counted AS SELECT COUNT(DISTINCT IF(id, 'a', 'A')) AS n FROM t")
	assert.Equal(t, "counted,utf8mb4_general_ci; exact,utf8mb4_0900_bin; loose,utf8mb4_0900_ai_ci; plain,NULL; sorted,utf8mb4_general_ci",
		conn.Ask("SELECT name, extra->>'$.CollationConnection' FROM dolt_schemas ORDER BY name"))
	// A dump makes each view again under the collation that it is shown with.
	for view, collation := range map[string]string{"loose": "utf8mb4_0900_ai_ci", "exact": "utf8mb4_0900_bin", "plain": "utf8mb4_0900_bin"} {
		shown := conn.Ask("SHOW CREATE VIEW " + view)
		assert.True(t, strings.HasSuffix(shown, ","+collation), shown)
		assert.NotContains(t, shown+conn.Ask("SHOW CREATE TABLE "+view), "made under")
	}
	assert.Equal(t, "SELECT id FROM t ORDER BY IF(id, 'a', 'B'),utf8mb4_general_ci",
		conn.Ask("SELECT view_definition, collation_connection FROM information_schema.views WHERE table_name = 'sorted'"))
}
