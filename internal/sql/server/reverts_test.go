package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestARevertBringsBackTheSameColumnUnderAnyMessage(t *testing.T) {
	for _, message := range []string{"", ", '-m', 'undo'", `, '-m', 'two\nlines, and a "'`, `, '-m', 'Revert "that"'`} {
		c := serve(t, Options{Node: newNode(t)}).withTable()
		revert := "CALL dolt_revert('HEAD'" + message + ")"
		c.must("CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET v = 5 WHERE id = 1", "ALTER TABLE t DROP v", "CALL dolt_tag('drop')")
		c.must(revert, revert, revert, "CALL dolt_branch('again')", "CALL dolt_merge('edit')")
		c.expect("SELECT v FROM t", "5; 20")
		c.must("USE `db/again`", "CALL dolt_cherry_pick('drop')")
		c.expect("SELECT * FROM t", "1; 2")
	}
}

func TestARevertOfRowsKeepsItsMessageAsGiven(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("UPDATE t SET v = 0", "CALL dolt_revert('HEAD', '-m', 'undo')")
	c.expect("SELECT message FROM dolt_log LIMIT 1", "undo")
}

func TestARevertOfANewColumnsDropDoesNotMakeItTheOldOne(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET v = 5 WHERE id = 1", "ALTER TABLE t DROP v", "ALTER TABLE t ADD v INT",
		"ALTER TABLE t DROP v", "CALL dolt_revert('HEAD', '-m', 'undo')")
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "dropped that column")
}
