package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAUniqueKeyMergesAsAPrimaryKeyDoes(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		onBoth := func(statement string) {
			c.must(strings.ReplaceAll(statement, "$t", "keyed"), strings.ReplaceAll(statement, "$t", "keyless"))
		}
		edit := func(count int) {
			for range count {
				onBoth([]string{
					fmt.Sprintf("DELETE FROM $t WHERE id = %d", random.IntN(40)),
					fmt.Sprintf("UPDATE $t SET a = %d WHERE id %% 9 = %d", random.IntN(3), random.IntN(9)),
					fmt.Sprintf("UPDATE $t SET b = %d WHERE id %% 7 = %d", random.IntN(3), random.IntN(7)),
					fmt.Sprintf("REPLACE INTO $t (id, a, b) VALUES (%d, %d, 0)", random.IntN(44), random.IntN(2)),
				}[random.IntN(4)])
			}
		}
		c.must("DROP TABLE IF EXISTS keyed, keyless", "CREATE TABLE keyed (id INT PRIMARY KEY, a INT, b INT)",
			"CREATE TABLE keyless (id INT NOT NULL UNIQUE, a INT, b INT, KEY (a))")
		onBoth("INSERT INTO $t WITH RECURSIVE n (i) AS (SELECT 0 UNION SELECT i + 1 FROM n WHERE i < 39) " +
			"SELECT i, 0, 0 FROM n")
		c.must("CALL dolt_branch('-f', 'e')")
		altered := random.IntN(4)
		for side, branch := range []string{"e", "main"} {
			c.must(fmt.Sprintf("CALL dolt_checkout('%s')", branch))
			edit(1 + random.IntN(10))
			if side == altered {
				onBoth("ALTER TABLE $t " + []string{"ADD c INT DEFAULT 5", "MODIFY id BIGINT NOT NULL"}[random.IntN(2)])
			}
		}
		c.must(fmt.Sprintf("CALL dolt_merge('e', '%s')", []string{"--ours", "--theirs"}[seed%2]))
		assert.Equal(t, c.ask("SELECT * FROM keyed ORDER BY id"), c.ask("SELECT * FROM keyless ORDER BY id"),
			"seed %d", seed)
	}
}

func TestBranchesMergeAcrossAWidening(t *testing.T) {
	for _, w := range []struct{ narrow, wide, old, edited, large string }{
		{"ENUM('2','1')", "ENUM('2','1','3')", "'1'", "'2'", "'3'"},
		{"SET('a','b')", "SET('a','b','c')", "'a'", "'a,b'", "'b,c'"},
		{"SMALLINT", "INT", "-1", "2", "70000"},
		{"TINYINT(1)", "SMALLINT", "0", "1", "300"},
		{"INT UNSIGNED", "BIGINT", "1", "4000000000", "-1"},
		{"VARCHAR(3)", "VARCHAR(300)", "'a'", "'b'", "'long'"},
		{"CHAR(3)", "VARCHAR(9)", "'a'", "'b'", "'long'"},
		{"VARCHAR(3)", "TEXT", "'a'", "'b'", "REPEAT('x', 5000)"},
		{"TEXT", "LONGTEXT", "REPEAT('a', 5000)", "REPEAT('b', 5000)", "REPEAT('x', 70000)"},
		{"VARBINARY(3)", "BLOB", "'a'", "'b'", "'long'"},
		{"DECIMAL(4,1)", "DECIMAL(9,1)", "1.5", "2", "12345"},
		{"DECIMAL(4,1)", "DECIMAL(9,3)", "1.5", "2", "1.125"},
		{"FLOAT", "DOUBLE", "0.1", "0.7", "0.3"},
		{"BIT(2)", "BIT(9)", "1", "2", "300"},
		{"DATETIME", "DATETIME(3)", "'2020-01-01'", "'2020-01-02'", "'2020-01-01 00:00:00.5'"},
		{"TIMESTAMP", "TIMESTAMP(6)", "'2020-01-01'", "'2020-01-02'", "'2020-01-01 00:00:00.5'"},
		{"TIME", "TIME(6)", "'01:00:00'", "'02:00:00'", "'01:00:00.5'"},
	} {
		for _, key := range []string{"PRIMARY KEY", "NOT NULL"} {
			t.Run(w.narrow+" to "+w.wide+" "+key, func(t *testing.T) {
				c := serve(t, Options{Node: newNode(t)}).withTable()
				const rows = "SELECT id, MD5(c), v FROM w ORDER BY id"
				widen := "ALTER TABLE w MODIFY c " + w.wide
				enlarge := fmt.Sprintf("INSERT INTO w VALUES (9, %s, 0)", w.large)
				c.must(fmt.Sprintf("CREATE TABLE w (id INT %s, c %s, v INT)", key, w.narrow),
					fmt.Sprintf("INSERT INTO w VALUES (1, %s, 0), (2, %[1]s, 0), (3, %[1]s, 0)", w.old),
					"CALL dolt_branch('start')", "CALL dolt_checkout('-b', 'edit')", "BEGIN",
					"UPDATE w SET c = "+w.edited+" WHERE id = 1", "UPDATE w SET v = 1 WHERE id = 2",
					"DELETE FROM w WHERE id = 3", fmt.Sprintf("INSERT INTO w VALUES (4, %s, 0)", w.edited), "COMMIT")
				narrow := c.ask(rows)
				c.must("CALL dolt_checkout('-b', 'both')", widen, enlarge)
				want := c.ask(rows)
				c.must("CALL dolt_checkout('main')", widen, enlarge)

				routes := [][]string{
					{"main", "merge('edit')"}, {"edit", "merge('main')"}, {"main", "merge('edit', '--squash')"},
					{"main", "cherry_pick('edit')"}, {"edit", "cherry_pick('start..main')"},
				}
				if key == "PRIMARY KEY" {
					routes = append(routes, []string{"main", "merge('both')"})
				}
				for _, route := range routes {
					c.must(fmt.Sprintf("CALL dolt_checkout('-B', 'try', '%s')", route[0]), "CALL dolt_"+route[1])
					assert.Equal(t, want, c.ask(rows), route)
				}

				c.must("CALL dolt_checkout('-B', 'try', 'main')", "CALL dolt_merge('edit')", "CALL dolt_tag('merged')",
					"CALL dolt_revert('edit')")
				c.expect(rows, c.ask(strings.Replace(rows, " w ", " `db/main`.w ", 1)))

				// The way back works for the rows that fit.
				c.must("CALL dolt_checkout('-B', 'try', 'start')", "CALL dolt_cherry_pick('main..merged')")
				c.expect(rows, narrow)
				assert.Contains(t, c.ask("CALL dolt_cherry_pick('main')"), "does not fit")
			})
		}
	}
}

func TestBranchesMergeAcrossAWideningOfKeys(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must(
		"CREATE TABLE w (id SMALLINT PRIMARY KEY AUTO_INCREMENT, name VARCHAR(3) UNIQUE, kind ENUM('a'), KEY (kind))",
		"INSERT INTO w VALUES (-1, 'a', 'a'), (2, 'b', 'a')", "CALL dolt_branch('e')",
		"ALTER TABLE w MODIFY id BIGINT AUTO_INCREMENT, MODIFY name VARCHAR(9), MODIFY kind ENUM('a', 'b')",
		"UPDATE w SET kind = 'b' WHERE id = 2", "UPDATE `db/e`.w SET name = 'c' WHERE id = 2",
		"INSERT INTO `db/e`.w VALUES (300, 'b', 'a')", "CALL dolt_merge('e')")
	c.expect("SELECT * FROM w", "-1,a,a; 2,c,b; 300,b,a")
	c.expect("SELECT id FROM w WHERE name = 'b'", "300")
	c.expect("SELECT id FROM w WHERE kind = 'a' ORDER BY id", "-1; 300")

	c.must("CALL dolt_branch('-f', 'e')", "ALTER TABLE w MODIFY kind ENUM('b', 'a')",
		"UPDATE `db/e`.w SET name = 'd' WHERE id = 2")
	assert.Contains(t, c.ask("CALL dolt_merge('e')"), "a column's type")
}

func TestClashesAndForeignKeysHoldAcrossAWidening(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE w (id INT PRIMARY KEY, parent INT, d DECIMAL(4,1), FOREIGN KEY (parent) REFERENCES t (id))",
		"INSERT INTO w VALUES (1, 1, 1.5)", "CALL dolt_branch('e')", "CALL dolt_branch('orphan')",
		"ALTER TABLE w MODIFY d DECIMAL(9,3)", "UPDATE w SET d = 1.125", "DELETE FROM t WHERE id = 2",
		"UPDATE `db/e`.w SET d = 2.5", "INSERT INTO `db/orphan`.w VALUES (2, 2, 0)")
	assert.Contains(t, c.ask("CALL dolt_merge('orphan')"), "foreign key")
	c.expect("SELECT base_d, our_d, their_d FROM dolt_preview_merge_conflicts('main', 'e', 'w')", "1.5,1.125,2.5")
	c.must("CALL dolt_merge('e', '--theirs')")
	c.expect("SELECT d FROM w", "2.500")
}
