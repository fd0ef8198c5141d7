package operations_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// joined is a running `relaychain join`.
type joined struct {
	*localcluster.Node
	process   *exec.Cmd
	dir       string
	upstreams []string
}

func join(t *testing.T, dir string, args ...string) joined {
	command := []string{localtest.Binary(t), "join", "--dir", dir, "--set", "cpus=1", "--set", "log_level=warn"}
	j := joined{process: background(t, append(command, args...)...), dir: dir}
	eventually(t, func(c *assert.CollectT) {
		cfg, err := config.Load(filepath.Join(dir, provision.ConfigName))
		require.NoError(c, err)
		j.Node = &localcluster.Node{SQL: cfg.SQL(), HTTP: cfg.HTTP()}
		j.Name, j.upstreams = cfg.Name, cfg.Upstreams
	})
	return j
}

// withHeldPorts adds ports that this process holds to the arguments of a join. Those that a replica picks for itself
// are open to every other test while it is down.
func withHeldPorts(t *testing.T, args ...string) []string {
	a, err := localcluster.FreePorts()
	require.NoError(t, err)
	return append(args, fmt.Sprint("--peer-port=", a.PeerPort), fmt.Sprint("--sql-port=", a.SQLPort),
		fmt.Sprint("--http-port=", a.HTTPPort))
}

// joinForLater writes the files of a replica that join will start.
func joinForLater(t *testing.T, dir string, args ...string) {
	t.Helper()
	exits(t, 0, append([]string{"join", "--no-serve", "--dir", dir}, withHeldPorts(t, args...)...)...)
}

func tokenOf(t *testing.T, n *localcluster.Node, flags ...string) httpapi.IssuedToken {
	return asJSON[httpapi.IssuedToken](t, 0, append([]string{"token", "--node", n.HTTP}, flags...)...)
}

func awaitMembers(t *testing.T, n *localcluster.Node, count int) {
	t.Helper()
	eventually(t, func(c *assert.CollectT) {
		s, err := n.Client.Status(t.Context())
		require.NoError(c, err)
		require.True(c, s.Healthy, "%v", s.Findings)
		assert.Len(c, s.Cluster.Nodes, count)
	})
}

func TestFiftyReplicasJoinAndLeaveNoTrace(t *testing.T) {
	t.Parallel()
	topology := config.Standard(3, 2, 1)
	topology.Settings = config.Overrides{"min_history": "1s"}
	c := localtest.Up(t, topology)
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 2)
	token := tokenOf(t, c.Node("replica-1")).Token
	replicas := []joined{join(t, t.TempDir(), withHeldPorts(t, "--name", "replica-1", token)...)} // it will come back
	for len(replicas) < 50 {
		replicas = append(replicas, join(t, t.TempDir(), "--name", "replica-1", token))
	}
	for _, r := range replicas {
		assert.Regexp(t, `^replica-1\.\w{8}$`, r.Name)
		assert.ElementsMatch(t, []string{c.Node("relay-1").Peer, c.Node("relay-2").Peer}, r.upstreams)
		awaitPlaces(t, "1,2", r.Node)
	}
	awaitMembers(t, primary, 56)

	for i, r := range replicas {
		require.NoError(t, r.process.Process.Signal([]os.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2]))
	}
	addPlaces(t, primary, 3, 4)
	awaitMembers(t, primary, 6)
	exits(t, 0, "wait", "--node", primary.HTTP)
	eventually(t, func(c *assert.CollectT) {
		s, err := primary.Client.Status(t.Context())
		require.NoError(c, err)
		assert.Equal(c, s.Cluster.Position, s.Cluster.Floor)
		assert.GreaterOrEqual(c, s.Cluster.Lost, 25)
	})

	// One that left comes back under its name, with no token, although the log that it lacks is gone.
	for _, n := range c.Nodes(status.Relay) {
		exits(t, 0, "gc", "--node", n.HTTP)
	}
	_ = replicas[0].process.Wait()
	back := join(t, replicas[0].dir)
	assert.Equal(t, replicas[0].Name, back.Name)
	awaitPlaces(t, "1,2,3,4", back.Node)
}

func TestOnlyALiveTokenAdmits(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 1, 0))
	primary, dir := c.Node("primary-1"), filepath.Join(t.TempDir(), "new")
	refused := func(why string, args ...string) {
		t.Helper()
		assert.Contains(t, exits(t, 1, append([]string{"join", "--dir", dir}, args...)...), why)
		assert.NoDirExists(t, dir)
	}
	brief, revoked := tokenOf(t, primary, "--ttl", "1s"), tokenOf(t, primary)
	good := tokenOf(t, primary, "--upstream", "primary-2", "--upstream", "relay-1")
	assert.Contains(t, exits(t, 1, "token", "--node", primary.HTTP, "--upstream", "typo"), `named "typo"`)
	exits(t, 0, "forget", "--node", primary.HTTP, revoked.ID)
	time.Sleep(time.Until(brief.Expires) + time.Millisecond)

	refused("RELAYCHAIN_TOKEN")
	refused("not a whole token", good.Token[:len(good.Token)-9])
	refused("expired", brief.Token)
	refused("revoked", revoked.Token)
	refused("has a dot", "--name", "web.abcdefgh", good.Token)
	refused("max_stalenes", "--set", "max_stalenes=1s", good.Token)
	refused("choose another --http-port", "--http-port", primary.HTTP[len("127.0.0.1:"):], good.Token)
	extended, err := httpapi.ParseToken(brief.Token)
	require.NoError(t, err)
	extended.Expires = good.Expires
	refused("was changed", extended.Sign([]byte("another secret")))

	exits(t, 0, "join", "--dir", dir, "--no-serve", "--host", "192.0.2.1", "--bind", "127.0.0.1", good.Token)
	elsewhere, err := tls.LoadX509KeyPair(filepath.Join(dir, "node.pem"), filepath.Join(dir, "node-key.pem"))
	require.NoError(t, err)
	require.Error(t, elsewhere.Leaf.VerifyHostname("192.0.2.1"), "a token gives no certificate for another machine")

	// The token outlives the primary that made it, and a paste that breaks its line.
	addPlaces(t, primary, 1, 1)
	primary.Kill()
	r := join(t, t.TempDir(), good.Token[:80]+"\r\n"+good.Token[80:]+"\n")
	assert.Equal(t, []string{c.Node("primary-2").Peer, c.Node("relay-1").Peer}, r.upstreams)
	awaitPlaces(t, "1", r.Node)
}

// asReleased gives a cluster the certificates that `init` made up to 5677a85: no issuer, and no room for one.
func asReleased(t *testing.T, c *localcluster.Cluster) {
	authority, err := c.Dir().Authority()
	require.NoError(t, err)
	pair, err := tls.X509KeyPair(authority.Cert, authority.Key)
	require.NoError(t, err)
	pair.Leaf.MaxPathLen, pair.Leaf.MaxPathLenZero = 0, true
	der, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	require.NoError(t, err)
	cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	require.NoError(t, os.WriteFile(c.Dir().AuthorityCert(), cert, 0o600))
	for _, n := range c.Nodes() {
		cfg, err := config.Load(n.Config)
		require.NoError(t, err)
		key, err := os.ReadFile(cfg.Key)
		require.NoError(t, err)
		key, _, _ = bytes.Cut(key, []byte("-----BEGIN RELAYCHAIN REPLICA ISSUER"))
		require.NoError(t, errors.Join(os.WriteFile(cfg.Authority, cert, 0o600), os.WriteFile(cfg.Key, key, 0o600)))
	}
}

func renew(t *testing.T, c *localcluster.Cluster, pattern string) {
	dir := string(c.Dir())
	exits(t, 0, "init", "--topology", filepath.Join(dir, "local.toml"), "--dir", dir, "--renew", pattern)
}

func TestRenewingThePrimariesLetsReplicasJoinAnOlderCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Open(t, localcluster.Options{Topology: config.Standard(1, 1, 0)})
	asReleased(t, c)
	start(t, c)
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	assert.Contains(t, exits(t, 1, "token", "--node", primary.HTTP), "init --renew")

	renew(t, c, "primary-*")
	eventually(t, func(c *assert.CollectT) { assert.Zero(c, runWith(t, "", "token", "--node", primary.HTTP).code) })
	r := join(t, t.TempDir(), tokenOf(t, primary, "--upstream", "relay-1").Token)
	awaitPlaces(t, "1", r.Node)
	awaitMembers(t, primary, 3)
	for _, address := range []string{r.HTTP, c.Node("relay-1").HTTP} {
		exits(t, 0, "status", "--node", address, "--ca", c.Dir().AuthorityCert())
	}
}

func TestANodesCertificateIsReplacedWhileItRuns(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 1))
	relay, replica := c.Node("relay-1"), c.Node("replica-1")
	files, err := config.Load(relay.Config)
	require.NoError(t, err)
	caller, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	require.NoError(t, err)
	shown := func(t require.TestingT, address string) []byte {
		conn, err := tls.Dial("tcp", address,
			&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{caller}})
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		return conn.ConnectionState().PeerCertificates[0].Raw
	}

	// Another node's files are refused, and the old certificate stays.
	others, err := config.Load(replica.Config)
	require.NoError(t, err)
	for to, from := range map[string]string{files.Cert: others.Cert, files.Key: others.Key} {
		content, err := os.ReadFile(from)
		require.NoError(t, errors.Join(err, os.WriteFile(to, content, 0o600)))
	}
	awaitFinding(t, relay, node.BadConfig, "those of replica replica-1")
	assert.Equal(t, caller.Leaf.Raw, shown(t, relay.Peer))

	renew(t, c, "*")
	renewed, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	require.NoError(t, err)
	eventually(t, func(c *assert.CollectT) {
		assert.Equal(c, renewed.Leaf.Raw, shown(c, relay.Peer))
		assert.Equal(c, renewed.Leaf.Raw, shown(c, relay.HTTP))
	})
	require.NoError(t, errors.Join(replica.Restart(), c.Node("primary-1").Restart()))
	require.NoError(t, c.Node("primary-1").WaitReady(t.Context()))
	addPlaces(t, c.Node("primary-1"), 1, 1)
	awaitPlaces(t, "1", replica)
}

func TestForgetTakesSeveralNamesOrAPattern(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 4))
	primary := c.Node("primary-1")
	forget := func(code int, args ...string) string {
		return exits(t, code, slices.Concat([]string{"forget", "--node", primary.HTTP}, args)...)
	}
	for _, n := range c.Nodes(status.Replica) {
		n.Kill()
	}
	output := forget(1, "replica-1", "typo", "replica-2")
	assert.Contains(t, output, "replica-1 is forgotten.\nreplica-2 is forgotten.\n")
	assert.Contains(t, output, `"typo" has never joined`)
	assert.Contains(t, forget(1, "primary-*"), "no relay or replica matches")
	assert.Equal(t, "replica-3 is forgotten.\nreplica-4 is forgotten.\n", forget(0, "replica-*"))
	awaitMembers(t, primary, 2)

	output = forget(0, "--undo", "replica-?")
	for i := range 4 {
		assert.Contains(t, output, fmt.Sprintf("replica-%d may join again.", i+1))
	}
	start(t, c, c.Nodes(status.Replica)...)
	awaitMembers(t, primary, 6)
}

func TestAJoinedReplicaHasTheClustersUsersAndNoOthers(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary, users := c.Node("primary-1"), c.Dir().Users()
	require.Zero(t, runWith(t, "secret\n", "user", "passwd", "--users", users, "root").code)
	login := []string{"--node", primary.HTTP, "--password", "secret"}
	eventually(t, func(c *assert.CollectT) {
		assert.Contains(c, runWith(t, "", append([]string{"token"}, login...)...).stderr, "user import")
	})
	exits(t, 0, append([]string{"user", "import", users}, login...)...)

	r := join(t, t.TempDir(), tokenOf(t, primary, "--password", "secret").Token)
	statusWith := func(password string) result {
		return runWith(t, "", "status", "--node", r.HTTP, "--password", password)
	}
	eventually(t, func(c *assert.CollectT) { assert.Zero(c, statusWith("secret").code) })
	assert.Contains(t, statusWith("").stderr, "access denied")
}
