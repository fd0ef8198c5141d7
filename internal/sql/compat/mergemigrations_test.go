package compat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var twoRoads = steps("CREATE TABLE t (id INT PRIMARY KEY, v INT, kind ENUM('road', 'path'))",
	"INSERT INTO t VALUES (1, 1000, 'road'), (2, NULL, 'path')")

func alter(clause string) string { return "ALTER TABLE t " + clause }

func checkForks(t *testing.T, base []string, forks map[string]forked) {
	server := compattest.Ours(t)
	for name, f := range forks {
		t.Run(name, func(t *testing.T) { f.check(t, server, base...) })
	}
}

func TestSchemasMergeByTheirParts(t *testing.T) {
	const wide, first = "ALTER TABLE t MODIFY id BIGINT", "ALTER TABLE t ADD w INT DEFAULT 7 FIRST"
	narrow := steps("UPDATE t SET v = 9 WHERE id = 1", alter("MODIFY v TINYINT"))
	filled := steps(alter("ADD w INT NOT NULL DEFAULT 5"), alter("ALTER w DROP DEFAULT"))
	checkForks(t, twoRoads, map[string]forked{
		"members of both": {
			one:   steps(alter("MODIFY kind ENUM('road', 'path', 'ferry')"), "INSERT INTO t VALUES (3, 3, 'ferry')"),
			other: steps(alter("MODIFY kind ENUM('road', 'path', 'rail')"), "UPDATE t SET kind = 'rail' WHERE id = 2"),
			rows:  "1,1000,road; 2,NULL,rail; 3,3,ferry",
		},
		"members of both at one place": {
			one:   steps(alter("MODIFY kind ENUM('road', 'path', 'ferry')"), "UPDATE t SET kind = 'ferry'"),
			other: steps(alter("MODIFY kind ENUM('road', 'path', 'rail')"), "UPDATE t SET kind = 'rail'"),
			clash: "both sides changed kind",
		},
		"the wider of two": {
			one: steps(alter("MODIFY kind ENUM('road', 'path', 'a')")), other: steps(alter("MODIFY kind ENUM('a', 'b', 'path', 'road')")),
			rows: "1,1000,road; 2,NULL,path",
		},
		"narrowed after cleaning": {one: narrow, other: steps("UPDATE t SET kind = 'path'"), rows: "1,9,path; 2,NULL,path"},
		"narrowed on both": {
			one: narrow, other: append(steps("UPDATE t SET kind = 'path'"), narrow...), clash: "may differ in row [1]",
		},
		"narrowed beside a new column": {one: narrow, other: steps(first), rows: "7,1,9,road; 7,2,NULL,path"},
		"cleaned to NULL, and edited": {
			one: steps("UPDATE t SET v = NULL", narrow[1]), other: steps("UPDATE t SET v = 5"), clash: "both sides changed v",
		},
		"cleaned to NULL, and deleted": {
			one: steps("UPDATE t SET v = NULL", narrow[1]), other: steps("DELETE FROM t"), clash: "one side deleted it",
		},
		"cleaned, and edited to NULL": {one: narrow, other: steps("UPDATE t SET v = NULL"), clash: "both sides changed v"},
		"constraints after cleaning": {
			one:   steps("UPDATE t SET v = id", alter("MODIFY v INT NOT NULL"), alter("ADD CHECK (v < 5)"), alter("ADD UNIQUE (v)")),
			other: steps(first, "INSERT INTO t VALUES (8, 3, 3, NULL)"), rows: "7,1,1,road; 7,2,2,path; 8,3,3,NULL",
		},
		"a default that both took away": {
			one: filled, other: append(filled[:2:2], "UPDATE t SET w = 0 WHERE id = 1", "DELETE FROM t WHERE id = 2"),
			rows: "1,1000,road,0",
		},
		"a default that varies": {
			one: steps(alter("ADD w INT DEFAULT (1 + FLOOR(RAND() * 1e9))")), other: steps(wide, "DELETE FROM t"), rows: "",
		},
		"a drop beside a migration": {one: steps(alter("DROP v")), other: steps(wide), rows: "1,road; 2,path"},
		"an edit of a dropped column": {
			one: steps(alter("DROP v")), other: steps(wide, "UPDATE t SET v = 1"), clash: "changed v and the other dropped",
		},
		"two names": {
			one: steps(alter("RENAME COLUMN v TO a")), other: steps(alter("RENAME COLUMN v TO b")), clash: "the name of column",
		},
		"one name":     {one: steps(alter("RENAME COLUMN v TO w")), other: steps(first), clash: `"w" already exists`},
		"two types":    {one: steps(alter("MODIFY v BIGINT")), other: steps(alter("MODIFY v TEXT")), clash: "the type of column v"},
		"two defaults": {one: steps(first), other: steps(alter("ADD w INT DEFAULT 8")), clash: "formula of column w"},
		"two indexes":  {one: steps(alter("ADD KEY k (v)")), other: steps(alter("ADD KEY k (kind)")), clash: "index k"},
		"a renamed column is dropped": {
			one: steps(alter("RENAME COLUMN v TO w")), other: steps(alter("DROP v")), clash: "dropped column v",
		},
		"an indexed column is dropped": {one: steps(alter("ADD KEY k (v)")), other: steps(alter("DROP v")), clash: "index k"},
		"an indexed column is TEXT":    {one: steps(alter("ADD KEY k (v)")), other: steps(alter("MODIFY v TEXT")), clash: "index k"},
		"a checked column is renamed": {
			one:   steps(alter("ADD CONSTRAINT c CHECK (v > 0)")),
			other: steps(alter("RENAME COLUMN v TO w"), alter("ADD v INT")), clash: "check c reads v",
		},
		"a default does not fit": {one: narrow, other: steps(alter("ALTER v SET DEFAULT 500")), clash: "the default of v"},
		"another key": {
			one: steps(alter("DROP PRIMARY KEY")), other: steps("DELETE FROM t"), clash: "one side changed its primary key",
		},
	})
}

func TestAMergeNamesTheRowThatTheMergedSchemaRefuses(t *testing.T) {
	server := compattest.Ours(t)
	for _, c := range []struct{ migration, values, clash string }{
		{"MODIFY d DECIMAL(8,1)", "2, 1.25, 'b', 'x'", "row [2]: one side changed a column's type, and the value 1.25 of d"},
		{"MODIFY d DECIMAL(8,2) UNSIGNED", "2, -1, 'b', 'x'", "the value -1.00 of d"},
		{"MODIFY s VARCHAR(2)", "2, 1, 'long', 'x'", "the value long of s"},
		{"MODIFY s VARCHAR(9) CHARACTER SET latin1", "2, 1, '東京', 'x'", "the value 東京 of s"},
		{"MODIFY m SET('x')", "2, 1, 'b', 'x,y'", "the value x,y of m"},
		{"MODIFY id TINYINT", "300, 1, 'b', 'x'", "the value 300 of id"},
		{"MODIFY s VARCHAR(9) NOT NULL", "2, 1, NULL, 'x'", "row [2]: column name 's' is non-nullable"},
		{"ADD w INT NOT NULL", "2, 1, 'b', 'x'", "row [2]: column name 'w' is non-nullable"},
		{"ADD CONSTRAINT small CHECK (d < 5)", "2, 9, 'b', 'x'", `row [2]: Check constraint "small"`},
		{"ADD UNIQUE (s)", "2, 1, 'a', 'x'", "duplicate unique key given: [a]"},
		{"ADD UNIQUE (s(1))", "2, 1, 'ab', 'x'", "duplicate unique key"},
	} {
		for _, own := range []string{"DO 0", alter("ADD KEY own (m)"), alter("ADD own INT NOT NULL")} {
			conn := server.Fresh(t)
			conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, d DECIMAL(8,2), s VARCHAR(9), m SET('x', 'y'))",
				"INSERT INTO t VALUES (1, 1, 'a', 'x')", "CALL dolt_branch('edit')", alter(c.migration),
				"USE `db/edit`", "INSERT INTO t VALUES ("+c.values+")", own)
			assert.Contains(t, conn.Ask("CALL dolt_merge('main')"), c.clash, own)
			conn.Must(t, "USE db")
			assert.Contains(t, conn.Ask("CALL dolt_merge('edit', '--theirs')"), c.clash, own)
		}
	}
}

func TestAMergeDoesNotGuessAtZonesOrAtWhichKeysAreEqual(t *testing.T) {
	edit := steps("INSERT INTO t VALUES ('b', '2020-01-01')")
	checkForks(t, steps("CREATE TABLE t (id VARCHAR(9) PRIMARY KEY, seen DATETIME)"), map[string]forked{
		"zone": {one: steps(alter("MODIFY seen TIMESTAMP")), other: edit, clash: "seen to or from TIMESTAMP"},
		"key":  {one: steps(alter("MODIFY id VARCHAR(9) COLLATE utf8mb4_general_ci")), other: edit, clash: "its key id"},
	})
}

func TestATablesRenameIsNoChangeOfItsForeignKey(t *testing.T) {
	server := compattest.Ours(t)
	for constraint, name := range map[string]string{"CONSTRAINT on_road": "on_road", "": "signs_ibfk_1"} {
		for edit, want := range map[string]string{
			"RENAME TABLE t TO ways":                      "FOREIGN KEY (`road`) REFERENCES `ways` (`id`)",
			"ALTER TABLE signs RENAME COLUMN road TO way": "FOREIGN KEY (`way`) REFERENCES `t` (`id`)",
		} {
			for into, from := range map[string]string{"main": "edit", "edit": "main"} {
				conn := server.Fresh(t)
				conn.Must(t, twoRoads...)
				conn.Must(t, "CREATE TABLE signs (id INT PRIMARY KEY, road INT, "+constraint+" FOREIGN KEY (road) REFERENCES t (id))",
					"CALL dolt_branch('edit')", "RENAME TABLE signs TO posts", "USE `db/edit`", edit, "USE `db/"+into+"`", "CALL dolt_merge('"+from+"')")
				assert.Contains(t, conn.Ask("SHOW CREATE TABLE posts"), want, edit)
				assert.Contains(t, conn.Ask("INSERT INTO posts VALUES (9, 9)"), strings.Replace(name, "signs", "posts", 1), edit)
			}
		}
	}
}

func TestForeignKeysFollowAMigration(t *testing.T) {
	const link = "ADD CONSTRAINT on_road FOREIGN KEY (road) REFERENCES t (id)"
	server := compattest.Ours(t)
	renamed := steps("RENAME TABLE t TO ways")
	widened := steps("ALTER TABLE signs DROP FOREIGN KEY on_road", alter("MODIFY id BIGINT"),
		"ALTER TABLE signs MODIFY road BIGINT", "ALTER TABLE signs "+link)
	for _, c := range []struct {
		main       []string
		edit, want string
	}{
		{renamed, "INSERT INTO signs VALUES (2, 2)", "successful"},
		{renamed, "CREATE TABLE tolls (road INT, FOREIGN KEY (road) REFERENCES t (id))", "successful"},
		{renamed, alter("ADD next INT, ADD FOREIGN KEY (next) REFERENCES t (id)"), "successful"},
		{steps(renamed[0], "INSERT INTO signs VALUES (2, 2)"), "DELETE FROM t WHERE id = 2", "which table ways no longer has"},
		{steps(renamed[0], "DELETE FROM ways WHERE id = 2"), "INSERT INTO signs VALUES (2, 2)", "which table ways no longer has"},
		{widened, "INSERT INTO signs VALUES (2, 2)", "successful"},
		{append(steps("DELETE FROM t WHERE id = 2"), widened...), "INSERT INTO signs VALUES (2, 2)", "would refer to [2]"},
		{append(steps("INSERT INTO signs VALUES (2, 2)"), widened...), "DELETE FROM t WHERE id = 2", "would refer to [2]"},
	} {
		for into, from := range map[string]string{"main": "edit", "edit": "main"} {
			conn := server.Fresh(t)
			conn.Must(t, twoRoads...)
			conn.Must(t, "CREATE TABLE signs (id INT PRIMARY KEY, road INT)", "ALTER TABLE signs "+link, "CALL dolt_branch('edit')")
			conn.Must(t, c.main...)
			conn.Must(t, "USE `db/edit`", c.edit, "USE `db/"+into+"`")
			assert.Contains(t, conn.Ask("CALL dolt_merge('"+from+"')"), c.want, c)
			assert.Contains(t, conn.Ask("INSERT INTO signs VALUES (9, 9)"), "on_road", c)
		}
	}
}

func TestUnnamedKeysOfBothSidesAreKept(t *testing.T) {
	server := compattest.Ours(t)
	for _, c := range []struct{ one, other, brokenOne, brokenOther, keys string }{
		{"UNIQUE (a, b)", "UNIQUE (a, c)", "1, 1, 2", "1, 2, 1", "a; a_2"},
		{"FOREIGN KEY (a) REFERENCES t (id)", "FOREIGN KEY (b) REFERENCES t (id)", "9, 1, 1", "1, 9, 1", "s_ibfk_1; s_ibfk_2"},
		{"UNIQUE (a, b)", "FOREIGN KEY (a) REFERENCES t (id)", "1, 1, 2", "9, 1, 1", "a; s_ibfk_1"},
	} {
		conn := server.Fresh(t)
		conn.Must(t, twoRoads...)
		conn.Must(t, "CREATE TABLE s (id INT PRIMARY KEY, a INT, b INT, c INT)", "INSERT INTO s VALUES (1, 1, 1, 1)",
			"CALL dolt_branch('edit')", "ALTER TABLE s ADD "+c.one, "USE `db/edit`", "ALTER TABLE s ADD "+c.other, "USE db")
		for _, merge := range [][]string{
			{"CALL dolt_merge('edit', '--squash')"},
			{"CALL dolt_merge('edit')"},
			{"USE `db/edit`", "INSERT INTO s VALUES (2, 2, 2, 2)", "CALL dolt_merge('main')"},
		} {
			conn.Must(t, merge...)
			assert.Equal(t, c.keys, conn.Ask("SELECT constraint_name FROM information_schema.table_constraints "+
				"WHERE table_schema = DATABASE() AND table_name = 's' AND constraint_name <> 'PRIMARY' ORDER BY 1"), merge)
			conn.Ask("INSERT INTO s VALUES (7, " + c.brokenOne + ")")
			conn.Ask("INSERT INTO s VALUES (8, " + c.brokenOther + ")")
			assert.Equal(t, "0", conn.Ask("SELECT COUNT(*) FROM s WHERE id > 2"), merge)
		}
	}
}

func TestTextMergesIntoATypeThatSpellsItOtherwise(t *testing.T) {
	document, decimal := steps(alter("MODIFY v JSON")), steps(alter("MODIFY v DECIMAL(5,2)"))
	set := func(value string) []string { return steps("UPDATE t SET v = '" + value + "' WHERE id = 1") }
	const create, remove = "CREATE TABLE t (id INT PRIMARY KEY, v TEXT)", "DELETE FROM t WHERE id = 2"
	checkForks(t, steps(create, `INSERT INTO t VALUES (1, '[1,1]'), (2, '[2,2]')`), map[string]forked{
		"a document":    {one: document, other: append(set(`{"b":1.50,"a":2}`), remove), rows: `1,{"a": 2, "b": 1.5}`},
		"on both sides": {one: document, other: steps(remove, document[0]), clash: "differ in row [2]"},
	})
	checkForks(t, steps(create, "INSERT INTO t VALUES (1, '1'), (2, '2.5')"), map[string]forked{
		"a number": {one: decimal, other: append(set("3.5"), remove), rows: "1,3.50"},
	})
	server := compattest.Ours(t)
	for _, c := range []struct{ key, column, values string }{
		{"PRIMARY KEY", "v JSON", "'2', '{'"},
		{"PRIMARY KEY", "v JSON", "'2', '[0.12345678901234567890123]'"},
		{"PRIMARY KEY", "v DECIMAL(5,2)", "'2', '3.555'"},
		{"PRIMARY KEY", "v DECIMAL(5,2)", "'2', '03.5'"},
		{"", "id DECIMAL(5,1)", "'1', NULL"},
	} {
		conn := server.Fresh(t)
		conn.Must(t, "CREATE TABLE t (id VARCHAR(9) "+c.key+", v TEXT)", "INSERT INTO t VALUES ('1.0', NULL)",
			"CALL dolt_branch('edit')", alter("MODIFY "+c.column), "INSERT INTO `db/edit`.t VALUES ("+c.values+")")
		assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), "does not fit", c)
	}
}

func TestEditsDoNotFollowATableThatOnlyLooksRenamed(t *testing.T) {
	const clash = "one side dropped it"
	edit := steps("INSERT INTO t VALUES (3, 3, NULL)")
	checkForks(t, twoRoads, map[string]forked{
		"a later table": {one: steps("DROP TABLE t", twoRoads[0], "RENAME TABLE t TO u"), other: edit, clash: clash},
		"two tables":    {one: steps("RENAME TABLE t TO a", twoRoads[0], "RENAME TABLE t TO b"), other: edit, clash: clash},
		"set aside":     {one: steps("RENAME TABLE t TO a"), other: steps("RENAME TABLE t TO b", twoRoads[0]), clash: clash},
	})
}

func TestEditsFollowOnlyATrueRenameThroughASquash(t *testing.T) {
	const rename, stranger = "RENAME TABLE t TO u", "INSERT INTO t VALUES (1, 1000, 'path')"
	server := compattest.Ours(t)
	for _, c := range []struct {
		migration []string
		want      string
	}{
		{steps(rename), "successful"},
		{steps("RENAME TABLE t TO a", "RENAME TABLE a TO u"), "successful"},
		{steps("DROP TABLE t", twoRoads[0], stranger, rename), "one side dropped it"},
		{steps("RENAME TABLE t TO old", twoRoads[0], stranger, "DROP TABLE old", rename), "one side dropped it"},
	} {
		conn := server.Fresh(t)
		conn.Must(t, twoRoads...)
		conn.Must(t, "CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET v = 5 WHERE id = 1", "CALL dolt_checkout('-b', 'm')")
		conn.Must(t, c.migration...)
		conn.Must(t, "CALL dolt_checkout('main')", "CALL dolt_merge('m', '--squash')")
		assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), c.want, c.migration)
	}
}

func TestPicksCrossAMigrationBackwards(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, twoRoads...)
	conn.Must(t, "CALL dolt_branch('old')", alter("MODIFY id BIGINT, MODIFY v BIGINT"), "RENAME TABLE t TO ways",
		"UPDATE ways SET v = 5 WHERE id = 2", "INSERT INTO ways VALUES (3, 1 << 40, NULL)",
		"USE `db/old`", "CALL dolt_cherry_pick('main~')")
	assert.Equal(t, "1,1000; 2,5", conn.Ask("SELECT id, v FROM t"))
	assert.Contains(t, conn.Ask("CALL dolt_cherry_pick('main')"), "1099511627776 of v does not fit int")
	conn.Must(t, "USE db")
	assert.Contains(t, conn.Ask("CALL dolt_revert('HEAD~4..HEAD~2')"), "1099511627776 of v does not fit int")
	conn.Must(t, "DELETE FROM ways WHERE id = 3", "CALL dolt_revert('HEAD~5..HEAD~3')")
	assert.Equal(t, "0", conn.Ask("SELECT COUNT(*) FROM dolt_diff_summary('main', 'old')"))
}

func TestMigrationsMergeWithoutAPrimaryKey(t *testing.T) {
	wide, added := alter("MODIFY id BIGINT NOT NULL"), alter("ADD w INT NOT NULL DEFAULT 7")
	const rows = "INSERT INTO t (id, v) VALUES (1, 1), (2, 2)"
	checkForks(t, steps("CREATE TABLE t (id INT NOT NULL, v INT, UNIQUE (id))", rows), map[string]forked{
		"paired": {one: steps(wide), other: steps("UPDATE t SET v = 5"), rows: "1,5; 2,5"},
		"paired, both migrated": {
			one: steps(wide, "UPDATE t SET v = 5"), other: steps(added, "UPDATE t SET w = 8 WHERE id = 1"), rows: "1,5,8; 2,5,7",
		},
		"paired, both edited": {
			one: steps(wide, "UPDATE t SET v = 5"), other: steps(added, "UPDATE t SET v = 6"), clash: "both sides changed v",
		},
	})
	checkForks(t, steps("CREATE TABLE t (id INT NOT NULL, v INT)", rows, rows), map[string]forked{
		"counted": {
			one: steps(wide, "DELETE FROM t WHERE id = 1 LIMIT 1"), other: steps(added, "UPDATE t SET w = 8 WHERE id = 2"),
			rows: "1,1,7; 2,2,8; 2,2,8",
		},
		"counted, both added": {one: steps(wide, rows), other: steps(added, rows), clash: "both sides changed it"},
	})
}
