package server

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

var rebuildT = []string{"CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t", "DROP TABLE old"}

func renamed(from, to string) string { return "ALTER TABLE t RENAME COLUMN " + from + " TO " + to }

func TestAnEarlierReleasesRevertOfARebuildAndOfRenamesCrossesNoColumns(t *testing.T) {
	swap := []string{renamed("v", "z"), renamed("w", "v"), renamed("z", "w")}
	for name, tc := range map[string]struct {
		before, message string
		renames         []string
	}{
		"a swap":             {"DO 1", `Revert "all"`, swap},
		"under another name": {"DO 1", "undo", swap[:1]},
		"after a write":      {"UPDATE t SET v = 11 WHERE id = 1", `Revert "all"`, swap},
	} {
		node := newNode(t)
		c := serve(t, Options{Node: node}).withTable()
		c.must(slices.Concat([]string{addW, forked, "INSERT INTO `db/edit`.t VALUES (3, 30, 300)", tc.before, restored}, rebuildT, tc.renames)...)
		commitWork(t, node, tc.message, true)
		assert.Regexp(t, "merge refused.*--column=t.v=", c.ask("CALL dolt_merge('edit')"), name)
		c.must("CALL dolt_merge('edit', '--column=t.v=v', '--column=t.w=w')")
		assert.Equal(t, "30,300", c.ask("SELECT v, w FROM t WHERE id = 3"), name)
	}
}

func TestAnEarlierReleasesRevertOfARebuildAndASwapCrossesNoColumnsOfABranchInsideIt(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(slices.Concat([]string{addW, fillW, restored}, rebuildT,
		[]string{renamed("v", "z"), renamed("w", "v"), renamed("z", "w"), forked, "INSERT INTO `db/edit`.t VALUES (3, 30, 300)"})...)
	commitUnmarked(t, node, `Revert "all"`)
	c.must(rebuildT...)
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "exchanged the names")
	c.must("CALL dolt_merge('edit', '--column=t.w=v', '--column=t.v=w')")
	c.expect("SELECT v, w FROM t WHERE id = 3", "30,300")
}

func TestARevertOfAnEarlierReleasesRevertOfAReloadLosesNoValue(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(forked, "INSERT INTO `db/edit`.t VALUES (3, 30)", renamed("v", "x"), restored, "DROP TABLE t",
		"CREATE TABLE t (id INT PRIMARY KEY, x INT)", "INSERT INTO t VALUES (1, 10), (2, 20)")
	commitUnmarked(t, node, `Revert "all"`)
	c.must("CALL dolt_revert('HEAD')", "CALL dolt_merge('edit')")
	c.expect("SELECT x FROM t", "10; 20; 30")
}

func TestATableThatWasRebuiltWithOtherRowsAndThenMadeAnewClashes(t *testing.T) {
	c := squashedByDolt(t, fillW, append(slices.Clone(rebuildT), "UPDATE t SET v = 0")...)
	c.must("CALL dolt_branch('added', 'main~')", "INSERT INTO `db/added`.t VALUES (3, 30, 300)", "DROP TABLE t",
		"CREATE TABLE t (id INT PRIMARY KEY, v INT, w INT)")
	assert.Contains(t, c.ask("CALL dolt_merge('added')"), "loaded it anew")
}

func TestARebuildInOneCommitThatGivesANameToAnotherColumnClashes(t *testing.T) {
	c := squashedByDolt(t, fillW, append([]string{renamed("w", "x"), addW}, rebuildT...)...)
	c.must("CALL dolt_branch('added', 'main~')", "INSERT INTO `db/added`.t VALUES (3, 30, 300)")
	assert.Contains(t, c.ask("CALL dolt_merge('added')"), "exchanged the names")
}

// mergeAsAdvised expects a clash that names some flags, and merges with them.
func (c testClient) mergeAsAdvised(branch, flags string) {
	assert.Regexp(c.t, "merge refused.*"+regexp.QuoteMeta(flags), c.ask("CALL dolt_merge('"+branch+"')"))
	c.must("CALL dolt_merge('" + branch + "', " + flags + ")")
}

// migratedAlike runs statements on main and on edit, which then deletes a row of t.
func migratedAlike(t *testing.T, before string, migration ...string) testClient {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must(slices.Concat([]string{before, forked, "CREATE TABLE apart (id INT)"}, migration, []string{"USE `db/edit`"}, migration,
		[]string{"DELETE FROM t WHERE id = 2", "USE db"})...)
	return c
}

func TestARenameAndARebuildOnBothSidesBringNoDeletedRowBack(t *testing.T) {
	for _, rows := range []string{"SELECT * FROM t", "SELECT id, v + 1 FROM t"} {
		c := migratedAlike(t, "RENAME TABLE t TO first", "RENAME TABLE first TO t", rebuildT[0], "INSERT INTO fresh "+rows, rebuildT[2], rebuildT[3])
		c.must("CALL dolt_branch('renamed')", "USE `db/renamed`", "RENAME TABLE t TO last", "USE db")
		assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "merge refused", rows)
		assert.Contains(t, c.ask("CALL `db/renamed`.dolt_merge('edit')"), "merge refused", rows)
	}
}

func TestADeleteMergesAfterBothSidesGaveValuesAnotherSpelling(t *testing.T) {
	answer := migratedAlike(t, "ALTER TABLE t MODIFY v TEXT", "ALTER TABLE t MODIFY v DECIMAL(8,2)").ask("CALL dolt_merge('edit')")
	knownbug.Open(t, "lossless-retyping-refuses-edits", "does not hold exactly", func(t require.TestingT) {
		assert.Contains(t, answer, "merge successful")
	})
}

func TestAColumnThatARenamedRevertOfARebuildRestoresLosesNoValue(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(slices.Concat([]string{addW, forked, "INSERT INTO `db/edit`.t VALUES (3, 30, 300)", restored, dropW, renamed("v", "x")}, rebuildT)...)
	commitUnmarked(t, node, "undo")
	c.must(renamed("w", "y"))
	assert.Regexp(t, "merge refused.*'--column=t.v=v'", c.ask("CALL dolt_merge('edit')"))
	c.must("CALL dolt_merge('edit', '--column=t.v=v', '--column=t.w=y')")
	c.expect("SELECT v, y FROM t WHERE id = 3", "30,300")
}

func TestADeleteMergesAcrossAColumnThatWasCopiedTwiceOnceThatIsStated(t *testing.T) {
	copied := []string{renamed("v", "old"), "ALTER TABLE t ADD v INT", "UPDATE t SET v = old", "ALTER TABLE t DROP old"}
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must(slices.Concat([]string{forked, "DELETE FROM `db/edit`.t WHERE id = 2", "INSERT INTO t VALUES (3, 30)"}, copied, copied)...)
	c.mergeAsAdvised("edit", "'--column=t.v=v'")
	c.expect("SELECT * FROM t", "1,10; 3,30")
}

func TestANewRowKeepsItsValueInAColumnOfNullsThatWasCopiedAndRenamed(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must(addW, "UPDATE t SET w = NULL", forked, "INSERT INTO `db/edit`.t VALUES (3, 30, 300)",
		renamed("w", "old"), "ALTER TABLE t ADD w INT", "UPDATE t SET w = old", "ALTER TABLE t DROP old", renamed("w", "x"))
	answers := c.ask("CALL dolt_merge('edit')") + c.ask("SELECT CONCAT('x is ', IFNULL(x, 'lost')) FROM t WHERE id = 3")
	assert.Regexp(t, "merge refused|x is 300", answers)
}
