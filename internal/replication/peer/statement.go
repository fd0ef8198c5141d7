package peer

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/status"
)

// Statement is a value that a primary has signed, so that it can be believed whoever passes it on. It may be of any age.
type Statement[T any] struct{ Value, Certificate, Signature []byte }

var errNoKeys = errors.New("the node has no keys")

// isSimulated reports that the node is one of the simulator, which has no certificates.
func (c *Credentials) isSimulated() bool { return c.Connect != nil && c.Keys() == nil }

// signedText keeps a statement from passing for one on another topic, or for a step of TLS.
func signedText(topic string, value []byte) []byte {
	return append(fmt.Appendf(nil, "relaychain statement %q", topic), value...)
}

// Sign makes a statement with the node's own key.
func Sign[T any](c *Credentials, topic string, value T) (s Statement[T], err error) {
	if s.Value, err = cbor.Marshal(value); err != nil || c.isSimulated() {
		return s, err
	}
	keys := c.Keys()
	if keys == nil {
		return s, errNoKeys
	}
	digest := sha256.Sum256(signedText(topic, s.Value))
	s.Certificate = keys.Certificate.Certificate[0]
	s.Signature, err = keys.Certificate.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return s, err
}

// Verify returns the value, if a primary of this cluster has signed it for this topic.
func (s Statement[T]) Verify(c *Credentials, topic string) (value T, _ error) {
	if c.isSimulated() {
		return Decode[T](s.Value)
	}
	if c.Keys() == nil {
		return value, errNoKeys
	}
	certificate, err := x509.ParseCertificate(s.Certificate)
	if err == nil {
		err = c.verify([]*x509.Certificate{certificate})
	}
	if err == nil {
		err = certificate.CheckSignature(x509.ECDSAWithSHA256, signedText(topic, s.Value), s.Signature)
	}
	if err != nil {
		return value, err
	}
	if signer := identityOf(certificate); signer.Role != status.Primary {
		return value, fmt.Errorf("%s has signed a statement, and is no primary", signer.Name)
	}
	return Decode[T](s.Value)
}
