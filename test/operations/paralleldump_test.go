package operations_test

import (
	"database/sql"
	"errors"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestADumpThatIsSpreadOverNodesIsOfOneStateOrFails(t *testing.T) {
	t.Parallel()
	const lock, snapshot = "FLUSH TABLES WITH READ LOCK", "START TRANSACTION WITH CONSISTENT SNAPSHOT"
	c := localtest.Up(t, config.Standard(1, 1, 2))
	primary, here, there := c.Node("primary-1"), c.Node("replica-1"), c.Node("replica-2")
	open := func(n *localcluster.Node, program string) *sql.DB {
		db := connect(t, n.DSN("atlas")+"?connectionAttributes=program_name:"+program)
		db.SetMaxOpenConns(1)
		return db
	}
	addPlaces(t, primary, 1, 1)
	awaitPlaces(t, "1", here, there)
	holder := open(here, "parallel")
	execAll(t, holder, lock)
	execAll(t, open(there, "parallel"), snapshot)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", there)
	refusesAll(t, open(there, "parallel"), "1297.*on another node", snapshot)

	require.NoError(t, primary.Stop())
	require.NoError(t, primary.Start())
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, open(primary, "other").Ping()) })
	_, refusal := open(primary, "parallel").Exec(snapshot)
	_, failure := holder.Exec("UNLOCK TABLES")
	require.Regexp(t, "1297|1213", errors.Join(refusal, failure), "a new leader must not hide the lock")

	require.NoError(t, primary.Stop())
	execAll(t, open(there, "mysqldump"), lock, snapshot, "UNLOCK TABLES", allPlaces)
	late := open(there, "late")
	execAll(t, late, snapshot, allPlaces, "LOCK TABLES places READ", allPlaces, "UNLOCK TABLES", lock)
	var waits sync.WaitGroup
	waits.Go(func() { refusesAll(t, late, "1213.*cannot ask the nodes", "UNLOCK TABLES") })
	forWorkers := open(there, "script")
	execAll(t, forWorkers, "LOCK TABLES places READ")
	execAll(t, open(there, "script"), snapshot)
	refusesAll(t, forWorkers, "1213.*cannot ask the nodes", "UNLOCK TABLES")
	waits.Wait()
}

func TestUnlockingAsksEveryNodeThatMayHaveHadAWorker(t *testing.T) {
	t.Parallel()
	const lock, unlock = "FLUSH TABLES WITH READ LOCK", "UNLOCK TABLES"
	topology := config.Standard(1, 1, 2)
	topology.Settings = config.Overrides{"max_staleness": "2s"}
	c := localtest.Up(t, topology)
	primary, here, there := c.Node("primary-1"), c.Node("replica-1"), c.Node("replica-2")
	open := func(n *localcluster.Node) *sql.DB {
		db := connect(t, n.DSN("atlas")+"?connectionAttributes=program_name:parallel")
		db.SetMaxOpenConns(1)
		return db
	}
	addPlaces(t, primary, 1, 1)
	awaitPlaces(t, "1", here, there)
	holder, worker := open(here), open(there)
	execAll(t, holder, lock)
	execAll(t, worker, "BEGIN", allPlaces, "COMMIT")
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", there)
	execAll(t, holder, unlock)
	awaitPlaces(t, "1,2", here)
	execAll(t, holder, lock)
	addPlaces(t, primary, 3, 3)
	awaitPlaces(t, "1,2,3", there)
	execAll(t, worker, "BEGIN")
	refusesAll(t, holder, "1213.*replica-2 has shown", unlock)

	execAll(t, holder, lock)
	there.Kill()
	refusesAll(t, holder, "1213.*replica-2 does not answer", unlock)
	execAll(t, holder, lock, unlock) // which waits until replica-2 would be too stale
}

func TestADumpOnOneNodeOutlastsALeaderThatFallsSilent(t *testing.T) {
	t.Parallel()
	topology := config.Standard(3, 1, 0)
	topology.Nodes[3].Upstreams, topology.Settings = []string{"primary-2"}, config.Overrides{"discover": "false"}
	c := localtest.Up(t, topology)
	leader, other := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, leader, 1, 1)
	exits(t, 0, "voter", "lead", "primary-1", "--node", leader.HTTP)
	awaitPlaces(t, "1", other)
	holder, worker := connect(t, other.DSN("atlas")), connect(t, other.DSN("atlas"))
	execAll(t, holder, "FLUSH TABLES WITH READ LOCK")
	require.NoError(t, worker.Ping())
	require.NoError(t, syscall.Kill(leader.PID(), syscall.SIGSTOP))
	defer leader.Kill()
	execAll(t, worker, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
}
