package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

// retypedBeside gives main and edit a new row each with one value. Then main takes v through the later types, by a way
// such as "--squash", or directly if that is empty.
func retypedBeside(t *testing.T, way, value string, types ...string) testClient {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE p (id INT PRIMARY KEY, v "+types[0]+")", "INSERT INTO p VALUES (1, "+value+")", forked, restored,
		"INSERT INTO `db/edit`.p VALUES (2, "+value+")")
	if way != "" {
		c.must("USE `db/work`")
	}
	for _, typ := range types[1:] {
		c.must("ALTER TABLE p MODIFY v " + typ)
	}
	if way != "" {
		c.must("USE db", "CALL dolt_merge('work', '"+way+"')")
	}
	return c
}

func TestARowDoesNotSkipATypeThatTrimsOrPads(t *testing.T) {
	for _, way := range []string{"", "--squash"} {
		for _, types := range [][]string{
			{"VARCHAR(9)", "CHAR(9)", "VARCHAR(20)"}, {"VARCHAR(20)", "CHAR(9)", "VARCHAR(9)"}, {"VARCHAR(9)", "CHAR(9)", "VARCHAR(9)"},
			{"TEXT", "CHAR(9)", "CHAR(20)", "TEXT"}, {"VARBINARY(2)", "BINARY(4)", "VARBINARY(8)"}, {"BINARY(2)", "BINARY(4)", "BLOB"},
		} {
			c := retypedBeside(t, way, "'b '", types...)
			assert.Regexp(t, "merge refused.*'--column=p.v=v'", c.ask("CALL dolt_merge('edit')"), "%s %s", way, types)
		}
		for _, types := range [][]string{{"CHAR(9)", "VARCHAR(20)"}, {"VARCHAR(9)", "CHAR(9)", "CHAR(20)"}, {"INT", "CHAR(12)", "VARCHAR(20)"}} {
			c := retypedBeside(t, way, "'7'", types...)
			c.must("CALL dolt_merge('edit')")
			c.expect("SELECT v FROM p", "7; 7")
		}
	}
}

func TestAClashSaysThatNoFlagCarriesMembersIntoANumber(t *testing.T) {
	c := retypedBeside(t, "", "'80'", "ENUM('30', '80')", "VARCHAR(3)", "INT")
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "(no flag carries its values into the new v, so run that migration on both sides; or give")
	c.must("ALTER TABLE `db/edit`.p MODIFY v VARCHAR(3)", "ALTER TABLE `db/edit`.p MODIFY v INT", "CALL dolt_merge('edit')")
	c.expect("SELECT v FROM p", "80; 80")
}

func TestAnEarlierPublicationWithItsOwnMessageHidesNoReplacedColumn(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(restored, "ALTER TABLE `db/work`.t ADD w INT")
	commitMarked(t, node, "Spring release")
	c.must(forked, "UPDATE `db/edit`.t SET w = 1 WHERE id = 1", "USE `db/work`", dropW, addW, fillW, "USE db")
	commitMarked(t, node, "Autumn release")
	answer := c.ask("CALL dolt_merge('edit')")
	knownbug.Open(t, "earlier-publication-passes-for-squash", "merge successful", func(t require.TestingT) {
		assert.Contains(t, answer, "merge refused")
	})
}

func TestAPickPutsNoValueIntoANamesakeThatWasAddedApart(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CALL relaychain_publish('main', 'edit')", addW, "CALL `db/edit`.dolt_cherry_pick('main')", dropW, addW, fillW,
		"UPDATE `db/edit`.t SET w = 1 WHERE id = 1")
	answer := c.ask("CALL dolt_cherry_pick('edit')")
	knownbug.Open(t, "pick-joins-columns-added-apart", ",0,0,0", func(t require.TestingT) { assert.Contains(t, answer, "merge refused") })
}

func TestAnUndoneSwapOfTablesThatWereCreatedUnderOneNameRepeatsNoKey(t *testing.T) {
	const create = "CREATE TABLE n (id INT PRIMARY KEY AUTO_INCREMENT)"
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must(create, "INSERT INTO n VALUES (NULL)", "RENAME TABLE n TO staged", create, "CALL dolt_tag('before')",
		"RENAME TABLE n TO old, staged TO n", "INSERT INTO n VALUES (NULL), (NULL)", "CALL dolt_tag('swapped')",
		"CALL dolt_reset('--hard', 'before')", "INSERT INTO staged VALUES (NULL), (NULL)")
	repeated := c.ask("SELECT COUNT(*) FROM staged JOIN n AS OF 'swapped' swapped USING (id) WHERE id > 1")
	knownbug.Open(t, "undone-swap-of-twins-repeats-keys", `actual  : "2"`, func(t require.TestingT) { assert.Equal(t, "0", repeated) })
}

func TestATableThatIsCreatedFromAQueryKeepsItsCounterBesideANamesake(t *testing.T) {
	const create = "CREATE TABLE n (id INT PRIMARY KEY AUTO_INCREMENT) "
	server := serve(t, Options{Node: newNode(t)})
	c, loader := server.withTable(), server.connect("db")
	c.must(forked, "USE `db/edit`", "DO GET_LOCK('gate', 0)")
	loaded := make(chan string, 1)
	go func() { // It waits before its second row.
		loaded <- loader.ask(create + "SELECT NULL AS id, IF(t.id = 1, 0, GET_LOCK('reached', 0) + GET_LOCK('gate', 60)) AS w FROM t")
	}()
	for c.ask("SELECT IS_FREE_LOCK('reached')") == "1" && len(loaded) == 0 {
		time.Sleep(time.Millisecond)
	}
	c.must(create+"SELECT NULL AS id, v AS w FROM t", "DO RELEASE_LOCK('gate')")
	require.Empty(t, <-loaded)
	repeated := c.ask("SELECT id FROM n JOIN `db/main`.n other USING (id)")
	knownbug.Open(t, "racing-create-drops-counter", "Should be empty", func(t require.TestingT) { assert.Empty(t, repeated) })
}

func TestADeleteMergesAcrossADropThatAnEarlierReleaseReverted(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(addW, fillW, forked, restored, "DELETE FROM `db/edit`.t WHERE id = 2", dropW)
	commitMarked(t, node, `Revert "`+dropW+`"`)
	answer := c.ask("CALL dolt_merge('edit')")
	knownbug.Open(t, "earlier-undone-drop-blocks-deletes", "'--column=t.w=w'", func(t require.TestingT) {
		assert.Contains(t, answer, "merge successful")
	})
	c.must("CALL dolt_merge('edit', '--column=t.w=w')")
	c.expect("SELECT * FROM t", "1,10,NULL")
}

func TestADeleteMergesAcrossAPublishedColumnWhoseTypeWasCorrected(t *testing.T) {
	for _, types := range [][2]string{{"DECIMAL(8,2)", "DECIMAL(8,3)"}, {"INT", "DECIMAL(12,2)"}} {
		c := serve(t, Options{Node: newNode(t)}).withTable()
		c.must("CALL relaychain_publish('main', 'release')", "CALL dolt_branch('edit', 'release')", "DELETE FROM `db/edit`.t WHERE id = 2",
			"ALTER TABLE t ADD w "+types[0]+" NOT NULL DEFAULT 0", "ALTER TABLE t MODIFY w "+types[1]+" NOT NULL DEFAULT 0",
			"CALL relaychain_publish('main', 'release')")
		c.must("USE `db/edit`", "CALL dolt_merge('release')")
		c.expect("SELECT id, w = 0 FROM t", "1,1")
	}
}

func TestAPublicationDoesNotHideAFirstDefaultThatWasAnotherNumber(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CALL relaychain_publish('main', 'release')", "ALTER TABLE t ADD w DECIMAL(8,2) NOT NULL DEFAULT 1",
		"ALTER TABLE t MODIFY w DECIMAL(8,3) NOT NULL DEFAULT 1.001", "CALL relaychain_publish('main', 'release')")
	assert.Contains(t, c.ask("SELECT message FROM dolt_log('release') LIMIT 1"), `First default: column "w" of table "t" had "?"`)
}
