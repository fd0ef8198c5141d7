package operations_test

import (
	"crypto/tls"
	"database/sql"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// shownNames gives the host for which the node's certificate is, as SQL clients see it and as HTTP clients do.
func shownNames(t require.TestingT, n *localcluster.Node) (names []string) {
	record := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(s tls.ConnectionState) error {
		hosts := s.PeerCertificates[0].DNSNames
		names = append(names, hosts[len(hosts)-1])
		return nil
	}}
	login := mysql.NewConfig()
	login.Addr, login.User, login.TLS = n.SQL, "root", record
	connector, err := mysql.NewConnector(login)
	require.NoError(t, err)
	db := sql.OpenDB(connector)
	require.NoError(t, errors.Join(db.Ping(), db.Close()))
	conn, err := tls.Dial("tcp", n.HTTP, record)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	return names
}

func TestTheClientFacingCertificateIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	n, dir := c.Node("primary-1"), t.TempDir()
	cert, key := filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
	authority, err := c.Dir().Authority()
	require.NoError(t, err)
	issue := func(host string) peer.KeyPair {
		pair, err := authority.Issue(peer.Identity{Name: "balancer", Role: status.Replica}, host)
		require.NoError(t, err)
		return pair
	}
	first, second := issue("first.test"), issue("second.test")
	require.NoError(t, errors.Join(os.WriteFile(cert, first.Cert, 0o600), os.WriteFile(key, first.Key, 0o600)))
	require.NoError(t, n.Edit(func(cfg *config.Node) error {
		cfg.ClientCert, cfg.ClientKey = cert, key
		return nil
	}))
	require.NoError(t, errors.Join(n.Restart(), n.WaitReady(t.Context())))

	require.NoError(t, os.WriteFile(cert, second.Cert, 0o600))
	awaitFinding(t, n, node.BadConfig, "client_facing_cert")
	assert.Equal(t, []string{"first.test", "first.test"}, shownNames(t, n))

	require.NoError(t, errors.Join(os.WriteFile(key, second.Key, 0o600), n.Signal(syscall.SIGHUP)))
	eventually(t, func(c *assert.CollectT) {
		assert.Equal(c, []string{"second.test", "second.test"}, shownNames(c, n))
	})
}
