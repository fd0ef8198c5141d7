package operations_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	govern(t, primary, "user add bot --role read-write")
	sessions := map[string]*sql.DB{"root": connect(t, primary.DSN("")), "bot": connectAs(t, "bot", primary, "")}
	for _, db := range sessions {
		db.SetMaxOpenConns(1)
	}
	const mistake, squash = "bot bots UPDATE t SET a = 9", "root main CALL dolt_merge('bots', '--squash', '-m', 'all')"
	const follow, publish = "root bots CALL dolt_merge('main')", "root main CALL relaychain_publish('bots', 'out')"
	// A step is a user, a branch and a statement.
	for i, c := range []struct{ left, steps []string }{
		{[]string{"main"}, []string{mistake, squash}},
		{[]string{"main"}, []string{mistake, "root main UPDATE t SET b = 5", squash, "root main UPDATE t SET b = 6"}},
		{[]string{"main"}, []string{"bot bots DELETE FROM t", squash}},
		{[]string{"main"}, []string{"bot bots DROP TABLE t", squash}},
		{[]string{"main"}, []string{"bot bots CREATE INDEX i ON t (a)", squash}},
		{[]string{"main"}, []string{mistake, "root main ALTER TABLE t ADD c INT AFTER id", squash}},
		{[]string{"main"}, []string{mistake, "root main ALTER TABLE t MODIFY a BIGINT", squash}},
		{[]string{"main"}, []string{mistake, "root main ALTER TABLE t RENAME COLUMN a TO z, DROP b", squash}},
		{[]string{"bots", "main"}, []string{mistake, "root bots ALTER TABLE t MODIFY id BIGINT", squash}},
		{[]string{"bots", "main"}, []string{mistake, "root bots ALTER TABLE t DROP PRIMARY KEY", squash}},
		{[]string{"bots", "main"}, []string{"bot bots DELETE FROM t", "root bots RENAME TABLE t TO u", squash}},
		{[]string{"main"}, []string{
			"root main CALL dolt_branch('x')", "root x UPDATE t SET a = 9", "root bots UPDATE t SET b = 5", "bot bots CALL dolt_merge('x')", squash,
		}},
		{nil, []string{
			mistake, "root main CALL dolt_branch('x')", "root x ALTER TABLE t ADD c INT DEFAULT 9 AFTER id", "root x UPDATE t SET b = 9, a = 8",
			"root main CALL dolt_merge('x', '--squash', '-m', 'of its own')",
		}},
		{[]string{"bots", "main"}, []string{
			"bot bots INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM n WHERE i < 9000) SELECT i, i, i FROM n",
			"root bots DELETE FROM t WHERE id BETWEEN 2 AND 8999", squash,
		}},
		{[]string{"main"}, []string{
			"root main ALTER TABLE t DROP PRIMARY KEY", "root bots CALL dolt_merge('main')", "bot bots INSERT INTO t VALUES (2, 9, 9)",
			"root main ALTER TABLE t ADD c INT FIRST", squash,
		}},
		{[]string{"main"}, []string{
			"root main CREATE TABLE p (a INT)", "root main INSERT INTO p VALUES (1), (1)", follow,
			"bot bots DELETE FROM p LIMIT 1", "root main ALTER TABLE p ADD w INT", squash,
		}},
		{[]string{"main"}, []string{
			"root main CREATE TABLE p (a INT PRIMARY KEY)", follow,
			"bot bots INSERT INTO p VALUES (1)", "root main ALTER TABLE p ADD w INT DEFAULT 1", squash,
		}},
		{[]string{"main"}, []string{
			"root main ALTER TABLE t ADD j JSON", "root main UPDATE t SET j = '{}'", follow,
			"bot bots UPDATE t SET j = JSON_OBJECT('a', 1)", "root main UPDATE t SET j = JSON_OBJECT('b', 2)", squash,
		}},
		{[]string{"copy", "main"}, []string{
			"bot bots INSERT INTO t VALUES (2, 2, 2)", "root main CALL dolt_cherry_pick('bots')", "root main CALL dolt_branch('copy')",
		}},
		{[]string{"mine"}, []string{
			mistake, "root bots CALL dolt_branch('mine')", "root mine CALL dolt_commit('--amend', '-m', 'reworded')",
		}},
		{[]string{"review"}, []string{
			"bot bots CALL dolt_reset('--hard', 'HEAD~1')", "root main CALL dolt_branch('-m', 'bots', 'review')",
		}},
		{[]string{"bots"}, []string{"bot main CALL dolt_branch('-D', 'bots')", "root main DROP DATABASE $", "root  CREATE DATABASE $"}},
		{[]string{"out", "refs/tags/v1"}, []string{mistake, publish, "root out CALL dolt_tag('v1')"}},
		{[]string{"bots", "main"}, []string{"bot bots UPDATE t SET a = NULL", "root bots ALTER TABLE t MODIFY id BIGINT", squash}},
		{[]string{"out"}, []string{"bot bots DELETE FROM t", publish}},
		{nil, []string{mistake, "root main CALL relaychain_publish('main', 'out')"}},
		{[]string{"main"}, []string{
			mistake, "root main ALTER TABLE t ADD z INT", "root main UPDATE t SET z = a", "root main ALTER TABLE t DROP a",
			"root main CALL dolt_cherry_pick('bots', '--column=t.a=z')",
		}},
		{[]string{"main"}, []string{mistake, "root main ALTER TABLE t DROP a", "root main CALL dolt_merge('bots', '--squash', '--column=t.a=b')"}},
		{[]string{"bots", "main"}, []string{
			mistake, "root bots ALTER TABLE t ADD z INT", "root bots UPDATE t SET z = a", "root bots ALTER TABLE t DROP a", squash,
		}},
		{[]string{"main"}, []string{
			mistake, "root main ALTER TABLE t RENAME COLUMN a TO z", "root main ALTER TABLE t RENAME COLUMN b TO a", squash,
		}},
		{nil, []string{mistake, squash, "root main CALL dolt_reset('--hard', 'HEAD~1')"}},
		{nil, []string{mistake, "root main UPDATE t SET a = 8", "root main CALL dolt_commit('--amend', '-m', 'own work')"}},
	} {
		database := fmt.Sprint("atlas", i)
		execAll(t, sessions["root"], "CREATE DATABASE "+database, "USE "+database,
			"CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO t VALUES (1, 1, 1)", "CALL dolt_branch('bots')")
		position := valueOf(t, sessions["root"], "SELECT relaychain_position()")
		for _, step := range c.steps {
			parts := strings.SplitN(strings.ReplaceAll(step, "$", database), " ", 3)
			if parts[1] != "" {
				execAll(t, sessions[parts[0]], "USE `"+database+"/"+parts[1]+"`")
			}
			execAll(t, sessions[parts[0]], parts[2])
		}
		var left []string
		for _, l := range asJSON[undo.Plan](t, 0, "undo", "--node", primary.HTTP, database, "--by", "bot", "--to", position).Left {
			left = append(left, strings.TrimPrefix(l.Ref, "refs/heads/"))
		}
		assert.Equal(t, c.left, left, "%q", c.steps)
	}
}

func TestAnUndoOfOneUserFindsACopyOfACommitThatOnlyAnArchiveHas(t *testing.T) {
	a := upWithArchive(t, 1, "1h")
	govern(t, a.first, "user add bot --role read-write")
	good := a.after("CALL dolt_branch('work')")
	execAll(t, connectAs(t, "bot", a.first, "atlas"), "INSERT INTO `atlas/work`.places VALUES (9, 'bad')")
	a.after("CALL dolt_merge('--squash', 'work')", "CALL dolt_branch('-D', 'work')")
	a.pruneAll()
	plan := asJSON[undo.Plan](t, 0, "undo", "--node", a.first.HTTP, "atlas", "--by", "bot", "--to", fmt.Sprint(good.position))
	require.Len(t, plan.Left, 1)
	assert.Equal(t, "refs/heads/main", plan.Left[0].Ref)
}

func TestAnUndoOfOneUserFindsACopyOfOnlyTheEndOfABigCommit(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	govern(t, primary, "user add bot --role read-write")
	execAll(t, connect(t, primary.DSN("")), "CREATE DATABASE atlas")
	root := connect(t, primary.DSN("atlas"))
	execAll(t, root, "CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(500))", "CALL dolt_branch('bots')")
	position := valueOf(t, root, "SELECT relaychain_position()")
	execAll(t, connectAs(t, "bot", primary, "atlas"), "INSERT INTO `atlas/bots`.t WITH RECURSIVE n (i) AS "+
		"(SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6000) SELECT i, REPEAT('x', 500) FROM n")
	execAll(t, root, "UPDATE `atlas/bots`.t SET id = -id WHERE id < 6000", // so the copy is big too
		"CALL dolt_branch('own')", "INSERT INTO `atlas/own`.t VALUES (5999, 'y')",
		"CALL `atlas/own`.dolt_commit('--amend', '-m', 'no copy')", "CALL dolt_merge('bots', '--squash')")
	plan := asJSON[undo.Plan](t, 0, "undo", "--node", primary.HTTP, "atlas", "--by", "bot", "--to", position)
	assert.Contains(t, fmt.Sprint(plan.Left), "refs/heads/main")
	assert.NotContains(t, fmt.Sprint(plan.Left), "refs/heads/own")
}
