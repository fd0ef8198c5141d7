package table

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

func TestAnOldDefinitionTakesOnlyRowsOnWhichAQueryAgrees(t *testing.T) {
	const member = "JSON_UNQUOTE(JSON_EXTRACT(s, '$.k'))"
	for _, c := range []struct{ typ, formula, agreed, disputed string }{
		{"JSON", member + " <> ''", `{"k": "a "}`, `{"k": " "}`},
		{"JSON", member + " NOT IN ('a', 'b')", `{"k": "A"}`, `{"k": "a "}`},
		{"JSON", "NULLIF(" + member + ", 'a') IS NULL", `{"k": "a"}`, `{"k": "a "}`},
		{"JSON", "(" + member + ", 1) = ('a', 1)", `{"k": "a"}`, `{"k": "a "}`},
		{"VARCHAR(9) COLLATE utf8mb4_general_ci", "s <> UNHEX('41')", "b", "a"},
		{"VARCHAR(9) COLLATE utf8mb4_turkish_ci", "LENGTH(UPPER(s)) = 1", "a", "i"},
		{"VARCHAR(20)", "s NOT IN (DATE('2020-01-01'), '2024-01-01')", "2023-01-01", "2024-1-1"},
	} {
		formula := "(" + c.formula + ")"
		inColumn := func(d *layout.Definition) { d.Columns[2].Default = formula }
		for place, change := range map[string]func(*layout.Definition){
			"CHECK (id > 0)":            func(d *layout.Definition) { d.Checks[0].Expression = formula },
			"g INT AS (id + 1) STORED":  inColumn,
			"g INT AS (id + 1) VIRTUAL": inColumn,
			"g INT DEFAULT (id + 1)":    inColumn,
		} {
			f := newFixture(t)
			s := f.open(storedAs(f, change, "CREATE TABLE t (id INT PRIMARY KEY, s "+c.typ+", "+place+")"))
			assert.Equal(t, "1 affected", s.ask("INSERT INTO t (id, s) VALUES (1, '"+c.agreed+"')"), formula+place)
			assert.Contains(t, s.ask("INSERT INTO t (id, s) VALUES (2, '"+c.disputed+"')"), "define it again", formula+place)
			if place != "g INT DEFAULT (id + 1)" {
				assert.Contains(t, s.ask("UPDATE t SET s = '"+c.disputed+"'"), "define it again", formula+place)
			}
		}
	}
}

func TestAnOldDefinitionTakesNoRowWhoseNumberItRoundsToAMember(t *testing.T) {
	for _, formula := range []string{"(NULLIF(d, e) IS NULL)", "(CASE e WHEN d THEN 1 ELSE 0 END)", "(CASE d WHEN e THEN 1 ELSE 0 END)"} {
		for _, place := range []string{"AS (id + 1) STORED", "AS (id + 1) VIRTUAL", "DEFAULT (id + 1)"} {
			f := newFixture(t)
			s := f.open(storedAs(f, func(d *layout.Definition) { d.Columns[3].Default = formula },
				"CREATE TABLE t (id INT PRIMARY KEY, e ENUM('z','a'), d DECIMAL(3,1), g INT "+place+")"))
			assert.Equal(t, "2 affected", s.ask("INSERT INTO t (id, e, d) VALUES (1, 'a', 2), (2, 'z', 2.1)"), formula+place)
			for _, write := range []string{
				"INSERT INTO t (id, e, d) VALUES (3, 'a', 2.1)", "INSERT INTO t VALUES (3, 'a', 2.1, DEFAULT)",
				"UPDATE t SET d = 2.1, g = DEFAULT", "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE d = 2.1, g = DEFAULT",
			} {
				assert.Contains(t, s.ask(write), "define it again", formula+place+write)
			}
			assert.Equal(t, "1", s.ask("SELECT id FROM t WHERE g"), formula+place)
		}
		for check, agreed := range map[string]string{formula: "2", "(NOT " + formula + ")": "1"} {
			f := newFixture(t)
			s := f.open(storedAs(f, func(d *layout.Definition) { d.Checks[0].Expression = check },
				"CREATE TABLE t (id INT PRIMARY KEY, e ENUM('z','a'), d DECIMAL(3,1), CHECK (id > 0))"))
			assert.Equal(t, "1 affected", s.ask("INSERT INTO t VALUES (1, 'a', "+agreed+")"), check)
			assert.Contains(t, s.ask("INSERT INTO t VALUES (2, 'a', 2.1)"), "t_chk", check)
			assert.Contains(t, s.ask("UPDATE t SET d = 2.1"), "t_chk", check)
		}
	}
}
