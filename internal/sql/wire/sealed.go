package wire

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1" // which the exchange prescribes
	"crypto/x509"
	"encoding/pem"
	"errors"
)

const (
	wantPublicKey = 0x02
	// PasswordKeyBits is the size of MySQL's own key.
	PasswordKeyBits = 2048
)

// ErrUnreadablePassword is for a password that the client did not encrypt with the server's key.
var ErrUnreadablePassword = errors.New("the password was not encrypted with this node's key; " +
	"let the client ask for the key, or use TLS")

// readSealedPassword ends caching_sha2_password's full exchange outside TLS. The client asks for the public key, and
// encrypts its password and a zero byte, which it has mixed with the challenge so that they cannot be replayed.
func (c *Conn) readSealedPassword(key *rsa.PrivateKey, challenge string) ([]byte, error) {
	packet, err := c.readPacket(loginBytes)
	if err != nil {
		return nil, err
	}
	if bytes.Equal(packet, []byte{wantPublicKey}) {
		public, err := x509.MarshalPKIXPublicKey(&key.PublicKey)
		if err != nil {
			return nil, err
		}
		c.send(c.compose().byte(moreDataPacket).
			text(string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public}))))
		if packet, err = c.readPacket(loginBytes); err != nil {
			return nil, err
		}
	}
	password, err := rsa.DecryptOAEP(sha1.New(), rand.Reader, key, packet, nil)
	if err != nil {
		return nil, ErrUnreadablePassword
	}
	for i := range password {
		password[i] ^= challenge[i%len(challenge)]
	}
	return password, nil
}
