package operations_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/node/config"
)

var rampageBranches = flag.Int("rampage-branches", 80, "of how many branches TestUndoAMassDelete deletes a quarter")

func TestUndoAMassDelete(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 1, 1))
	first := c.Node("primary-1")
	addPlaces(t, first, 1, 1)
	db := connect(t, first.DSN("atlas"))
	db.SetMaxIdleConns(32)
	var writers errgroup.Group
	writers.SetLimit(32)
	var bots []string
	for i := range *rampageBranches {
		name := fmt.Sprint("'edit/", i, "'")
		if i%4 == 0 {
			name = fmt.Sprint("'bots/", i, "'")
			bots = append(bots, name)
		}
		writers.Go(func() error { _, err := db.Exec("CALL dolt_branch(" + name + ")"); return err })
	}
	require.NoError(t, writers.Wait())
	position := valueOf(t, db, "SELECT relaychain_position()")
	began := time.Now()
	execAll(t, db, "CALL dolt_branch('-D', "+strings.Join(bots, ", ")+")")
	t.Log("delete:", time.Since(began))

	var slowest time.Duration
	undone := make(chan struct{})
	writers.Go(func() error {
		for id := 2; ; id++ {
			began := time.Now()
			_, err := db.Exec(fmt.Sprintf("INSERT INTO places VALUES (%d, 'place')", id))
			slowest = max(slowest, time.Since(began))
			if err != nil || parallel.IsClosed(undone) {
				return err
			}
		}
	})
	began = time.Now()
	r := runWith(t, "", "undo", "--node", first.HTTP, "atlas/bots/*", "--to", position, "--yes")
	t.Log("undo:", time.Since(began))
	close(undone)
	require.NoError(t, writers.Wait())
	t.Log("slowest write meanwhile:", slowest)
	require.Zero(t, r.code, r.stderr)
	assert.Equal(t, fmt.Sprint(*rampageBranches+1), valueOf(t, db, "SELECT COUNT(*) FROM dolt_branches"))
}

func TestUndoToAnyLifeOfADatabase(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	db := connect(t, primary.DSN(""))
	lives := map[string]string{}
	for i, name := range []string{"atlas", "Atlas", "ATLAS"} {
		execAll(t, db, "CREATE DATABASE "+name, "CREATE TABLE "+name+".t (life INT PRIMARY KEY)",
			fmt.Sprintf("CALL %s.dolt_branch('life%d')", name, i), fmt.Sprintf("INSERT INTO %s.t VALUES (%d)", name, i))
		lives[name] = valueOf(t, db, "SELECT relaychain_position()")
		execAll(t, db, "DROP DATABASE "+name)
	}
	undoTo := func(life string) string {
		exits(t, 0, "undo", "--node", primary.HTTP, "atlas", "--to", lives[life], "--yes")
		return valueOf(t, db, `SELECT CONCAT_WS(' ', schema_name, (SELECT life FROM atlas.t),
			(SELECT GROUP_CONCAT(name) FROM atlas.dolt_branches))
			FROM information_schema.schemata WHERE schema_name <> 'information_schema'`)
	}
	assert.Equal(t, "atlas 0 life0,main", undoTo("atlas"))
	assert.Equal(t, "atlas 2 life2,main", undoTo("ATLAS"), "a database that exists keeps its spelling")
	execAll(t, db, "DROP DATABASE atlas")
	assert.Equal(t, "Atlas 1 life1,main", undoTo("Atlas"))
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
	execAll(t, root, insert("after", 7))

	command := []string{"undo", "--node", primary.HTTP, "atlas", "--by", "bot", "--to", position}
	assert.Contains(t, exits(t, 0, command...), "leave    refs/heads/after  root has changed it since")
	done := asJSON[undo.Plan](t, 0, append(command, "--yes")...)
	assert.Equal(t, []undo.Left{
		{Ref: "refs/heads/after", Reason: "root has changed it since"},
		{Ref: "refs/heads/release/1", Reason: `it is protected by "atlas/release/*"`},
	}, done.Left)
	fresh := connect(t, primary.DSN("atlas"))
	assert.Equal(t, "main", valueOf(t, fresh, "SELECT active_branch()"))
	assert.Equal(t, "after,before,bots/0,hers,main,release/1,untouched",
		valueOf(t, fresh, "SELECT GROUP_CONCAT(name) FROM dolt_branches"))
	for branch, ids := range map[string]string{"before": "1,2,7", "untouched": "1,2,7", "after": "1,2,7,666"} {
		assert.Equal(t, ids, valueOf(t, fresh, "SELECT GROUP_CONCAT(id) FROM `atlas/"+branch+"`.places"), branch)
	}
	assert.Contains(t, exits(t, 0, append(command, "--yes")...), "nothing to do")
}
