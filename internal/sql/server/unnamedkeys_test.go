package server

import (
	"cmp"
	"strings"
	"testing"
)

const referringColumns = "SELECT column_name FROM information_schema.key_column_usage " +
	"WHERE table_schema = DATABASE() AND referenced_table_name = 't' ORDER BY 1"

func withTwoUnnamedKeys(t *testing.T) testClient {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE s (id INT PRIMARY KEY, a INT, b INT, KEY (a), KEY (b))", "CALL dolt_branch('edit')",
		"ALTER TABLE s ADD FOREIGN KEY (a) REFERENCES t (id)", "USE `db/edit`", "ALTER TABLE s ADD FOREIGN KEY (b) REFERENCES t (id)")
	return c
}

func TestUnnamedForeignKeysOfBothSidesAreKept(t *testing.T) {
	c := withTwoUnnamedKeys(t)
	c.must("CALL dolt_merge('main')")
	c.expect(namedColumns, "s_ibfk_1,b; s_ibfk_2,a")
}

const namedColumns = "SELECT constraint_name, column_name FROM information_schema.key_column_usage " +
	"WHERE table_schema = DATABASE() AND referenced_table_name = 't' ORDER BY 1"

func TestLaterMergesKnowAKeyThatHasAnotherNumber(t *testing.T) {
	const drop, cascade = "ALTER TABLE s DROP FOREIGN KEY s_ibfk_", "; ALTER TABLE s ADD FOREIGN KEY (a) REFERENCES t (id) ON DELETE CASCADE"
	const write = "INSERT INTO t VALUES (3, 3)"
	for _, later := range []struct{ onMain, onEdit, keys, clash string }{
		{onMain: write, onEdit: write, keys: "s_ibfk_1,b; s_ibfk_2,a"},
		{onMain: drop + "1", onEdit: write, keys: "s_ibfk_1,b"},
		{onMain: write, onEdit: drop + "2", keys: "s_ibfk_1,b"},
		{onMain: write, onEdit: drop + "1", keys: "s_ibfk_2,a"},
		{onMain: drop + "1" + cascade, onEdit: write, keys: "s_ibfk_1,b; s_ibfk_2,a"},
		{onMain: drop + "1" + cascade, onEdit: drop + "2", clash: "both sides changed it"},
		{onMain: "INSERT INTO s VALUES (1, 1, 9)", onEdit: write, clash: "no longer has"},
		{onMain: "INSERT INTO s VALUES (1, 2, 1)", onEdit: "DELETE FROM t WHERE id = 2", clash: "no longer has"},
		{onMain: "SET foreign_key_checks = 0; INSERT INTO s VALUES (1, 9, 1)", onEdit: write, keys: "s_ibfk_1,b; s_ibfk_2,a"},
	} {
		c := withTwoUnnamedKeys(t)
		c.must(strings.Split("CALL dolt_merge('main'); "+later.onEdit+"; USE db; "+later.onMain+"; CALL dolt_branch('old')", "; ")...)
		for _, merge := range [][2]string{{"USE db", "CALL dolt_merge('edit')"}, {"USE `db/edit`", "CALL dolt_merge('old')"}} {
			if c.must(merge[0]); later.clash != "" {
				c.refused(merge[1], 1105, later.clash)
			} else {
				c.must(merge[1])
				c.expect(namedColumns, later.keys)
			}
		}
	}
}

func TestEqualUnnamedKeysAreDroppedOneByOne(t *testing.T) {
	const drop = "ALTER TABLE s DROP FOREIGN KEY s_ibfk_"
	for number, left := range map[string]string{"1": "b", "2": ""} {
		c := withTwoUnnamedKeys(t)
		c.must("ALTER TABLE s ADD FOREIGN KEY (b) REFERENCES t (id)", "CALL dolt_branch('other')", drop+"1", "USE `db/other`",
			"INSERT INTO t VALUES (3, 3)", drop+number, "CALL dolt_merge('edit')")
		c.expect(referringColumns, left)
	}
}

func TestNoMergeBringsBackAnUnnamedKeyThatItsBranchDropped(t *testing.T) {
	const drop = "ALTER TABLE s DROP FOREIGN KEY s_ibfk_1"
	c := withTwoUnnamedKeys(t)
	c.ask("CALL dolt_merge('main')")
	c.must(drop, "USE db", drop, "CALL dolt_merge('edit')")
	c.expect(referringColumns, "")
}

func TestAKeyThatItsTablesRenameHasRenamedClashesWithItsDrop(t *testing.T) {
	const rename = "RENAME TABLE orders TO sales"
	const columns = " (id INT PRIMARY KEY, a INT, FOREIGN KEY (a) REFERENCES t (id) ON DELETE CASCADE)"
	for name, tc := range map[string]struct{ key, afterDrop, other string }{
		"a rename":                 {other: rename},
		"the same rename":          {afterDrop: "; " + rename, other: rename},
		"a name without a number":  {key: "user", other: rename},
		"a renamed column":         {other: rename + "; ALTER TABLE sales RENAME COLUMN a TO b"},
		"a renamed parent":         {other: rename + "; RENAME TABLE t TO users"},
		"a new table in its place": {other: rename + "; CREATE TABLE orders" + columns},
		"a reload": {other: rename + "; ALTER TABLE sales RENAME COLUMN a TO b; DROP TABLE sales; CREATE TABLE sales" +
			strings.NewReplacer(" a ", " b ", "(a)", "(b)").Replace(columns)},
	} {
		t.Run(name, func(t *testing.T) {
			key := "orders_ibfk_" + cmp.Or(tc.key, "1")
			c := serve(t, Options{Node: newNode(t)}).withTable()
			c.must("CREATE TABLE orders"+strings.Replace(columns, "FOREIGN", "CONSTRAINT "+key+" FOREIGN", 1), "CALL dolt_branch('edit')")
			c.must(strings.Split("ALTER TABLE orders DROP FOREIGN KEY "+key+tc.afterDrop+"; USE `db/edit`; "+tc.other, "; ")...)
			c.refused("CALL dolt_merge('main')", 1105, "foreign key "+key+": both sides changed it")
			c.must("USE db")
			c.refused("CALL dolt_merge('edit')", 1105, "foreign key "+key+": both sides changed it")
		})
	}
}

func TestUnnamedKeysMergeBesideRenamesAndKeysToOtherParents(t *testing.T) {
	const drop, rename = "ALTER TABLE s DROP FOREIGN KEY s_ibfk_1", "RENAME TABLE s TO r"
	const keys = "SELECT table_name, column_name, referenced_table_name FROM information_schema.key_column_usage " +
		"WHERE table_schema = DATABASE() AND referenced_table_name IS NOT NULL ORDER BY 1, 2, 3"
	add := func(table, column, parent string) string {
		return "ALTER TABLE " + table + " ADD FOREIGN KEY (" + column + ") REFERENCES " + parent + " (id)"
	}
	for _, tc := range []struct{ onMain, onEdit, keys string }{
		{add("s", "a", "u") + "; " + drop, drop, "s,a,u"},
		{drop + "; " + add("s", "b", "u"), add("s", "b", "t"), "s,b,t; s,b,u"},
		{rename, add("u", "id", "t"), "r,a,t; u,id,t"},
		{rename, rename + "; " + add("r", "b", "u"), "r,a,t; r,b,u"},
		{drop + "; " + rename, rename + "; ALTER TABLE r DROP FOREIGN KEY r_ibfk_1", ""},
	} {
		c := serve(t, Options{Node: newNode(t)}).withTable()
		c.must("CREATE TABLE u (id INT PRIMARY KEY)", "CREATE TABLE s (id INT PRIMARY KEY, a INT, b INT, KEY (a), KEY (b))",
			add("s", "a", "t"), "CALL dolt_branch('edit')")
		c.must(strings.Split(tc.onMain+"; CALL dolt_branch('old'); USE `db/edit`; "+tc.onEdit, "; ")...)
		for _, merge := range [][]string{{"USE db", "CALL dolt_merge('edit')"}, {"USE `db/edit`", "CALL dolt_merge('old')"}} {
			c.must(merge...)
			c.expect(keys, tc.keys)
		}
	}
}
