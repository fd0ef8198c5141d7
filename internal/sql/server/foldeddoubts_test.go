package server

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
)

const emptiedColumn = "emptied that column"

// mustOn runs statements on a new branch, result.
func (c testClient) mustOn(start, statements string) {
	c.must(strings.Split("CALL dolt_branch('result', '"+start+"'); USE `db/result`; "+statements, "; ")...)
}

func TestWhatStandsForACommitOfDoltsKeepsItsDoubts(t *testing.T) {
	const squash, amend = "CALL dolt_merge('later', '--squash')", "CALL dolt_commit('--amend', '-m', 'better')"
	for name, tc := range map[string]struct{ start, statements string }{
		"a squash":          {"main~", squash},
		"a range":           {"main~", "CALL dolt_cherry_pick('main~..later')"},
		"an amend":          {"main", amend},
		"an amend of rows":  {"main", "BEGIN; UPDATE t SET w = 6 WHERE id = 2; " + amend},
		"an amended squash": {"main~", squash + "; " + amend},
		"a squash of that":  {"main~", squash + "; CALL dolt_branch('first'); CALL dolt_reset('--hard', 'main~'); CALL dolt_merge('first', '--squash')"},
		"a pick of that":    {"main~", squash + "; CALL dolt_branch('first'); CALL dolt_reset('--hard', 'main~'); CALL dolt_cherry_pick('first', '-m', 'x')"},
	} {
		for clash, work := range map[string][]string{
			emptiedColumn:        {dropW, addW},
			"replaced the table": {"DELETE FROM t", "INSERT INTO t VALUES (1, 99, NULL)"},
		} {
			t.Run(name+", "+clash, func(t *testing.T) {
				c := squashedByDolt(t, fillW, work...)
				c.must("CALL dolt_branch('later')", "REPLACE INTO `db/later`.t VALUES (2, 20, 6)")
				c.mustOn(tc.start, tc.statements)
				assert.Contains(t, c.ask("CALL dolt_merge('edit')"), clash)
				c.must("CALL dolt_merge('edit', '--theirs')")
				c.expect("SELECT w FROM t WHERE id = 1", "1")
			})
		}
	}
}

func TestACommitThatDoltMadeForATransactionIsDoubtedToo(t *testing.T) {
	c := committedByDolt(t, commit.UnnamedMessage, fillW, dropW, addW)
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), emptiedColumn)
}

func TestAnUnmarkedRevertThatFillsAColumnIsDoubtedOnlyIfACommitOfDoltsHasEmptiedIt(t *testing.T) {
	const named = "migration\n\nDropped and added again: column \"v\" of table \"t\""
	for before, answer := range map[string]string{fillW: emptiedColumn, "DO 1": "merge successful"} {
		for _, undone := range []string{"migration", named, `Revert "a first value"`} {
			node := newNode(t)
			c := serve(t, Options{Node: node}).withTable()
			c.must(addW, before, "CALL dolt_branch('work')", "UPDATE `db/work`.t SET w = NULL")
			commitUnmarked(t, node, "migration")
			c.must("CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET w = 1 WHERE id = 1", "UPDATE `db/work`.t SET w = 5 WHERE id = 2")
			commitUnmarked(t, node, "Revert "+strconv.Quote(undone))
			assert.Contains(t, c.ask("CALL dolt_merge('edit')"), answer, undone)
			if before != fillW {
				c.expect("SELECT w FROM t ORDER BY id", "1; 5")
			}
		}
	}
}

func TestAnUnmarkedRevertOfARevertIsDoubtedWhateverItsMessageSays(t *testing.T) {
	for name, tc := range map[string]struct {
		before, change string
		isDolts        bool
	}{
		"Dolt's hidden drop":         {fillW, "UPDATE t SET w = NULL", true},
		"Dolt's first value":         {"DO 1", fillW, true},
		"an earlier release's write": {fillW, "UPDATE t SET w = NULL", false},
	} {
		node := newNode(t)
		c := serve(t, Options{Node: node}).withTable()
		c.must(addW, tc.before, "CALL dolt_branch('before')", "CALL dolt_branch('work')", "USE `db/work`", tc.change, "USE db",
			"CALL dolt_branch('after', 'work')")
		if tc.isDolts {
			commitUnmarked(t, node, "change")
		} else {
			c.must(tc.change)
		}
		c.must("CALL dolt_branch('-f', 'work', 'before')")
		commitUnmarked(t, node, `Revert "change"`)
		c.must("CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET w = 1 WHERE id = 1", "CALL dolt_branch('-f', 'work', 'after')")
		commitUnmarked(t, node, `Revert "Revert "change""`)
		c.mergeAsAdvised("edit", "'--column=t.w=w'")
		assert.Equal(t, "1", c.ask("SELECT w FROM t WHERE id = 1"), name)
	}
}

func TestAnUnmarkedRevertOfAPlainWriteThatClearedAColumnIsNotDoubted(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(addW, fillW, "CALL dolt_branch('work')", "CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET w = 1 WHERE id = 1", "UPDATE t SET w = NULL")
	commitUnmarked(t, node, "Revert "+strconv.Quote(commit.UnnamedMessage))
	c.must("CALL dolt_merge('edit')")
	c.expect("SELECT w FROM t", "1; 5")
}

func TestDoltsRevertOfAHiddenDropOnTopOfOurCommitGetsNoEditOfTheNewColumn(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(addW, fillW, "CALL dolt_branch('before')", "CALL dolt_branch('work')", "USE `db/work`", dropW, addW, "USE db")
	commitUnmarked(t, node, "migration")
	c.must("CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET w = 1 WHERE id = 1", "UPDATE t SET v = 21 WHERE id = 2",
		"CALL dolt_branch('-f', 'work', 'before')", "UPDATE `db/work`.t SET v = 21 WHERE id = 2")
	commitUnmarked(t, node, `Revert "migration"`)
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), emptiedColumn)
}

func TestAColumnThatWasEmptyAllAlongIsNotDoubted(t *testing.T) {
	const zero = "ALTER TABLE t DROP w; ALTER TABLE t ADD w INT DEFAULT 0"
	for before, work := range map[string]string{
		zero: "ALTER TABLE t MODIFY w BIGINT DEFAULT 0",
		zero + "; ALTER TABLE t DROP PRIMARY KEY, ADD UNIQUE (id)": "UPDATE t SET v = 21 WHERE id = 2",
	} {
		c := squashedByDolt(t, before, work)
		c.must("CALL dolt_merge('edit')")
		c.expect("SELECT w FROM t ORDER BY id", "1; 0")
	}
}

func TestAnUnmarkedRevertOfAReloadKeepsAColumnThatWasOnceRenamed(t *testing.T) {
	for _, isDroppedFirst := range []bool{false, true} {
		node := newNode(t)
		c := serve(t, Options{Node: node}).withTable()
		c.must("ALTER TABLE t RENAME COLUMN v TO w", "CALL dolt_branch('edit')", "CALL dolt_branch('work')",
			"INSERT INTO `db/edit`.t VALUES (3, 30)", "DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, w INT)")
		if isDroppedFirst {
			c.must("DROP TABLE t")
		}
		commitUnmarked(t, node, `Revert "reload"`)
		if isDroppedFirst {
			c.must("CALL dolt_merge('edit')")
		} else {
			c.mergeAsAdvised("edit", "'--column=t.w=w'")
		}
		c.expect("SELECT w FROM t", "10; 20; 30")
	}
}

func TestASquashOfDoltsPlainWritesHasNoDoubts(t *testing.T) {
	c := squashedByDolt(t, fillW, "UPDATE t SET w = 6 WHERE id = 2")
	c.mustOn("main~", "CALL dolt_merge('main', '--squash', '-m', 'all'); CALL dolt_commit('--amend', '--date', '2020-01-01')")
	c.expect("SELECT message FROM dolt_log LIMIT 1", "all")
	c.must("CALL dolt_revert('HEAD')", "CALL dolt_merge('edit')")
}

func TestNoValueOfAColumnThatDoltMayHaveAddedAgainGoesIntoTheOldOne(t *testing.T) {
	const revert = "CALL dolt_revert('main')"
	for name, tc := range map[string]struct{ start, before, refused string }{
		"by a pick":                  {"main~", "DO 1", "CALL dolt_cherry_pick('later')"},
		"by a revert":                {"later", "DO 1", revert},
		"by a merge after a revert":  {"main", revert, "CALL dolt_merge('later')"},
		"after that revert is named": {"main", revert + "; CALL dolt_commit('--amend', '-m', 'back')", "CALL dolt_merge('later')"},
	} {
		t.Run(name, func(t *testing.T) {
			c := squashedByDolt(t, fillW, dropW, addW)
			c.must("CALL dolt_branch('later')", "UPDATE `db/later`.t SET w = 6 WHERE id = 1")
			c.mustOn(tc.start, tc.before)
			assert.Contains(t, c.ask(tc.refused), emptiedColumn)
		})
	}
}

func TestAnAmendedRevertIsStillARevert(t *testing.T) {
	const amend = "; CALL dolt_commit('--amend', '-m', 'back')"
	for _, revert := range []string{
		"CALL dolt_revert('HEAD')" + amend,
		"CALL dolt_revert('HEAD', '-m', 'undo')" + amend + "; CALL dolt_commit('--amend', '-m', 'again')",
		"CALL dolt_revert('HEAD'); CALL dolt_commit('--amend', '--date', '2020-01-01')",
		"CALL dolt_revert('HEAD'); CALL dolt_commit('--amend', '-m', 'Revert \"a thing\"')",
	} {
		c := serve(t, Options{Node: newNode(t)}).withTable()
		c.must(addW, fillW, "CALL dolt_branch('old')", "UPDATE `db/old`.t SET w = 1 WHERE id = 1")
		c.mustOn("main", dropW+"; "+addW+"; USE db; CALL dolt_merge('result', '--squash'); CALL dolt_branch('new')")
		c.must("UPDATE `db/new`.t SET w = 7 WHERE id = 1")
		c.must(strings.Split(revert, "; ")...)
		assert.Contains(t, c.ask("CALL dolt_merge('new')"), "dropped that column", revert)
		c.must("CALL dolt_merge('old')")
		c.expect("SELECT w FROM t", "1; 5")
	}
}

// revertedUnmarked runs statements on main, and then takes it back to the branch work. The branch edit has set w.
func revertedUnmarked(t *testing.T, statements ...string) testClient {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(append(statements, "UPDATE `db/edit`.t SET w = 1 WHERE id = 1")...)
	commitUnmarked(t, node, `Revert "some"`)
	return c
}

const restored, forked = "CALL dolt_branch('work')", "CALL dolt_branch('edit')"

func TestAnUnmarkedRevertOfTwoDropsGivesTheFirstColumnNoEditOfTheSecond(t *testing.T) {
	for name, statements := range map[string][]string{
		"the first has values": {addW, fillW, restored, dropW, addW, forked, dropW},
		"the second has":       {addW, restored, dropW, addW, fillW, forked, dropW},
		"both have":            {addW, fillW, restored, dropW, addW, "UPDATE t SET w = 6", forked, dropW},
		"neither has":          {addW, restored, dropW, addW, forked, dropW},
	} {
		c := revertedUnmarked(t, statements...)
		c.must("CALL dolt_branch('squashed', 'edit~')", "UPDATE t SET v = 21 WHERE id = 2", "CALL `db/squashed`.dolt_merge('main', '--squash')")
		for _, call := range []string{
			"dolt_merge('edit')", "dolt_cherry_pick('edit')", "`db/edit`.dolt_merge('main~')", "`db/squashed`.dolt_merge('edit')",
		} {
			assert.Contains(t, c.ask("CALL "+call), "give '--column=t.w=w'", "%s: %s", name, call)
		}
		c.must("CALL dolt_branch('other', 'edit~')", "UPDATE `db/other`.t SET v = 11 WHERE id = 1", "CALL dolt_merge('other')")
		c.must("CALL dolt_merge('edit', '--theirs', '--column=t.w=w')")
		c.expect("SELECT w FROM t WHERE id = 1", "1")
	}
}

func TestAnUnmarkedRevertOfADropAndAnAdditionGivesTheFirstColumnNoEditOfTheSecond(t *testing.T) {
	for _, last := range []string{"UPDATE t SET w = 6 WHERE id = 2", "DROP TABLE t"} {
		answer := revertedUnmarked(t, addW, fillW, restored, dropW, addW, forked, last).ask("CALL dolt_merge('edit')")
		assert.Contains(t, answer, "merge refused", last)
	}
}

func TestAnUnmarkedRevertOfASwapAndAReloadCrossesNoColumns(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(addW, fillW, restored, renamed("v", "z"), renamed("w", "v"), renamed("z", "w"), forked, "INSERT INTO `db/edit`.t VALUES (3, 30, 300)",
		"DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, w INT, v INT)", "INSERT INTO t VALUES (1, 10, 5), (2, 20, 5)")
	commitUnmarked(t, node, `Revert "all"`)
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "merge refused")
	c.must("CALL dolt_merge('edit', '--column=t.w=v', '--column=t.v=w')")
	c.expect("SELECT v, w FROM t WHERE id = 3", "30,300")
}

func TestAnEarlierReleasesSquashOfAHiddenDropGetsNoOldEdit(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(addW, fillW, forked, "UPDATE `db/edit`.t SET w = 1 WHERE id = 1", "CALL dolt_branch('work')", "USE `db/work`", dropW, addW,
		"UPDATE t SET w = 6 WHERE id = 2", "USE db")
	commitWork(t, node, "squashed or amended", true)
	answer := c.ask("CALL dolt_merge('edit')")
	knownbug.Open(t, "unmarked-revert-tells-too-little", "merge successful", func(t require.TestingT) {
		assert.Contains(t, answer, "merge refused")
	})
}

func TestAColumnThatAnUnmarkedRevertBringsBackTakesItsEditOnceThatIsStated(t *testing.T) {
	for name, statements := range map[string][]string{
		"an empty one":            {addW, forked, restored, dropW},
		"with earlier values":     {addW, forked, restored, fillW, dropW},
		"that came back before":   {addW, dropW, "CALL dolt_revert('HEAD')", forked, restored, dropW},
		"by the second's values":  {addW, dropW, addW, fillW, forked, restored, dropW},
		"and with a later insert": {addW, dropW, addW, fillW, forked, restored, dropW, "INSERT INTO `db/work`.t (id) VALUES (3)"},
	} {
		c := revertedUnmarked(t, statements...)
		c.mergeAsAdvised("edit", "'--column=t.w=w'")
		assert.Equal(t, "1", c.ask("SELECT w FROM t WHERE id = 1"), name)
	}
}

func TestAnUnmarkedRevertOfASwapAndADropTakesAnOlderEditOnceItsColumnsAreStated(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(addW, fillW, "CALL dolt_branch('work')", "CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET w = 1 WHERE id = 1",
		"CALL dolt_branch('added')", "INSERT INTO `db/added`.t VALUES (3, 30, 300)",
		"ALTER TABLE t RENAME COLUMN v TO z", "ALTER TABLE t RENAME COLUMN w TO v", "ALTER TABLE t RENAME COLUMN z TO w", "DROP TABLE t")
	commitUnmarked(t, node, `Revert "all four"`)
	c.must("INSERT INTO t (id) VALUES (9)")
	c.ask("CALL dolt_merge('added')")
	require.Contains(t, []string{"", "30,300"}, c.ask("SELECT v, w FROM t WHERE id = 3"), "the values have changed places")
	assert.Regexp(t, "merge refused.*'--column=t.w=", c.ask("CALL dolt_merge('edit', '--column=t.v=v')"))
	for _, branch := range []string{"edit", "added"} {
		c.mergeAsAdvised(branch, "'--column=t.v=v', '--column=t.w=w'")
	}
	c.expect("SELECT * FROM t", "1,10,1; 2,20,5; 3,30,300; 9,NULL,NULL")
}

func TestANewRowKeepsItsValueAcrossARenameAndAnEarlierReleasesSquashOfARebuild(t *testing.T) {
	const rename = "ALTER TABLE t RENAME COLUMN v TO w"
	for _, around := range [][2]string{{rename, "DO 1"}, {"DO 1", rename}} {
		node := newNode(t)
		c := serve(t, Options{Node: node}).withTable()
		c.must(forked, "INSERT INTO `db/edit`.t VALUES (3, 30)", "CALL dolt_branch('work')", "USE `db/work`", around[0])
		commitWork(t, node, "rename", true)
		c.must("CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO retired, fresh TO t", "DROP TABLE retired")
		commitWork(t, node, "rebuild", true)
		c.must(around[1], "USE db")
		commitWork(t, node, "rename", true)
		c.must("CALL dolt_merge('edit')")
		c.expect("SELECT w FROM t", "10; 20; 30")
	}
}

func TestANewRowLosesNoValueToAColumnThatAnUnmarkedCommitMayHaveCopied(t *testing.T) {
	c := squashedByDolt(t, fillW, "ALTER TABLE t ADD tmp INT", "UPDATE t SET tmp = w", dropW, "ALTER TABLE t RENAME COLUMN tmp TO w")
	c.must("CALL dolt_branch('added', 'main~')", "INSERT INTO `db/added`.t VALUES (3, 30, 300)", "ALTER TABLE t RENAME COLUMN w TO x")
	assert.Contains(t, c.ask("CALL dolt_merge('added')"), "may have put another in its place")
}

func TestAnUnmarkedRevertOfARebuildTakesAnEditOnceItsColumnsAreStated(t *testing.T) {
	for _, last := range []string{dropW, "ALTER TABLE t RENAME COLUMN w TO x"} {
		c := revertedUnmarked(t, slices.Concat([]string{addW, fillW, restored, forked}, rebuildT, []string{last})...)
		assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "--column=t.w=")
		c.must("CALL dolt_merge('edit', '--column=t.v=v', '--column=t.w=w')")
		c.expect("SELECT w FROM t", "1; 5")
	}
	c := revertedUnmarked(t, slices.Concat([]string{addW, fillW, restored, dropW, addW, forked}, rebuildT, []string{dropW})...)
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "--column=t.w=")
}

// restoredAsX gives edit a new row. On main it renames w to x, drops it, runs statements, and restores x by an unmarked commit.
func restoredAsX(t *testing.T, message string, statements ...string) testClient {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(addW, fillW, forked, "INSERT INTO `db/edit`.t VALUES (3, 30, 300)", "ALTER TABLE t RENAME COLUMN w TO x", restored, "ALTER TABLE t DROP x")
	c.must(statements...)
	commitUnmarked(t, node, message)
	return c
}

func mergeNewRowAcross(t *testing.T, message string, statements ...string) string {
	c := restoredAsX(t, message, statements...)
	return c.ask("CALL dolt_merge('edit')") + "; x is " + c.ask("SELECT x FROM t WHERE id = 3")
}

func TestANewRowLosesNoValueToAnUnmarkedRevertOfARangeThatEndsInARevert(t *testing.T) {
	const message, undo = `Revert "Revert \"last\""`, "CALL dolt_revert('HEAD')"
	c := restoredAsX(t, message, "DELETE FROM t", undo)
	c.mergeAsAdvised("edit", "'--column=t.w=x'")
	c.expect("SELECT x FROM t WHERE id = 3", "300")
	assert.Contains(t, mergeNewRowAcross(t, message, addW, undo), "may have put another in its place")
}

func TestANewRowLosesNoValueToARevertThatAnEarlierReleaseHasAmended(t *testing.T) {
	answer := mergeNewRowAcross(t, "a better message")
	assert.Regexp(t, "merge refused|x is 300", answer)
}

func TestARowThatIsTakenBackAcrossARebuildWithAnotherColumnLosesNoValue(t *testing.T) {
	c := squashedByDolt(t, fillW, "ALTER TABLE t RENAME COLUMN w TO x", "CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t",
		"RENAME TABLE t TO old, fresh TO t", "DROP TABLE old")
	c.must("CALL dolt_branch('release', 'main~')", "INSERT INTO t VALUES (3, 30, 300)")
	for _, call := range []string{"`db/release`.dolt_cherry_pick('main')", "dolt_revert('HEAD~')"} {
		assert.Contains(t, c.ask("CALL "+call), "may have put another in its place", call)
	}
	c.must("INSERT INTO t VALUES (4, 40, NULL)", "CALL `db/release`.dolt_cherry_pick('main')")
}

func TestANewRowLosesNoValueToAnUnmarkedRevertOfARenameAndAReload(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(restored, "ALTER TABLE t RENAME COLUMN v TO x", "DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, x INT)",
		"INSERT INTO t VALUES (1, 10), (2, 20)", forked, "INSERT INTO `db/edit`.t VALUES (3, 30)")
	commitUnmarked(t, node, `Revert "all four"`)
	answer := c.ask("CALL dolt_merge('edit')") + "; v is " + c.ask("SELECT v FROM t WHERE id = 3")
	assert.Regexp(t, "merge refused|v is 30", answer)
}

func TestAReloadAfterAnEarlierReleasesSquashOfARebuildMerges(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(forked, "INSERT INTO `db/edit`.t VALUES (3, 30)", restored, "USE `db/work`",
		"CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t", "DROP TABLE old", "USE db")
	commitWork(t, node, "rebuild", true)
	c.must("DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 10), (2, 20)", "CALL dolt_merge('edit')")
	c.expect("SELECT v FROM t", "10; 20; 30")
}

func TestANewRowMergesAfterTheRevertOfAnAdditionADropAndARebuildOnceTheDropIsStated(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must(addW, "ALTER TABLE t DROP v", forked, "INSERT INTO `db/edit`.t VALUES (3, 300)", "CREATE TABLE fresh LIKE t",
		"INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t", "DROP TABLE old", "CALL dolt_revert('HEAD~6..HEAD')")
	c.mergeAsAdvised("edit", "'--column=t.w='")
	c.expect("SELECT * FROM t", "1,10; 2,20; 3,NULL")
}
