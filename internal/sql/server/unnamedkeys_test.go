package server

import (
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
	answer := c.ask("CALL dolt_merge('main')")
	columns := c.ask(referringColumns)
	knownbug.Open(t, "merge-refuses-unnamed-keys", "both sides changed it", func(t require.TestingT) {
		assert.Equal(t, "a; b", columns, answer)
	})
}

func TestNoMergeBringsBackAnUnnamedKeyThatItsBranchDropped(t *testing.T) {
	const drop = "ALTER TABLE s DROP FOREIGN KEY s_ibfk_1"
	c := withTwoUnnamedKeys(t)
	c.ask("CALL dolt_merge('main')")
	c.must(drop, "USE db", drop, "CALL dolt_merge('edit')")
	c.expect(referringColumns, "")
}
