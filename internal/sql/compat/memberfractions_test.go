package compat_test

import (
	"fmt"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// Only in the first row do the numbers equal the members.
var membersAndFractions = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, e ENUM('z','a'), s SET('z','a'), d DOUBLE, f FLOAT, p DOUBLE(5,2), c DECIMAL(5,2), n INT)",
	`INSERT INTO t VALUES (1,'a','a',2,2,2,2,0), (2,'a','a',2.1,2.1,2.1,2.1,0), (3,'a','a',1.6,1.6,1.6,1.6,0),
		(4,'z','',0.2,0.2,0.2,0.2,0)`,
}

func TestAFractionMatchesNoMember(t *testing.T) {
	var cases []compattest.Case
	for _, pair := range [][2]string{{"e", "d"}, {"e", "c"}, {"s", "f"}, {"s", "c + 0"}, {"e", "p"}, {"e", "(SELECT d)"}} {
		for _, form := range []string{"CASE %s WHEN 77 THEN 2 WHEN %s THEN 1 ELSE 0 END", "NULLIF(%s, %s) IS NULL"} {
			query := fmt.Sprintf("SELECT "+form+", "+form+" FROM t ORDER BY id", pair[0], pair[1], pair[1], pair[0])
			cases = append(cases, compattest.Case{Query: query, Want: "1,1; 0,0; 0,0; 0,0"})
		}
	}
	compattest.Run(t, membersAndFractions, append(cases,
		compattest.Case{Query: "SELECT NULLIF(e, d), NULLIF(d, e), NULLIF(c, s) FROM t WHERE id = 2", Want: "a,2.1,2.10"},
		compattest.Case{Query: "SELECT CASE e WHEN d THEN 1 WHEN '2' THEN 2 WHEN 'a' THEN 3 END FROM t ORDER BY id", Want: "1; 3; 3; NULL"},
	)...)
}

func TestAFractionMatchesNoMemberInAnyClause(t *testing.T) {
	const marked = "SELECT id FROM t WHERE n"
	for _, matches := range []string{"CASE %s WHEN %s THEN 1 ELSE 0 END", "(NULLIF(%s, %s) IS NULL)"} {
		inTable := fmt.Sprintf(matches, "e", "d")
		ofSubqueries := fmt.Sprintf(matches, "(SELECT e FROM t WHERE id = 2)", "(SELECT d FROM t WHERE id = 2)")
		compattest.Run(t, membersAndFractions,
			compattest.Case{Query: "SELECT id FROM t WHERE " + inTable, Want: "1"},
			compattest.Case{Query: "SELECT SUM(" + inTable + ") FROM t", Want: "1"},
			afterWrites(marked, "1", "UPDATE t SET n = "+inTable),
			afterWrites("SELECT COUNT(*) FROM t", "3", "DELETE FROM t WHERE "+inTable),
			afterWrites(marked, "1", "INSERT INTO t (id) VALUES (1), (2) ON DUPLICATE KEY UPDATE n = "+inTable),
			afterWrites("SELECT id FROM u WHERE m", "1", "CREATE TABLE u AS SELECT id, "+inTable+" AS m FROM t"),
			compattest.Case{Query: "SELECT " + inTable + ", COUNT(*) FROM t GROUP BY " + inTable + " ORDER BY 1", Want: "0,3; 1,1"},
			afterWrites("SELECT id FROM v WHERE m", "1", "CREATE VIEW v AS SELECT id, "+inTable+" AS m FROM t"),
			afterWrites("SELECT @m", "0", "SET @m = "+ofSubqueries),
			afterWrites("SELECT m FROM u", "0", "CREATE TABLE u (m INT)", "INSERT INTO u VALUES ("+ofSubqueries+")"))
	}
}

func TestANewDefinitionMayNotRoundANumberToAMember(t *testing.T) {
	compattest.Run(t, membersAndFractions,
		refusedWrite("CREATE TABLE u (e ENUM('z','a'), d DOUBLE, CHECK (NULLIF(d, e) IS NOT NULL))"),
		refusedWrite("CREATE TABLE u (e ENUM('z','a'), d DOUBLE, g INT DEFAULT (CASE e WHEN d THEN 1 END))"),
		refusedWrite("ALTER TABLE t ADD CHECK (CASE e WHEN d THEN 1 END = 1)"),
		refusedWrite("ALTER TABLE t ALTER n SET DEFAULT (CASE e WHEN d THEN 1 END)"),
		refusedWrite("ALTER TABLE t ADD g INT AS (CASE c WHEN s THEN 1 END) STORED"),
		refusedWrite("CREATE INDEX i ON t ((CASE e WHEN c THEN 1 END))"),
		afterWrites("SELECT id FROM t WHERE g", "1", "ALTER TABLE t ADD g INT AS (CASE WHEN e = d THEN 1 END) STORED"),
		afterWrites("SELECT id FROM t WHERE g", "4", "ALTER TABLE t ADD g INT AS (CASE e WHEN 2.1 THEN 1 WHEN 1.0 THEN 1 END) STORED"))
}
