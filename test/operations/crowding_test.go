package operations_test

import (
	"context"
	"database/sql"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// withAnalyst starts a primary and a replica with these settings, which has a place and the user analyst.
func withAnalyst(t *testing.T, settings config.Overrides) (primary, replica *localcluster.Node) {
	topology := config.Standard(1, 0, 1)
	topology.Nodes[1].Settings = settings
	c := localtest.Up(t, topology)
	primary, replica = c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	govern(t, primary, "user add analyst --role read-only", replica)
	return primary, replica
}

// occupy runs a statement that does not end until the function returned is called.
func occupy(t *testing.T, db *sql.DB, statement string) (end func()) {
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = db.ExecContext(ctx, statement) }()
	return cancel
}

func readFeed(t *testing.T, n *localcluster.Node) error {
	_, err := httpapi.Get[httpapi.LogPage](t.Context(), clientAs(t, "analyst", n), "/v1/log")
	return err
}

func TestAUserIsHeldToItsLimitsOnEachNode(t *testing.T) {
	t.Parallel()
	primary, replica := withAnalyst(t, nil)
	govern(t, primary, "user limit analyst --connections 2 --running 1", replica)
	assert.Contains(t, exits(t, 0, "user", "list", "--node", replica.HTTP), "--connections 2 --running 1 --timeout 0s")

	first, second := connectAs(t, "analyst", replica, "atlas"), connectAs(t, "analyst", replica, "atlas")
	execAll(t, first, "SELECT 1")
	execAll(t, second, "BEGIN")
	assert.ErrorContains(t, connectAs(t, "analyst", replica, "").Ping(), "Error 1226")
	assert.Equal(t, http.StatusTooManyRequests, httpStatus(readFeed(t, replica)))
	assert.NoError(t, connectAs(t, "analyst", primary, "").Ping())

	end := occupy(t, first, "SELECT SLEEP(600)")
	eventually(t, func(c *assert.CollectT) {
		_, err := second.Exec("SELECT name FROM places WHERE id = 1")
		assert.ErrorContains(c, err, "1 running statements")
	})
	refusesAll(t, second, "Error 1226", "SELECT COUNT(*) + 1 FROM places")
	execAll(t, second, "ROLLBACK")
	end()
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, readFeed(t, replica)) })

	execAll(t, second, "SET max_execution_time = 600000")
	govern(t, primary, "user limit analyst --running 0 --timeout 200ms", replica)
	refusesAll(t, second, "Error 3024.*user's timeout", "SELECT SLEEP(600)", "SET @a = SLEEP(600)")
}

func TestAFullNodeSaysWhoFillsItAndLetsAnAdminIn(t *testing.T) {
	t.Parallel()
	const most = 8
	primary, replica := withAnalyst(t, config.Overrides{"max_connections": "8"})
	for range most {
		require.NoError(t, connectAs(t, "analyst", replica, "").Ping())
	}
	assert.ErrorContains(t, connectAs(t, "analyst", replica, "").Ping(), "Error 1040")
	execAll(t, connect(t, replica.DSN("")), "SHOW PROCESSLIST")
	awaitFinding(t, primary, node.Full, "SQL connections that max_connections allows, and user analyst has 8")

	for range most {
		conn, err := net.DialTimeout("tcp", replica.HTTP, time.Minute)
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	assert.Equal(t, http.StatusServiceUnavailable, httpStatus(readFeed(t, replica)))
	assert.Contains(t, exits(t, 2, "status", "--node", replica.HTTP), "replica-1 has all 8 HTTP connections")
}

func TestAnOverloadedNodeSaysWhoLoadsItAndStaysCurrent(t *testing.T) {
	t.Parallel()
	primary, replica := withAnalyst(t, config.Overrides{"cpus": "1"})
	var ends []func()
	for range 20 {
		ends = append(ends, occupy(t, connectAs(t, "analyst", replica, "atlas"),
			"WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 999) "+
				"SELECT COUNT(*) FROM n a, n b, n c, n d WHERE a.i + b.i + c.i + d.i < 0"))
	}
	awaitFinding(t, primary, node.Overloaded, "user analyst has")
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", replica)
	for _, end := range ends {
		end()
	}
	awaitHealthy(t, primary)
}

func TestAUsersConnectionsToAPrimaryLeaveRoomForItsWritesAtAFollower(t *testing.T) {
	t.Parallel()
	primary, replica := withAnalyst(t, config.Overrides{"accept_writes": "true"})
	govern(t, primary, "user grant analyst atlas --role read-write", replica)
	govern(t, primary, "user limit analyst --connections 1", replica)
	execAll(t, connectAs(t, "analyst", primary, "atlas"), "SELECT 1")
	execAll(t, connectAs(t, "analyst", replica, "atlas"), "DELETE FROM places")
}
