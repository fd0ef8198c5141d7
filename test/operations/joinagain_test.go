package operations_test

import (
	"errors"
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
)

func TestAJoinedReplicaStartsAgainAtAnotherAddress(t *testing.T) {
	t.Parallel()
	primary, dir := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1"), t.TempDir()
	addPlaces(t, primary, 1, 1)
	joinForLater(t, dir, tokenOf(t, primary).Token)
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

func TestATokenOutlastsThePrimariesThatItNames(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	lost, heir := c.Node("primary-1"), c.Node("relay-1")
	good, revoked := tokenOf(t, lost), tokenOf(t, lost)
	exits(t, 0, "forget", "--node", lost.HTTP, revoked.ID)
	exits(t, 0, "wait", "--whole", "--node", lost.HTTP)
	require.NoError(t, errors.Join(lost.Wipe(), heir.Stop()))
	exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, heir)
	assert.Contains(t, tryJoin(t, 1, good.Token), "--primary")
	assert.Contains(t, tryJoin(t, 1, "--primary", heir.HTTP, revoked.Token), "revoked")
	tryJoin(t, 0, "--primary", heir.HTTP, good.Token)
}

func TestAPromotionIsRefusedWhileAJoinedReplicaThatNobodyListsMayHaveMore(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"relay-1", "primary-3"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, config.Standard(3, 1, 0))
			first, heir := c.Node("primary-1"), c.Node(name)
			addPlaces(t, first, 1, 1)
			token := tokenOf(t, first, "--upstream", first.Name).Token
			exits(t, 0, "wait", "--whole", "--node", first.HTTP)
			require.NoError(t, errors.Join(c.Node("relay-1").Stop(), heir.Stop()))
			replica := join(t, t.TempDir(), token)
			addPlaces(t, first, 2, 2)
			awaitPlaces(t, "1,2", replica.Node)
			for _, n := range c.Nodes() {
				n.Kill()
			}
			promote := []string{"promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes"}
			assert.Contains(t, exits(t, 1, promote...), "joined with a token")
			assert.Contains(t, exits(t, 1, append(promote, "--survivor", replica.HTTP, "--all-named")...),
				replica.Name+" has more")
			exits(t, 0, append(promote, "--all-named")...)
		})
	}
}

func TestASecondLoginAsksAJoinedReplicaForThePromotionOfAPrimary(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	heir := c.Node("primary-1")
	addPlaces(t, heir, 1, 1)
	govern(t, heir, "user add ada --role admin")
	replica := join(t, t.TempDir(), tokenOf(t, heir).Token)
	awaitPlaces(t, "1", replica.Node)
	awaitMembers(t, heir, 4)
	require.Zero(t, runWith(t, userPassword, "user", "add", "rescue", "--role", "admin", "--users", c.Dir().Users()).code)
	eventually(t, func(c *assert.CollectT) {
		_, err := clientAs(t, "rescue", heir).Status(t.Context())
		assert.NoError(c, err)
	})
	c.Node("primary-2").Kill()
	c.Node("primary-3").Kill()

	promote := []string{
		"promote", "--node", heir.HTTP, "--dir", string(c.Dir()), "--survivor", replica.HTTP, "--all-named", "--yes",
		"--user", "rescue", "--password", userPassword,
	}
	awaitFinding(t, heir, status.NoQuorum, "")
	exits(t, 0, append(promote, "--survivor-user", "ada", "--survivor-password", userPassword)...)
}
