package peer

import (
	"context"
	"crypto/x509"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/status"
)

// An introduction takes the place of what Vouch makes, for a node of a release that signs nothing. It has only the
// node's certificates, so it shows that the node exists, and not what it has said.

type chainKey struct{}

// Introduce returns the introduction of a handler's caller, or nil if the stream has no certificates.
func Introduce(ctx context.Context) []byte {
	chain, _ := ctx.Value(chainKey{}).([]*x509.Certificate)
	if len(chain) == 0 {
		return nil
	}
	var v voucher
	for _, certificate := range chain {
		v.Chain = append(v.Chain, certificate.Raw...)
	}
	return v.encode()
}

// IsIntroduction tells one from what Vouch makes.
func IsIntroduction(vouched []byte) bool {
	v, err := Decode[voucher](vouched)
	return err == nil && len(v.Signature) == 0
}

// CheckIntroduced checks that an introduction is of this cluster's node of a name and a role.
func (c *Credentials) CheckIntroduced(name string, role status.Role, introduction []byte) error {
	v, err := Decode[voucher](introduction)
	var of signer
	if err == nil {
		of, err = c.signerOf(v.Chain)
	}
	switch {
	case err != nil:
		return fmt.Errorf("the certificate of %.80q: %w", name, err)
	case of.Name != name || of.Role != role:
		return fmt.Errorf("the certificate of the %s %s is shown for the %.20s %.80q", of.Role, of.Name, role, name)
	}
	return nil
}
