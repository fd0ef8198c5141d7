package transfer

import (
	"crypto/ed25519"
	"crypto/sha256"
)

// maxSigning bounds the parts that wait to be written.
const maxSigning = 16

// signer fills a spool with parts whose order is given. Hashing and signing take twice as long as writing, so it does
// those side by side. One goroutine calls it.
type signer struct {
	spool  *spool
	secret ed25519.PrivateKey
	// size counts the parts that are on their way too.
	size  int64
	queue chan chan part
	done  chan struct{}
}

// newSigner begins with the part that has a new public key. The caller must call finish.
func newSigner(sp *spool) (*signer, error) {
	key, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	s := &signer{spool: sp, secret: secret, queue: make(chan chan part, maxSigning), done: make(chan struct{})}
	go func() {
		defer close(s.done)
		for signed := range s.queue {
			sp.addSigned(<-signed)
		}
	}()
	s.add(partKey, key)
	return s, nil
}

// add keeps body. A failure ends the spool.
func (s *signer) add(kind byte, body []byte) {
	offset, signed := s.size, make(chan part, 1)
	s.size += int64(partHeader + len(body))
	s.queue <- signed
	go func() {
		p := newPart(kind, body)
		p.sign(s.secret, offset, sha256.Sum256(body))
		signed <- p
	}()
}

// finish waits until all parts are written.
func (s *signer) finish() error {
	close(s.queue)
	<-s.done
	return s.spool.extent().failure
}
