package reflog

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
)

// The primaries of all epochs sign with one key, which follows from their secret. Ed25519 takes no randomness, so every
// voter gives an entry the same bytes.

// GroupKey checks the primaries' signatures.
type GroupKey [ed25519.PublicKeySize]byte

const signatureSize = ed25519.SignatureSize

func signingKey(secret []byte) ed25519.PrivateKey {
	seed := hmac.New(sha256.New, slices.Concat(secret, []byte("signing key")))
	return ed25519.NewKeyFromSeed(seed.Sum(nil))
}

// Key is safe for concurrent use.
func (s *Signer) Key() GroupKey { return GroupKey(s.key.Public().(ed25519.PublicKey)) }

// SignClaim signs a text, whose first word must say what kind of claim it is. It is safe for concurrent use.
func (s *Signer) SignClaim(claim []byte) []byte { return ed25519.Sign(s.key, claim) }

// Signed reports whether signature is the primaries', for claim.
func (k GroupKey) Signed(claim, signature []byte) bool { return ed25519.Verify(k[:], claim, signature) }

// Made reports whether the primaries have signed an entry. Those of 49fb151c and earlier releases have no signature.
func (k GroupKey) Made(e *Entry) bool {
	end := len(e.encoded) - macSize
	return e.isSigned && k.Signed(e.claim(), e.encoded[end-signatureSize:end])
}

func (e *Entry) claim() []byte { return append([]byte("entry "), e.Hash[:]...) }

// hashed is the part of the encoding that Hash covers.
func (e *Entry) hashed() []byte {
	if e.isSigned {
		return e.encoded[:len(e.encoded)-macSize-signatureSize]
	}
	return e.encoded[:len(e.encoded)-macSize]
}
