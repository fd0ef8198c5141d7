package operations_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
)

// writeBalancerCertificate writes a key, and a certificate of its own signing that names only balancer.test.
func writeBalancerCertificate(t *testing.T, path string, expiry time.Time) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"balancer.test"}, NotAfter: expiry}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(t, errors.Join(certErr, keyErr, os.WriteFile(path, text, 0o600)))
}

func TestACertificateThatHasExpiredOrNamesOnlyTheBalancer(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	n := c.Node("primary-1")
	path, nextYear := filepath.Join(t.TempDir(), "balancer.pem"), time.Now().AddDate(1, 0, 0)
	writeBalancerCertificate(t, path, nextYear)
	require.NoError(t, n.Edit(func(cfg *config.Node) error {
		cfg.ClientCert, cfg.ClientKey = path, path
		return nil
	}))
	require.NoError(t, errors.Join(n.Restart(), n.WaitReady(t.Context())))

	shownTo := func(host string) *x509.Certificate {
		conn, err := tls.Dial("tcp", n.HTTP, &tls.Config{InsecureSkipVerify: true, ServerName: host})
		require.NoError(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0]
	}
	for _, host := range []string{"balancer.test", "localhost", "127.0.0.1"} {
		assert.NoError(t, shownTo(host).VerifyHostname(host))
	}
	exits(t, 0, "status", "--node", n.HTTP, "--ca", c.Dir().AuthorityCert())

	writeBalancerCertificate(t, path, time.Now().Add(-time.Hour))
	awaitFinding(t, n, node.BadConfig, "expired at")
	assert.Equal(t, nextYear.Unix(), shownTo("balancer.test").NotAfter.Unix())
	response, err := http.Get("http://" + n.HTTP + "/metrics")
	require.NoError(t, err)
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	assert.Contains(t, string(metrics),
		fmt.Sprintln("relaychain_certificate_expiry_timestamp_seconds", float64(nextYear.Unix())))

	require.NoError(t, errors.Join(n.Restart(), n.WaitReady(t.Context())))
	awaitFinding(t, n, node.ExpiredCertificate, "replace its client_facing_cert")
	writeBalancerCertificate(t, path, nextYear)
	awaitHealthy(t, n)
}
