package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// sqlTLS shows the client-facing certificate to every client, since many SQL drivers do not say which name they want.
func (n *Node) sqlTLS() *tls.Config {
	return n.clientTLS(func(*x509.Certificate, string) bool { return true })
}

// httpTLS shows the node's own certificate to a client that only that one can satisfy. So the commands and Prometheus
// still reach a node whose client-facing certificate names only a balancer.
func (n *Node) httpTLS() *tls.Config {
	return n.clientTLS(func(shown *x509.Certificate, host string) bool {
		if host == "" { // the client has dialled an IP address, which may be a balancer's
			return len(shown.IPAddresses) > 0
		}
		return shown.VerifyHostname(host) == nil || n.credentials.Keys().Certificate.Leaf.VerifyHostname(host) != nil
	})
}

// clientTLS gives each handshake the certificate that was last read: the client-facing one if it suits the host that
// the client asks for, and otherwise the node's own.
func (n *Node) clientTLS(suits func(shown *x509.Certificate, host string) bool) *tls.Config {
	return &tls.Config{
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			shown := n.shown.Load()
			if shown != nil && hello.ServerName != peer.PrimaryHost && suits(shown.Leaf, hello.ServerName) {
				return shown, nil
			}
			return &n.credentials.Keys().Certificate, nil
		},
		MinVersion: tls.VersionTLS12,
	}
}

// readCertificates keeps the last certificate if its files do not belong together, as while they are being replaced.
func (n *Node) readCertificates() error {
	return errors.Join(n.readCredentials(), n.readShownCertificate())
}

func (n *Node) readCredentials() error {
	cfg := n.Config()
	authority, authorityErr := os.ReadFile(cfg.Authority)
	cert, certErr := os.ReadFile(cfg.Cert)
	key, keyErr := os.ReadFile(cfg.Key)
	if err := errors.Join(authorityErr, certErr, keyErr); err != nil {
		return fmt.Errorf("authority, cert, key: these are the files that `relaychain init` made: %w", err)
	}
	read, err := peer.NewCredentials(authority, cert, key)
	switch {
	case err != nil:
		return err
	case n.credentials != nil:
		return n.credentials.Replace(read)
	case read.Name != cfg.Name || read.Role != cfg.Role:
		return fmt.Errorf("name, role: the file says %s %s, but %s is for %s %s; "+
			"correct the file, or add a new node with `relaychain init`",
			cfg.Role, cfg.Name, cfg.Cert, read.Role, read.Name)
	}
	n.credentials = read
	return nil
}

func (n *Node) readShownCertificate() error {
	cfg := n.Config()
	if cfg.ClientCert == "" {
		return nil
	}
	shown, err := tls.LoadX509KeyPair(cfg.ClientCert, cfg.ClientKey)
	if err != nil {
		return fmt.Errorf("client_facing_cert, client_facing_key: %w", err)
	}
	// A node starts with an expired certificate all the same, so that a wrong clock cannot stop replication.
	if last := n.shown.Load(); last != nil && !hasExpired(last) && hasExpired(&shown) {
		return fmt.Errorf("client_facing_cert: %s expired at %s", cfg.ClientCert, expiryOf(&shown))
	}
	n.shown.Store(&shown)
	return nil
}

// ExpiredCertificate is the problem of a node whose client_facing_cert has expired.
const ExpiredCertificate status.ProblemKind = "certificate"

func (n *Node) certificateProblems() []status.Problem {
	shown := n.shown.Load()
	if shown == nil || !hasExpired(shown) {
		return nil
	}
	return []status.Problem{{Kind: ExpiredCertificate, Detail: fmt.Sprintf(
		"%s shows clients a certificate that expired at %s; replace its client_facing_cert",
		n.Config().Name, expiryOf(shown))}}
}

func hasExpired(c *tls.Certificate) bool { return time.Now().After(c.Leaf.NotAfter) }

func expiryOf(c *tls.Certificate) string { return c.Leaf.NotAfter.UTC().Format(time.RFC3339) }
