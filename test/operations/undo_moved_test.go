package operations_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAnUndoOfOneUserFindsAnEditThatWasMovedBetweenTwoColumnsThatRemain(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	govern(t, primary, "user add bot --role read-write")
	root, bot := connect(t, primary.DSN("")), connectAs(t, "bot", primary, "")
	root.SetMaxOpenConns(1)
	const add = "ALTER TABLE t ADD z INT"
	for i, c := range []struct {
		isCopy bool
		steps  []string
	}{
		{true, []string{add, "UPDATE t SET z = a", "CALL dolt_cherry_pick('bots', '--column=t.a=z')"}},
		{true, []string{add, "CALL dolt_merge('bots', '--squash', '--column=t.a=b', '--column=t.b=a')"}},
		{true, []string{"ALTER TABLE t ADD z BIGINT", "UPDATE t SET z = a", "CALL dolt_cherry_pick('bots', '--column=t.a=z')"}},
		{false, []string{add, "UPDATE t SET z = 8", "CALL dolt_commit('--amend', '-m', 'another value')"}},
		{false, []string{"UPDATE t SET b = 9", "CALL dolt_commit('--amend', '-m', 'no column has changed')"}},
	} {
		database := fmt.Sprint("atlas", i)
		execAll(t, root, "CREATE DATABASE "+database, "USE "+database,
			"CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO t VALUES (1, 1, 1)", "CALL dolt_branch('bots')")
		position := valueOf(t, root, "SELECT relaychain_position()")
		execAll(t, bot, "UPDATE `"+database+"/bots`.t SET a = 9")
		execAll(t, root, c.steps...)
		left := asJSON[undo.Plan](t, 0, "undo", "--node", primary.HTTP, database, "--by", "bot", "--to", position).Left
		assert.Equal(t, c.isCopy, len(left) == 1 && left[0].Ref == "refs/heads/main", "%q: %v", c.steps, left)
	}
}
