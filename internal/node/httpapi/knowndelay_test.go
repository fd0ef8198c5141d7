package httpapi_test

import (
	"context"
	"database/sql"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/launcher"
	_ "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// keepWriting makes one branch, and changes it twenty times a second until it is stopped.
func keepWriting(t *testing.T, primary *localcluster.Node) (stop func()) {
	db, err := sql.Open("mysql", primary.DSN("?multiStatements=true"))
	require.NoError(t, err)
	_, err = db.Exec("CREATE DATABASE atlas; CREATE TABLE atlas.places (id INT PRIMARY KEY)")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for id := 0; parallel.Sleep(ctx, 50*time.Millisecond); id++ {
			_, _ = db.ExecContext(ctx, fmt.Sprintf("INSERT INTO atlas.places VALUES (%d)", id)) // a lack of writes shows as no lag
		}
	})
	stop = func() { cancel(); writing.Wait(); _ = db.Close() }
	t.Cleanup(stop)
	return stop
}

// awaitNumber waits until a pattern's group is between two numbers.
func awaitNumber(t *testing.T, least, most float64, pattern string, text func() string) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		seen := text()
		match := regexp.MustCompile(pattern).FindStringSubmatch(seen)
		require.NotNil(c, match, "%s in %s", pattern, seen)
		number, err := strconv.ParseFloat(match[1], 64)
		require.NoError(c, err)
		assert.True(c, least <= number && number <= most, match[0])
	}, time.Minute, 200*time.Millisecond)
}

// The upper bounds leave room for a busy machine. The package lag has the exact ones, in simulated time.
func TestAMonitorSeesAKnownDelayAndItsCause(t *testing.T) {
	page := newPage(t, launcher.New())
	var slow *faultnet.Proxy
	c := localtest.Open(t, localcluster.Options{
		Topology: config.Topology{Settings: config.Overrides{"discover": "false"}, Nodes: []config.Member{
			{Name: "primary-1", Role: status.Primary}, {Name: "primary-2", Role: status.Primary}, {Name: "primary-3", Role: status.Primary},
			{Name: "relay", Role: status.Relay, Upstreams: []string{"primary-1"}},
			{Name: "far", Role: status.Replica, Upstreams: []string{"relay"}},
			{Name: "near", Role: status.Replica, Upstreams: []string{"primary-1", "primary-2", "primary-3"}},
		}},
		Route: func(from, _, address string) string {
			if from != "relay" {
				return address
			}
			var err error
			slow, err = faultnet.Listen(address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = slow.Close() })
			return slow.Addr()
		},
	})
	require.NoError(t, c.Start(t.Context()))
	near := c.Node("near")
	command := func(args ...string) string {
		cmd := exec.Command(localtest.Binary(t), args...)
		cmd.Stdin = strings.NewReader("a long password")
		output, _ := cmd.CombinedOutput()
		return string(output)
	}
	command("user", "add", "--node", c.Node("primary-1").HTTP, "watcher", "--role", "monitor")
	command("wait", "--node", c.Node("primary-1").HTTP)
	stopWriting := keepWriting(t, c.Node("primary-1"))
	page.MustSetExtraHeaders("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("watcher:a long password")))
	page.MustNavigate("http://" + near.HTTP + "/#node=far")
	d := dashboard{&fixture{t: t}, page}
	textOf := func(selector string) func() string {
		return func() string { return page.MustEval(`s => document.querySelector(s).textContent`, selector).Str() }
	}
	d.awaitText("#feed-state", "Changes cannot be shown")
	d.awaitText("#figures", "Branches and tags1Leader")
	awaitNumber(t, 0, 150, `Lag(\d+) ms`, textOf("#detail"))

	// The delay is in one direction only, as that of a queue is.
	slow.SetOneWay(faultnet.Down, faultnet.Conditions{Delay: 400 * time.Millisecond})
	const cause = "the largest part arises on the link from primary-1 to relay"
	awaitNumber(t, 395, 550, `Lag(\d+) ms`, textOf("#detail"))
	awaitNumber(t, 395, 999, `Worst lag(\d+) ms`, textOf("#figures"))
	awaitNumber(t, 250, 450, `^relay.*?link (\d+) ms`, func() string { return strings.TrimLeft(textOf(`[data-key="row relay"]`)(), "└ ") })
	d.awaitText("#lag-now", cause)
	d.awaitCount(`.node.current[data-name="near"], .node.behind[data-name="far"]`, 2)
	awaitNumber(t, 395, 999, `(\d+)ms at worst, on \w+; `+cause, func() string { return command("status", "--node", near.HTTP) })
	leader := func() *localcluster.Node {
		seen, err := near.Client.Status(t.Context())
		require.NoError(t, err)
		require.NotNil(t, seen.Cluster)
		return c.Node(seen.Cluster.Leader)
	}
	awaitNumber(t, 0.395, 1, `\nrelaychain_cluster_worst_lag_seconds (\S+)`, func() string {
		response, err := http.Get("http://" + leader().HTTP + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		return string(metrics)
	})

	// The past outlasts a reload, and an election too.
	stopWriting()
	slow.Heal()
	d.awaitText("#figures", "Worst lagnone, no changes")
	dead, killedAt := leader(), time.Now().UnixMilli()
	dead.Kill()
	page.MustNavigate("about:blank").MustNavigate("http://" + near.HTTP + "/#node=" + dead.Name)
	d.awaitText("#detail", "has not heard from it")
	d.awaitText("#lag-peak", `([4-9]\d\d ms|\d s) on`)
	assert.True(t, page.MustEval(`async at => (await (await fetch("/v1/lag")).json()).points
		.some(p => p.unix_ms < at && p.worst_ns > 395e6)`, killedAt).Bool())
	assert.NotContains(t, command("status", "--json", "--node", near.HTTP), string(status.Joining))
}
