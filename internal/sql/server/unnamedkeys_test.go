package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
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

func TestADroppedUnnamedKeyDeletesNoRowAfterAMergeWithARenameOfItsTable(t *testing.T) {
	const drop, rename = "ALTER TABLE orders DROP FOREIGN KEY orders_ibfk_1", "RENAME TABLE orders TO sales"
	for theirs, ours := range map[string]string{drop: rename, rename: drop} {
		c := serve(t, Options{Node: newNode(t)}).withTable()
		c.must("CREATE TABLE orders (id INT PRIMARY KEY, a INT, FOREIGN KEY (a) REFERENCES t (id) ON DELETE CASCADE)",
			"INSERT INTO orders VALUES (1, 1)", "CALL dolt_branch('edit')", theirs, "USE `db/edit`", ours)
		merge := c.ask("CALL dolt_merge('main')")
		require.Regexp(t, "merge (successful|refused)", merge)
		c.must("DELETE FROM t WHERE id = 1")
		left := c.ask("SELECT COUNT(*) FROM sales")
		knownbug.Open(t, "merge-revives-dropped-foreign-key", `actual  : "0"`, func(t require.TestingT) {
			if !strings.Contains(merge, "merge refused") {
				assert.Equal(t, "1", left)
			}
		})
	}
}
