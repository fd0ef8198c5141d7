package operations_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestStatusWaitAndForgetAroundADeadReplica(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 2))
	primary, dead, live := c.Node("primary-1"), c.Node("replica-1"), c.Node("replica-2")
	addPlaces(t, primary, 1, 1)
	assert.Contains(t, exits(t, 0, "wait", "--node", live.HTTP), "Position 3 is on 3 of 3")
	assert.Len(t, awaitHealthy(t, live).Cluster.Nodes, 4)

	dead.Kill()
	addPlaces(t, primary, 2, 2)
	awaitFinding(t, live, status.Silent, dead.Name)
	assert.Contains(t, exits(t, 2, "status", "--node", live.HTTP), "PROBLEM [silent] replica-1")
	assert.Contains(t, asJSON[operate.Spread](t, 2, "wait", "--node", primary.HTTP, "--timeout", "2s").Lacking,
		dead.Name)
	exits(t, 1, "status", "--node", dead.HTTP)

	exits(t, 0, "forget", "--node", live.HTTP, dead.Name)
	exits(t, 0, "wait", "--node", primary.HTTP, "4")
	require.NoError(t, dead.Start())
	awaitFinding(t, dead, status.Forgotten, dead.Name)
	assert.Error(t, dead.Client.Ready(t.Context()))
	exits(t, 0, "forget", "--node", primary.HTTP, "--undo", dead.Name)
	awaitPlaces(t, "1,2", dead)

	primary.Kill()
	awaitFinding(t, live, httpapi.CutOff, live.Name)
	assert.Contains(t, exits(t, 2, "status", "--node", live.HTTP), "upstream relay-1")
}

func TestLogFollowsThroughARestart(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	follow := exec.CommandContext(t.Context(), localtest.Binary(t), "log", "--node", replica.HTTP, "--after", "0",
		"--follow", "--json")
	stdout, err := follow.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follow.Start())
	events, position := json.NewDecoder(stdout), 0
	expect := func(upTo int) {
		for position < upTo {
			var event httpapi.Event
			require.NoError(t, events.Decode(&event))
			position++
			require.EqualValues(t, position, event.Position)
		}
	}
	addPlaces(t, primary, 1, 3)
	expect(5)
	replica.Kill()
	addPlaces(t, primary, 4, 6)
	require.NoError(t, replica.Start())
	expect(8)
	require.NoError(t, follow.Process.Signal(os.Interrupt))
	require.NoError(t, follow.Wait())
	assert.Equal(t, exits(t, 0, "log", "--node", primary.HTTP), exits(t, 0, "log", "--node", replica.HTTP))
}

func TestNodesPruneByThemselvesAndTheFeedSaysSo(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 1)
	topology.Settings = config.Overrides{"min_history": "0s", "gc_interval": "0s"}
	c := localtest.Up(t, topology)
	addPlaces(t, c.Node("primary-1"), 1, 5)
	for _, n := range c.Nodes() {
		require.NoError(t, n.Set(config.Overrides{"gc_interval": "100ms"}))
		eventually(t, func(c *assert.CollectT) {
			assert.Contains(c, runWith(t, "", "log", "--node", n.HTTP, "--after", "0").stderr, "was pruned", n.Name)
		})
		collectFully(t, n)
		exits(t, 0, "verify", "--node", n.HTTP)
	}
	awaitPlaces(t, "1,2,3,4,5", c.Nodes()...)
}

func TestTheExampleAlertsUseMetricsThatExist(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	c.Node("replica-1").Kill()
	source := httptest.NewServer(http.NotFoundHandler())
	defer source.Close()
	require.NoError(t, c.Node("primary-1").Edit(func(cfg *config.Node) error {
		cfg.Mirrors = map[string]string{"atlas": source.URL + "/atlas"}
		return nil
	}))
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`relaychain_\w+`).FindAllString(string(alerts), -1)
	require.NotEmpty(t, names)
	eventually(t, func(collect *assert.CollectT) {
		response, err := http.Get("http://" + c.Node("primary-1").HTTP + "/metrics")
		require.NoError(collect, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(collect, err)
		for _, name := range names {
			assert.True(collect, strings.Contains(string(metrics), "# HELP "+name+" "), name)
		}
	})
}
