package peer

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// These blocks follow the private key in a primary's key file.
const (
	groupSecretBlock = "RELAYCHAIN GROUP SECRET"
	issuerBlock      = "RELAYCHAIN REPLICA ISSUER"
)

// PrimaryHost is a host name in the certificate of every primary, and of no other node. A machine that joins checks it.
const PrimaryHost = "primary.relaychain.invalid"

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
	pair, err := signNewKey(authorityTemplate(cluster), nil)
	if err != nil {
		return nil, err
	}
	return LoadAuthority(pair)
}

func authorityTemplate(cluster string) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: cluster}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLen: 1,
	}
}

// LoadAuthority reads what NewAuthority made. An authority from release 5677a85 or earlier allows no Issuer below it.
// The result then has a new certificate for the same name and key, so all that was issued stays valid.
func LoadAuthority(pair KeyPair) (*Authority, error) {
	signer, err := tls.X509KeyPair(pair.Cert, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's authority: %w", err)
	}
	a := &Authority{KeyPair: pair, Cluster: signer.Leaf.Subject.CommonName, signer: signer}
	if signer.Leaf.MaxPathLenZero {
		template := authorityTemplate(a.Cluster)
		template.SubjectKeyId = signer.Leaf.SubjectKeyId
		a.Cert, err = sign(template, signer.Leaf.PublicKey, &signer)
	}
	return a, err
}

// Issue makes a node's certificate. With its host names and addresses in hosts, it also serves for SQL and HTTPS.
// A primary's key comes with the group's secret and with an Issuer of its own.
func (a *Authority) Issue(id Identity, hosts ...string) (KeyPair, error) {
	id.Cluster = a.Cluster
	if id.Role != status.Primary {
		return signNewKey(nodeTemplate(id, hosts), &a.signer)
	}
	pair, pairErr := signNewKey(nodeTemplate(id, append([]string{PrimaryHost}, hosts...)), &a.signer)
	issuer, issuerErr := signNewKey(&x509.Certificate{
		Subject:  pkix.Name{CommonName: a.Cluster + " replicas, by " + id.Name},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true, ExcludedDNSDomains: []string{PrimaryHost},
	}, &a.signer)
	secret, secretErr := a.GroupSecret()
	pair.Key = slices.Concat(pair.Key, armor(groupSecretBlock, secret),
		armor(issuerBlock, slices.Concat(issuer.Cert, issuer.Key)))
	return pair, errors.Join(pairErr, issuerErr, secretErr)
}

// Issuer lets a running primary sign certificates. Nodes accept its signature only for a replica with a transient name.
type Issuer struct {
	cluster string
	signer  tls.Certificate
}

// Issue returns the certificate of a replica that holds the private half of key, followed by the issuer's own.
func (i *Issuer) Issue(name string, key crypto.PublicKey, hosts ...string) ([]byte, error) {
	id := Identity{Cluster: i.cluster, Name: name, Role: status.Replica}
	cert, err := sign(nodeTemplate(id, hosts), key, &i.signer)
	return append(cert, armor("CERTIFICATE", i.signer.Leaf.Raw)...), err
}

func nodeTemplate(id Identity, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{
			Organization: []string{id.Cluster}, OrganizationalUnit: []string{string(id.Role)}, CommonName: id.Name,
		},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range slices.Concat([]string{"localhost", "127.0.0.1", "::1"}, hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// GroupSecret derives the primaries' shared secret from the authority's key, so a primary that is added or promoted
// later gets the same one.
func (a *Authority) GroupSecret() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(a.signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, key, nil, groupSecretBlock, sha256.Size)
}

// NewKey makes a node's private key, and returns it in PEM too.
func NewKey() (crypto.Signer, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return key, armor("PRIVATE KEY", der), err
}

// signNewKey gives template a new key. Without an issuer the certificate signs itself.
func signNewKey(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, keyPEM, err := NewKey()
	if err != nil {
		return KeyPair{}, err
	}
	cert, err := sign(template, key.Public(), cmp.Or(issuer, &tls.Certificate{Leaf: template, PrivateKey: key}))
	return KeyPair{Cert: cert, Key: keyPEM}, err
}

func sign(template *x509.Certificate, key crypto.PublicKey, issuer *tls.Certificate) ([]byte, error) {
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = notBefore, notAfter, true
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key, issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %q: %w", template.Subject.CommonName, err)
	}
	return armor("CERTIFICATE", der), nil
}

func armor(kind string, body []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: body})
}
