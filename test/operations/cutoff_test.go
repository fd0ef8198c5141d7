package operations_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// joinThroughProxy returns a joined replica whose one link can be cut.
func joinThroughProxy(t *testing.T, primary *localcluster.Node) (replica joined, cut func()) {
	proxy, err := faultnet.Listen(primary.Peer)
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxy.Close() })
	dir := t.TempDir()
	exits(t, 0, "join", "--dir", dir, "--no-serve", "--set", "discover=false", tokenOf(t, primary).Token)
	path := filepath.Join(dir, provision.ConfigName)
	cfg, err := config.Read(path)
	require.NoError(t, err)
	cfg.Upstreams = []string{proxy.Addr()}
	require.NoError(t, cfg.Write(path))
	return join(t, dir), func() { proxy.Set(faultnet.Conditions{Blackhole: true}) }
}

func TestAfterWaitARemovedUserReadsNothingOnAReplicaThatIsCutOff(t *testing.T) {
	t.Parallel()
	for _, forgotten := range []bool{false, true} {
		t.Run(fmt.Sprint("forgotten=", forgotten), func(t *testing.T) {
			t.Parallel()
			topology := config.Standard(1, 0, 0)
			topology.Settings = config.Overrides{"max_staleness": "18s"} // it leaves the status well before that
			primary := localtest.Up(t, topology).Node("primary-1")
			addPlaces(t, primary, 1, 1)
			govern(t, primary, "user add tiles --role read-only")
			replica, cut := joinThroughProxy(t, primary)
			awaitPlaces(t, "1", replica.Node)
			db := connectAs(t, "tiles", replica.Node, "atlas")
			hash := valueOf(t, db, "SELECT hashof('main')")
			tx, err := connectAs(t, "tiles", replica.Node, "atlas").Begin()
			require.NoError(t, err)
			_, err = tx.Exec("SELECT name FROM places")
			require.NoError(t, err)

			cut()
			if forgotten {
				exits(t, 0, "forget", "--node", primary.HTTP, replica.Name)
			}
			govern(t, primary, "user remove tiles")
			exits(t, 0, "wait", "--node", primary.HTTP)

			refusesAll(t, db, "1297", "SELECT name FROM places", "SELECT name FROM `atlas/"+hash+"`.places")
			_, err = db.Exec("SET @@relaychain_max_staleness = '7d'")
			require.NoError(t, err)
			refusesAll(t, db, "1297.*max_staleness_cap allows 18s", "SELECT name FROM places")
			for _, query := range []string{"SELECT name FROM places WHERE id = 1", "SELECT UPPER(name) FROM places"} {
				_, err = tx.Exec(query)
				assert.ErrorContains(t, err, "1297", "in a transaction that was open")
			}
			assert.NoError(t, tx.Rollback())
		})
	}
}

func TestWaitCountsAVoterUntilItCanNoLongerAnswer(t *testing.T) {
	t.Parallel()
	topology := config.Standard(3, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "20s"}
	c := localtest.Up(t, topology)
	first, absent := c.Node("primary-1"), c.Node("primary-3")
	addPlaces(t, first, 1, 1)
	require.NoError(t, absent.Pause())
	addPlaces(t, first, 2, 2)
	assert.Contains(t, exits(t, 2, "wait", "--node", first.HTTP, "--timeout", "1s"), "Still without it: "+absent.Name)
	exits(t, 0, "wait", "--node", first.HTTP)
}

func TestAReplicaThatJoinsBelowADeadRelayBorrowsAPrimary(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	token := tokenOf(t, primary, "--upstream", relay.Name).Token
	relay.Kill()
	replica := join(t, t.TempDir(), token)
	assert.Equal(t, []string{relay.Peer}, replica.upstreams)
	awaitPlaces(t, "1", replica.Node)
	awaitFinding(t, primary, status.Borrowed, replica.Name)

	start(t, c, relay)
	eventually(t, func(c *assert.CollectT) {
		s, err := primary.Client.Status(t.Context())
		require.NoError(c, err)
		assert.Empty(c, s.Findings, "it has given the primary back")
	})
}

func TestAJoinedReplicaStartsAgainAtAnotherAddress(t *testing.T) {
	t.Parallel()
	primary, dir := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1"), t.TempDir()
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "join", "--dir", dir, "--no-serve", tokenOf(t, primary).Token)
	path := filepath.Join(dir, provision.ConfigName)
	cfg, err := config.Read(path)
	require.NoError(t, err)
	hostAfter := func(flags ...string) string {
		exits(t, 0, append([]string{"join", "--dir", dir, "--no-serve"}, flags...)...)
		now, err := config.Read(path)
		require.NoError(t, err)
		return now.Host
	}

	cfg.Host, cfg.Users = "192.0.2.1", "users.toml" // an address that this machine does not have
	require.NoError(t, cfg.Write(path))
	require.NoError(t, access.File{}.Write(filepath.Join(dir, cfg.Users)))
	assert.Equal(t, "127.0.0.1", hostAfter())
	assert.Equal(t, "127.0.0.2", hostAfter("--host", "127.0.0.2"))
	assert.Equal(t, "127.0.0.2", hostAfter())

	replica := join(t, dir)
	assert.Equal(t, cfg.Name, replica.Name)
	awaitMembers(t, primary, 2)
}

func TestReplicasThatAreLostWithTheLeaderRaiseACounterThatExisted(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	leader := c.Node(awaitHealthy(t, c.Node("primary-1")).Cluster.Leader)
	others := slices.DeleteFunc(c.Nodes(), func(n *localcluster.Node) bool { return n == leader })
	counts := func(t require.TestingT) (values []string) {
		for _, n := range others {
			response, err := http.Get("http://" + n.HTTP + "/metrics")
			require.NoError(t, err)
			text, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			_, value, _ := strings.Cut(string(text), "\nrelaychain_cluster_replicas_lost_total ")
			value, _, _ = strings.Cut(value, "\n")
			values = append(values, value)
		}
		return values
	}
	replica := join(t, t.TempDir(), tokenOf(t, leader).Token)
	awaitMembers(t, leader, 4)
	require.Equal(t, []string{"0", "0"}, counts(t))

	require.NoError(t, replica.process.Process.Kill())
	leader.Kill()
	eventually(t, func(c *assert.CollectT) { assert.ElementsMatch(c, []string{"0", "1"}, counts(c)) })
}
