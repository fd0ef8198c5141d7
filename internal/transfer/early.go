package transfer

import (
	"crypto/ed25519"
	"sync"

	"github.com/relaychain/relaychain/internal/cargo"
	"github.com/relaychain/relaychain/internal/chunk"
)

// EarlyStream makes a shipment of chunks as a transaction writes them. Their bases are not known yet, so all go whole.
type EarlyStream struct {
	*Shipment
	secret ed25519.PrivateKey

	mu   sync.Mutex
	part []byte
}

// BeginEarly is in place of Pack.
func (s *Shipment) BeginEarly() (*EarlyStream, error) {
	key, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return &EarlyStream{Shipment: s, secret: secret}, s.spool.add(secret, partKey, key)
}

// Add is safe for concurrent use.
func (e *EarlyStream) Add(packed chunk.Packed) error {
	var full []byte
	e.mu.Lock()
	if e.part = cargo.AppendWhole(e.part, packed); len(e.part) >= frameSize {
		full, e.part = e.part, make([]byte, 0, 2*frameSize)
	}
	e.mu.Unlock()
	if full == nil {
		return nil
	}
	return e.spool.add(e.secret, partChunks, full)
}

// Finish ends the stream with the commit's targets.
func (e *EarlyStream) Finish(roots []chunk.Addr) error {
	if err := e.spool.add(e.secret, partChunks, e.part); err != nil {
		return err
	}
	if err := e.spool.add(e.secret, partRoots, appendAddrs(nil, roots)); err != nil {
		return err
	}
	return e.spool.add(e.secret, partEnd, nil)
}

// Abandon ends a stream that was not finished, so that every node drops it.
func (e *EarlyStream) Abandon() { e.spool.end(errGone) }
