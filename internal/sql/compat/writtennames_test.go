package compat_test

import (
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAResultIsNamedAsItWasWritten(t *testing.T) {
	named := func(name, query, want string) compattest.Case {
		return asked("SELECT `"+name+"` FROM ("+query+") q", want)
	}
	compattest.Run(t, []string{"CREATE TABLE t (größe INT, s VARCHAR(9))", "INSERT INTO t VALUES (4, 'a')"},
		named("SUM(größe)", "SELECT COUNT(*), SUM(größe) FROM t", "4"),
		named("größe+1", "SELECT DISTINCT größe+1, t.* FROM t", "5"),
		named("(SELECT MAX(größe) FROM t)", "SELECT 1, (SELECT MAX(größe) FROM t)", "4"),
		named("CAST(1 AS SIGNED INT)", "SELECT CAST(1 AS SIGNED INT)", "1"),
		named("DATE '2024-01-31'", "SELECT 5--3, DATE '2024-01-31'", "2024-01-31"),
		asked("  WITH w AS (SELECT s, größe+1 FROM t) SELECT `größe+1` FROM w UNION SELECT 7", "5; 7"),
		named("5--3", "SELECT 5--3, DATE '2024-01-31'", "8"),
	)
}

func TestAViewKeepsTheWrittenNamesOfItsResults(t *testing.T) {
	long := "größe" + strings.Repeat("+0", 40)
	var cases []compattest.Case
	for query, names := range map[string]string{
		"SELECT größe+1 FROM t": "größe+1",
		"SELECT SUM(größe), 'a', 1 + 1, CAST(1 AS SIGNED INT) FROM t":               "SUM(größe)|a|1 + 1|CAST(1 AS SIGNED INT)",
		"SELECT 5--3, DATE '2024-01-31', 1 MEMBER OF ('[1]')":                       "5--3|DATE '2024-01-31'|1 MEMBER OF ('[1]')",
		"SELECT (SELECT MAX(größe) FROM t), s FROM t":                               "(SELECT MAX(größe) FROM t)|s",
		"SELECT * FROM (SELECT größe+1, s FROM t) d":                                "größe+1|s",
		"WITH w AS (SELECT s, -LENGTH(s) FROM t) SELECT * FROM w UNION SELECT 1, 2": "s|-LENGTH(s)",
		"SELECT MAX(größe) FROM t HAVING MAX(größe) > 0 ORDER BY MAX(größe)":        "MAX(größe)",
		"SELECT s, " + long + ", '', 'a ' FROM t":                                   "s|Name_exp_2|Name_exp_3|Name_exp_4",
		"SELECT *, " + long + " FROM t":                                             "größe|s|Name_exp_3",
		"SELECT * FROM (SELECT s, db.t." + long + " FROM db.t) d":                   "s|Name_exp_2",
	} {
		const list = "SELECT GROUP_CONCAT(column_name ORDER BY ordinal_position SEPARATOR '|') " +
			"FROM information_schema.columns WHERE table_schema = 'db' AND table_name = 'v'"
		cases = append(cases, afterWrite("CREATE VIEW v AS "+query, list, names),
			afterAll(list, names, "CREATE VIEW v AS SELECT 1", "ALTER VIEW v AS "+query),
			afterWrite("CREATE VIEW v AS "+query, "SELECT COUNT(*) > 0 FROM v", "1"))
	}
	compattest.Run(t, []string{"CREATE TABLE t (größe INT, s VARCHAR(9))", "INSERT INTO t VALUES (4, 'a')"}, cases...)
}
