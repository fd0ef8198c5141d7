package operations_test

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/node/config"
)

var undoneBranches = flag.Int("undone-branches", 60, "how many branches TestUndoADroppedDatabase brings back")

const allRefs = `SELECT CONCAT_WS(' ', active_branch(), (SELECT GROUP_CONCAT(name, '=', hash) FROM dolt_branches),
	(SELECT GROUP_CONCAT(tag_name, '=', tag_hash) FROM dolt_tags))`

func TestUndoWhatABotDid(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 1, 1))
	first, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, first, 1, 3)
	db := connect(t, first.DSN("atlas"))
	execAll(t, db, "CALL dolt_branch('bots/deleted')", "CALL dolt_branch('bots/rewritten')",
		"CALL dolt_branch('bots/replaced')", "CALL dolt_branch('bots/untouched')", "CALL dolt_tag('bots/tag')",
		"INSERT INTO `atlas/bots/deleted`.places VALUES (9, 'place 9')")
	good, position, when := valueOf(t, db, allRefs), valueOf(t, db, "SELECT relaychain_position()"), time.Now()
	execAll(t, db, "CALL dolt_branch('-D', 'bots/deleted')", "CALL dolt_branch('-f', 'bots/rewritten', 'main~2')",
		"CALL dolt_branch('-D', 'bots/replaced')", "CALL dolt_branch('bots/replaced', 'main~1')",
		"CALL dolt_branch('bots/new')", "CALL dolt_tag('-d', 'bots/tag')", "CALL dolt_branch('other')",
		"CALL relaychain_default_branch('other')")
	command := func(pattern, to string, more ...string) []string {
		return append([]string{"undo", "--node", replica.HTTP, pattern, "--to", to}, more...)
	}

	bad := valueOf(t, db, allRefs)
	assert.Contains(t, exits(t, 0, command("atlas/bots/*", position)...), "restore 2, replace 1, move 1, delete 1")
	old := asJSON[undo.Plan](t, 0, command("ATLAS/bots/*", when.Format(time.RFC3339Nano))...)
	assert.Equal(t, position, fmt.Sprint(old.To))
	govern(t, first, "protect atlas/bots/new")
	assert.Contains(t, exits(t, 2, command("atlas/bots/*", position)...), "is protected")
	assert.Contains(t, exits(t, 1, command("atlas/bots/*", position, "--yes")...), "is protected")
	govern(t, first, "protect --undo atlas/bots/new")
	for reason, args := range map[string][]string{
		"default branch": command("atlas/o*", position, "--yes"), "future": command("atlas", "9999"),
		"no database": command("atlantis", position), "one database": command("at*", position),
		"had no branch": command("atlas", "1h", "--yes"), "not a position": command("atlas", "yesterday"),
	} {
		assert.Contains(t, exits(t, 1, args...), reason)
	}
	assert.Equal(t, bad, valueOf(t, db, allRefs))

	execAll(t, db, "CALL dolt_branch('bots/later')")
	assert.Contains(t, exits(t, 1, command("atlas/bots/*", position, "--yes", "--plan", old.ID)...), "have changed")
	onImpostor, err := connect(t, first.DSN("atlas%2Fbots%2Freplaced")).Begin()
	require.NoError(t, err)
	_, err = onImpostor.Exec("INSERT INTO places VALUES (8, 'place 8')")
	require.NoError(t, err)
	plan := asJSON[undo.Plan](t, 0, command("atlas/bots/*", position)...)
	done := asJSON[undo.Plan](t, 0, command("atlas/bots/*", position, "--yes", "--plan", plan.ID)...)
	assert.ErrorContains(t, onImpostor.Commit(), "deleted and created again")
	assert.Equal(t, "bots/deleted,bots/replaced,bots/tag", valueOf(t, db, fmt.Sprintf(
		"SELECT GROUP_CONCAT(SUBSTRING_INDEX(ref, '/', -2)) FROM relaychain_log "+
			"WHERE position = %d AND incarnation = position AND user = 'root'", done.Entry)))
	assert.Equal(t, "1", valueOf(t, db, "SELECT COUNT(*) FROM dolt_branches WHERE name = 'other'"))

	exits(t, 0, command("atlas", position, "--yes")...)
	assert.Contains(t, exits(t, 0, command("atlas", position, "--yes")...), "nothing to do")
	first.Kill() // it makes the entries again from its Raft log
	start(t, c, first)
	for _, n := range c.Nodes() {
		shown := connect(t, n.DSN("atlas"))
		eventually(t, func(c *assert.CollectT) { assert.Equal(c, good, valueOf(t, shown, allRefs), n.Name) })
		collectFully(t, n)
		exits(t, 0, "verify", "--node", n.HTTP)
	}
}

func TestUndoADroppedDatabase(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 1, 1))
	first, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, first, 1, 1)
	db := connect(t, first.DSN(""))
	execAll(t, db, "CREATE TABLE atlas.ids (id INT PRIMARY KEY AUTO_INCREMENT)", "CALL atlas.dolt_branch('ids')",
		"INSERT INTO `atlas/ids`.ids VALUES (NULL), (NULL), (NULL)")
	var writers errgroup.Group
	writers.SetLimit(32)
	db.SetMaxIdleConns(32)
	for i := range *undoneBranches {
		writers.Go(func() error {
			_, branchErr := db.Exec(fmt.Sprintf("CALL atlas.dolt_branch('edit/%d')", i))
			_, err := db.Exec(fmt.Sprintf("INSERT INTO `atlas/edit/%d`.places VALUES (2, 'on %[1]d')", i))
			return errors.Join(branchErr, err)
		})
	}
	require.NoError(t, writers.Wait())
	const digest = "SELECT CONCAT(COUNT(*), ' ', SUM(CRC32(CONCAT(name, hash)))) FROM atlas.dolt_branches"
	good, position := valueOf(t, db, digest), valueOf(t, db, "SELECT relaychain_position()")
	execAll(t, db, "DROP DATABASE atlas")
	exits(t, 0, "wait", "--node", first.HTTP, valueOf(t, db, "SELECT relaychain_position()"))
	for _, n := range c.Nodes() {
		collectFully(t, n) // the replica now has none of the chunks
	}

	began := time.Now()
	timed := func(what string) {
		t.Logf("%s: %s", what, time.Since(began).Round(time.Millisecond))
		began = time.Now()
	}
	assert.Contains(t, exits(t, 0, "undo", "--node", first.HTTP, "atlas", "--to", position),
		fmt.Sprint("restore ", *undoneBranches+2))
	timed("plan")
	done := asJSON[undo.Plan](t, 0, "undo", "--node", first.HTTP, "atlas", "--to", position, "--yes")
	timed("undo")
	exits(t, 0, "wait", "--node", first.HTTP, fmt.Sprint(done.Entry))
	timed("on every node")
	exits(t, 0, "wait", "--node", first.HTTP, fmt.Sprint(done.Entry), "--whole")
	timed("whole on every node")
	shown := connect(t, replica.DSN(""))
	assert.Equal(t, good, valueOf(t, shown, digest))
	assert.Equal(t, "on 7", valueOf(t, shown, "SELECT name FROM `atlas/edit/7`.places WHERE id = 2"))
	exits(t, 0, "verify", "--node", replica.HTTP)
	execAll(t, db, "INSERT INTO atlas.ids VALUES (NULL)")
	assert.Equal(t, "1", valueOf(t, db, "SELECT id > 3 FROM atlas.ids"),
		"a value of a branch that came back is not given again")
}

func TestUndoWhatOneUserDid(t *testing.T) {
	t.Parallel()
	_, primary, _, root := governed(t)
	govern(t, primary, "user grant bot atlas --role read-write")
	execAll(t, root, "CALL dolt_branch('before')", "CALL dolt_branch('after')", "CALL dolt_branch('untouched')")
	position := valueOf(t, root, "SELECT relaychain_position()")
	insert := func(branch string, id int) string {
		return fmt.Sprintf("INSERT INTO `atlas/%s`.places VALUES (%d, 'place')", branch, id)
	}
	execAll(t, root, insert("before", 7), insert("untouched", 7), "CALL dolt_branch('hers')")
	execAll(t, connectAs(t, "bot", primary, "atlas"), insert("before", 666), insert("after", 666),
		insert("release/1", 666), "CALL dolt_branch('-D', 'bots/0')", "CALL dolt_branch('spam')",
		"CALL relaychain_default_branch('spam')")
	execAll(t, root, insert("after", 7), "CALL dolt_branch('taken', 'before')")
	execAll(t, connectAs(t, "bot", primary, "atlas"), "CALL dolt_branch('-D', 'after')")

	command := []string{"undo", "--node", primary.HTTP, "atlas", "--by", "bot", "--to", position}
	assert.Contains(t, exits(t, 0, command...), "leave    refs/heads/after  root has built on a change of bot")
	done := asJSON[undo.Plan](t, 0, append(command, "--yes")...)
	assert.Equal(t, []undo.Left{
		{Ref: "refs/heads/after", Reason: "root has built on a change of bot"},
		{Ref: "refs/heads/release/1", Reason: "a protection keeps it from going back"},
		{Ref: "refs/heads/taken", Reason: "root has given it a commit of bot"},
	}, done.Left)
	fresh := connect(t, primary.DSN("atlas"))
	assert.Equal(t, "main", valueOf(t, fresh, "SELECT active_branch()"))
	assert.Equal(t, "after,before,bots/0,hers,main,release/1,taken,untouched",
		valueOf(t, fresh, "SELECT GROUP_CONCAT(name) FROM dolt_branches"))
	for branch, ids := range map[string]string{"before": "1,2,7", "untouched": "1,2,7", "after": "1,2,7,666"} {
		assert.Equal(t, ids, valueOf(t, fresh, "SELECT GROUP_CONCAT(id) FROM `atlas/"+branch+"`.places"), branch)
	}
	assert.Contains(t, exits(t, 0, append(command, "--yes")...), "nothing to do")
	assert.Contains(t, exits(t, 1, "undo", "--node", primary.HTTP, "atlas", "--by", "", "--to", position), "names nobody")
}

func TestAnUndoOfOneUserListsWhatOthersMergedOrTagged(t *testing.T) {
	t.Parallel()
	_, primary, _, root := governed(t)
	govern(t, primary, "user grant bot atlas --role read-write")
	execAll(t, root, "CALL dolt_branch('import')", "CALL dolt_branch('hers')", "CALL dolt_branch('shared')",
		"INSERT INTO places VALUES (3, 'good')", "CALL dolt_branch('clean')")
	position := valueOf(t, root, "SELECT relaychain_position()")
	bot := connectAs(t, "bot", primary, "atlas")
	execAll(t, bot, "CALL `atlas/import`.dolt_merge('main')", "INSERT INTO `atlas/import`.places VALUES (666, 'bad')",
		"CALL `atlas/import`.dolt_commit('-am', 'import')")
	execAll(t, root, "INSERT INTO places VALUES (4, 'good')", "INSERT INTO `atlas/hers`.places VALUES (5, 'good')",
		"INSERT INTO `atlas/clean`.places VALUES (6, 'good')", "CALL dolt_merge('import')",
		"CALL `atlas/hers`.dolt_merge('main')", "CALL `atlas/shared`.dolt_merge('main')",
		"CALL dolt_tag('-m', 'annotated', 'v2', 'import')")
	execAll(t, bot, "INSERT INTO `atlas/shared`.places VALUES (667, 'bad')")

	var want []undo.Left
	for _, ref := range []string{"refs/heads/hers", "refs/heads/main", "refs/heads/shared", "refs/tags/v2"} {
		want = append(want, undo.Left{Ref: ref, Reason: "root has given it a commit of bot"})
	}
	for _, steps := range []int{2, 0} {
		done := asJSON[undo.Plan](t, 0, "undo", "--node", primary.HTTP, "atlas", "--by", "bot", "--to", position, "--yes")
		assert.Len(t, done.Steps, steps)
		assert.Equal(t, want, done.Left)
	}
}
