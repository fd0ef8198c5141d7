package node

import (
	"crypto/tls"
	"fmt"
)

// clientTLS is for every listener that clients reach. Each handshake takes the certificate that was last read.
func (n *Node) clientTLS() *tls.Config {
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.shown.Load(), nil },
		MinVersion:     tls.VersionTLS12,
	}
}

// readShownCertificate keeps the last certificate if the files are not a pair, as while they are being replaced.
func (n *Node) readShownCertificate() (err error) {
	shown := n.credentials.Keys().Certificate
	if cfg := n.Config(); cfg.ClientCert != "" {
		if shown, err = tls.LoadX509KeyPair(cfg.ClientCert, cfg.ClientKey); err != nil {
			return fmt.Errorf("client_facing_cert, client_facing_key: %w", err)
		}
	}
	n.shown.Store(&shown)
	return nil
}
