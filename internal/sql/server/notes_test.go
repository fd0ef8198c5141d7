package server

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

const swapNotes = "Release notes\n\nCarried over: column \"v\" of table \"t\" from \"w\"\nCarried over: column \"w\" of table \"t\" from \"v\""

func TestTheTextOfACommitFromElsewhereMovesNoValue(t *testing.T) {
	for work, flags := range map[string]string{
		"CREATE TABLE other (id INT)":      "",
		"UPDATE t SET v = 21 WHERE id = 2": "'--column=t.v=v', '--column=t.w=w'",
	} {
		c := committedByDolt(t, swapNotes, fillW, work)
		c.must("CALL dolt_branch('amended')", "CALL `db/amended`.dolt_commit('--amend', '-m', 'better')")
		for _, branch := range []string{"main", "amended"} {
			if c.must("USE `db/" + branch + "`"); flags == "" {
				c.must("CALL dolt_merge('edit')")
			} else {
				c.mergeAsAdvised("edit", flags)
			}
			c.expect("SELECT v, w FROM t WHERE id = 1", "10,1")
		}
	}
}

func TestAMessageThatQuotesNotesIsKeptAndTellsNothing(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must(addW, forked, "INSERT INTO `db/edit`.t VALUES (3, 30, 300)", "ALTER TABLE t ADD x INT",
		"CALL dolt_commit('--amend', '-m', '"+swapNotes+"')", "CALL dolt_tag('notes')", "CALL dolt_merge('edit')")
	c.expect("SELECT message FROM dolt_log('notes') LIMIT 1", swapNotes)
	c.expect("SELECT v, w FROM t WHERE id = 3", "30,300")
}

func TestNoMessageMakesACommitARevert(t *testing.T) {
	const message = `'-m', 'Revert "a write"'`
	for _, fold := range []string{"dolt_merge('--squash', 'work', ", "dolt_cherry_pick('work', ", "relaychain_publish('work', 'main', "} {
		c := serve(t, Options{Node: newNode(t)}).withTable()
		c.must(addW, forked, "UPDATE `db/edit`.t SET w = 1 WHERE id = 1", dropW, restored, "ALTER TABLE `db/work`.t ADD w INT", "CALL "+fold+message+")")
		assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "dropped that column", fold)
	}
	c := committedByDolt(t, `Revert "a write"`, fillW, dropW, addW)
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), emptiedColumn)
}

func TestAnEarlierPublicationThatKnewNoOriginsIsNotTakenForAnUpdate(t *testing.T) {
	c := committedByDolt(t, "Publication\n\nSource stamp: 0123", fillW, "UPDATE t SET w = 6 WHERE id = 2")
	c.mergeAsAdvised("edit", "'--column=t.v=v', '--column=t.w=w'")
	c.expect("SELECT w FROM t", "1; 6")
}

func TestAnUnmarkedRevertOfRowsDoubtsOnlyTheColumnsThatItWrites(t *testing.T) {
	c := revertedUnmarked(t, addW, dropW, addW, fillW, forked, restored, "UPDATE t SET v = 21 WHERE id = 2", "UPDATE `db/work`.t SET v = 22 WHERE id = 2")
	c.must("CALL dolt_merge('edit')")
	c.expect("SELECT * FROM t", "1,10,1; 2,22,5")
}

// commitMarked is commitUnmarked for a landmark of an earlier release.
func commitMarked(t *testing.T, node *repotest.Node, message string) {
	refs, _ := remotetest.Refs(t, node, "db")
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		head, headErr := commit.Load(t.Context(), stage, refs["refs/heads/main"])
		worked, workErr := commit.Load(t.Context(), stage, refs["refs/heads/work"])
		require.NoError(t, errors.Join(headErr, workErr))
		made, err := commit.Write(t.Context(), stage, nil, worked.Root, commit.Meta{Message: message, Mark: serial.Own}, head)
		require.NoError(t, err)
		return map[string]chunk.Addr{"refs/heads/main": made.Addr}
	})
}

func TestAnEarlierPublicationWithoutAStampDoubtsOnlyWhatPublicationsHaveBrought(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(restored, "ALTER TABLE `db/work`.t ADD w INT")
	commitMarked(t, node, "Publication")
	c.must(forked, "UPDATE `db/edit`.t SET w = 1 WHERE id = 1", "CALL dolt_branch('other')", "UPDATE `db/other`.t SET v = 11 WHERE id = 1",
		"USE `db/work`", dropW, addW, fillW, "USE db")
	commitMarked(t, node, "Publication")
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "'--column=t.w=w'")
	c.must("CALL dolt_merge('other')")
	c.expect("SELECT * FROM t", "1,11,NULL; 2,20,5")
}

func TestRowsMergeAcrossAnEarlierSquashThatNamesAFirstDefault(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(forked, "UPDATE `db/edit`.t SET v = 11 WHERE id = 1", "DELETE FROM `db/edit`.t WHERE id = 2", "INSERT INTO `db/edit`.t VALUES (3, 30)",
		restored, "USE `db/work`", "ALTER TABLE t ADD w INT NOT NULL DEFAULT 7",
		"ALTER TABLE t ALTER w DROP DEFAULT", "USE db")
	commitMarked(t, node, "Migrate\n\nFirst default: column \"w\" of table \"t\" had \"7\"")
	c.must("CALL dolt_merge('edit')")
	c.expect("SELECT * FROM t", "1,11,7; 3,30,7")
}
