package peer

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// groupSecretBlock follows the private key in a primary's key file.
const groupSecretBlock = "RELAYCHAIN GROUP SECRET"

// Certificates are valid at any time that a clock may show: replication must survive a wrong clock, and a node is shut
// out by forgetting it, not by expiry. The end is RFC 5280's "no well-defined expiration date".
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// KeyPair is a certificate and its private key, in PEM.
type KeyPair struct {
	Cert, Key []byte
}

// Authority issues the certificates of one cluster.
type Authority struct {
	KeyPair
	Cluster string
	signer  tls.Certificate
}

// NewAuthority makes the authority of a new cluster, whose ID must be unique.
func NewAuthority(cluster string) (*Authority, error) {
	pair, err := sign(&x509.Certificate{
		Subject:  pkix.Name{CommonName: cluster},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return LoadAuthority(pair)
}

// LoadAuthority reads what NewAuthority made.
func LoadAuthority(pair KeyPair) (*Authority, error) {
	signer, err := tls.X509KeyPair(pair.Cert, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's authority: %w", err)
	}
	return &Authority{KeyPair: pair, Cluster: signer.Leaf.Subject.CommonName, signer: signer}, nil
}

// Issue makes a node's certificate. With its host names and addresses in hosts, it also serves for SQL and HTTPS.
func (a *Authority) Issue(id Identity, hosts ...string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{Organization: []string{a.Cluster}, OrganizationalUnit: []string{string(id.Role)}, CommonName: id.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := sign(template, &a.signer)
	if err != nil || id.Role != status.Primary {
		return pair, err
	}
	secret, err := a.GroupSecret()
	pair.Key = append(pair.Key, pem.EncodeToMemory(&pem.Block{Type: groupSecretBlock, Bytes: secret})...)
	return pair, err
}

// GroupSecret follows from the authority's key, so a primary that is added or promoted later gets the same.
func (a *Authority) GroupSecret() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(a.signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, key, nil, groupSecretBlock, sha256.Size)
}

// sign gives template a new key. Without an issuer the certificate signs itself.
func sign(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = notBefore, notAfter, true
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign the certificate of %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{
		Cert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		Key:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
