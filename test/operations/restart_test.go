package operations_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// traffic is clients that repeat a statement, none of which may fail.
type traffic struct {
	t       *testing.T
	going   context.Context
	end     context.CancelFunc
	clients sync.WaitGroup
	// begun numbers the statements.
	begun, done atomic.Int64
}

func newTraffic(t *testing.T) *traffic {
	tr := &traffic{t: t}
	tr.going, tr.end = context.WithCancel(t.Context())
	return tr
}

// add starts a client. Its statement gets a new number for %d each time, and a new connection.
func (tr *traffic) add(dsn, statement string) {
	db := connect(tr.t, dsn)
	db.SetMaxIdleConns(0)
	tr.t.Cleanup(func() { tr.stop() })
	tr.clients.Go(func() {
		for tr.going.Err() == nil {
			_, err := db.Exec(fmt.Sprintf(statement, tr.begun.Add(1)))
			if !assert.NoError(tr.t, err, dsn) {
				tr.end()
			}
			tr.done.Add(1)
			parallel.Sleep(tr.going, 5*time.Millisecond)
		}
	})
}

// flow waits for some more statements.
func (tr *traffic) flow() {
	goal := tr.done.Load() + 10
	eventually(tr.t, func(c *assert.CollectT) { assert.True(c, tr.done.Load() >= goal || tr.going.Err() != nil) })
	require.NoError(tr.t, tr.going.Err(), "a statement failed")
}

// stop returns the number of statements.
func (tr *traffic) stop() string {
	tr.end()
	tr.clients.Wait()
	return fmt.Sprint(tr.done.Load())
}

const (
	addPlace   = "INSERT INTO atlas.places VALUES (1 + %d, 'new')"
	countAdded = "SELECT COUNT(*) FROM atlas.places WHERE name = 'new'"
)

func TestNoWriteFailsWhileTheLeadIsHandedOver(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 1))
	primaries, replica := c.Nodes(status.Primary), c.Node("replica-1")
	addPlaces(t, primaries[0], 1, 1)
	writes := newTraffic(t)
	for _, n := range primaries {
		writes.add(n.DSN(""), addPlace)
	}
	for i := range 4 {
		heir, asked := primaries[i%3], c.Nodes()[i%4]
		assert.Contains(t, exits(t, 0, "voter", "lead", "--node", asked.HTTP, heir.Name), heir.Name+" leads")
		s, err := heir.Client.Status(t.Context())
		require.NoError(t, err)
		require.NotNil(t, s.Cluster, s.Findings)
		assert.Equal(t, heir.Name, s.Cluster.Leader)
		writes.flow()
		awaitHealthy(t, replica)
	}
	assert.Equal(t, writes.stop(), valueOf(t, connect(t, primaries[0].DSN("")), countAdded))
	for _, name := range []string{replica.Name, "primary-9"} {
		assert.Contains(t, exits(t, 1, "voter", "lead", "--node", primaries[0].HTTP, name), "is not a voter")
	}
}

func TestANodeServesDuringItsNoticeUntilItIsInterrupted(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"stop_notice": "1h"}
	n := localtest.Up(t, topology).Node("primary-1")
	readyz := "http://" + n.HTTP + "/readyz"
	require.Contains(t, bodyOf(t, readyz), `"ready"`)
	require.NoError(t, n.Signal(syscall.SIGTERM))
	eventually(t, func(c *assert.CollectT) { assert.Contains(c, bodyOf(c, readyz), "about to stop") })
	addPlaces(t, n, 1, 1)
	require.NoError(t, n.Signal(syscall.SIGINT))
	eventually(t, func(c *assert.CollectT) { assert.Contains(c, n.LogTail(1), "msg=stopped") })
}
