package peer

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/status"
)

// voucher is a node's signature, with the certificates that show whose it is.
type voucher struct {
	_                struct{} `cbor:",toarray"`
	Chain, Signature []byte
}

func (v voucher) encode() []byte {
	encoded, _ := cbor.Marshal(v) // bytes always encode
	return encoded
}

func vouchedDigest(claim []byte) []byte {
	digest := sha256.Sum256(signedText("a follower's claim", claim))
	return digest[:]
}

// Vouch signs a claim with the node's own key. It returns nil if the node has no key for ECDSA, as in the simulator.
func (c *Credentials) Vouch(claim []byte) []byte {
	keys := c.Keys()
	if keys == nil {
		return nil
	}
	key, ok := keys.Certificate.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil
	}
	signature, err := ecdsa.SignASN1(rand.Reader, key, vouchedDigest(claim))
	if err != nil {
		return nil
	}
	return voucher{Chain: bytes.Join(keys.Certificate.Certificate, nil), Signature: signature}.encode()
}

// CheckVouched checks that this cluster's node of a name and a role has vouched for a claim.
func (c *Credentials) CheckVouched(name string, role status.Role, claim, vouched []byte) error {
	if len(vouched) == 0 {
		return fmt.Errorf("what is said in the name of %.80q has no signature", name)
	}
	v, err := Decode[voucher](vouched)
	var by signer
	if err == nil {
		by, err = c.signerOf(v.Chain)
	}
	switch {
	case err != nil:
		return fmt.Errorf("the signature of %.80q: %w", name, err)
	case by.Name != name || by.Role != role:
		return fmt.Errorf("the %s %s has signed for the %.20s %.80q", by.Role, by.Name, role, name)
	case !ecdsa.VerifyASN1(by.key, vouchedDigest(claim), v.Signature):
		return fmt.Errorf("%s has not signed what is said in its name", name)
	}
	return nil
}

type signer struct {
	Identity
	key *ecdsa.PublicKey
}

// signers remembers the valid chains by their hashes. Every report has one.
type signers struct {
	mu    sync.Mutex
	valid map[[sha256.Size]byte]signer
}

const maxSigners = 1 << 15

func (c *Credentials) signerOf(encoded []byte) (signer, error) {
	hash := sha256.Sum256(encoded)
	c.signers.mu.Lock()
	defer c.signers.mu.Unlock()
	if known, ok := c.signers.valid[hash]; ok {
		return known, nil
	}
	chain, err := x509.ParseCertificates(encoded)
	if err != nil || len(chain) == 0 {
		return signer{}, errors.New("it has no readable certificate")
	}
	if err := c.verify(chain); err != nil {
		return signer{}, err
	}
	key, ok := chain[0].PublicKey.(*ecdsa.PublicKey)
	if !ok {
		return signer{}, errors.New("its key is not for ECDSA")
	}
	if c.signers.valid == nil || len(c.signers.valid) >= maxSigners {
		c.signers.valid = map[[sha256.Size]byte]signer{}
	}
	by := signer{identityOf(chain[0]), key}
	c.signers.valid[hash] = by
	return by, nil
}
