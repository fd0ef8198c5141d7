package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

// clientTLS is for every listener that clients reach. Each handshake takes the certificate that was last read.
func (n *Node) clientTLS() *tls.Config {
	return &tls.Config{
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if shown := n.shown.Load(); shown != nil && hello.ServerName != peer.PrimaryHost {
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
	n.shown.Store(&shown)
	return nil
}
