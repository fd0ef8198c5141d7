// Package peer is the transport between nodes: framed messages over mutual TLS, with the service and its version
// chosen by ALPN. A node is whoever its certificate says, wherever it is reached.
package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/status"
)

// Identity is a certificate's subject: organisation, common name and organisational unit.
type Identity struct {
	Cluster string
	Name    string
	Role    status.Role
}

// ForeignError refuses a node of another cluster.
type ForeignError struct {
	Identity
	Ours string
}

func (e *ForeignError) Error() string {
	return fmt.Sprintf("node %q belongs to cluster %q, not %q", e.Name, e.Cluster, e.Ours)
}

// Credentials prove a node's identity and check those of its peers.
type Credentials struct {
	Identity
	Certificate tls.Certificate
	Roots       *x509.CertPool
	// GroupSecret is known to the primaries alone.
	GroupSecret []byte
	// Connect is nil except in the simulator, where it takes the place of TCP and TLS.
	Connect func(ctx context.Context, address, service string) (Stream, error)
}

// NewCredentials reads the cluster's authority and the node's certificate and key, all in PEM.
func NewCredentials(authorityPEM, certPEM, keyPEM []byte) (*Credentials, error) {
	certificate, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("read the node's certificate and key: %w", err)
	}
	c := &Credentials{Identity: identityOf(certificate.Leaf), Certificate: certificate, Roots: x509.NewCertPool()}
	for block, rest := pem.Decode(keyPEM); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == groupSecretBlock {
			c.GroupSecret = block.Bytes
		}
	}
	if !c.Roots.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("read the cluster's authority: no PEM certificate found")
	}
	if err := c.verify(certificate.Leaf); err != nil {
		return nil, err
	}
	return c, nil
}

func identityOf(cert *x509.Certificate) Identity {
	id := Identity{Name: cert.Subject.CommonName}
	if s := cert.Subject; len(s.Organization) == 1 && len(s.OrganizationalUnit) == 1 {
		id.Cluster, id.Role = s.Organization[0], status.Role(s.OrganizationalUnit[0])
	}
	return id
}

func (c *Credentials) verify(cert *x509.Certificate) error {
	id := identityOf(cert)
	if id.Cluster != c.Cluster {
		return &ForeignError{Identity: id, Ours: c.Cluster}
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: c.Roots}); err != nil {
		return fmt.Errorf("the certificate of node %q is not valid in this cluster: %w", id.Name, err)
	}
	return nil
}

func (c *Credentials) tlsConfig(services ...string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.Certificate},
		NextProtos:   services,
		// VerifyConnection stands in for both standard checks: it checks the chain and the cluster, and no host name.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection:   func(s tls.ConnectionState) error { return c.verify(s.PeerCertificates[0]) },

		SessionTicketsDisabled: true,
		// Small first records help a browser draw early. Here they only cost system calls.
		DynamicRecordSizingDisabled: true,
	}
}
