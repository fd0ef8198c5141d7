package transfer

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Ship starts a shipment at its origin, and returns it held. The caller must then call Pack.
func (x *Exchange) Ship(notice bundle.Notice) *Shipment {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	s, _ := x.open(notice)
	return s
}

// Pack makes the stream of a commit. Other nodes take its first parts while the later ones are being made.
func (s *Shipment) Pack(ctx context.Context, commit bundle.Commit) (err error) {
	defer func() { s.spool.end(err) }()
	key, secret, err := ed25519.GenerateKey(nil)
	if err == nil {
		err = s.spool.add(secret, partKey, key)
	}
	if err != nil {
		return err
	}
	var roots []chunk.Addr
	for _, u := range commit.Updates {
		if !u.Target.IsZero() {
			roots = append(roots, u.Target)
		}
	}
	for some := range slices.Chunk(roots, frameSize/chunk.AddrSize) {
		if err := s.spool.add(secret, partRoots, appendAddrs(nil, some)); err != nil {
			return err
		}
	}
	emit := func(body []byte) error { return s.spool.add(secret, partChunks, body) }
	if err := commit.PackParts(ctx, emit); err != nil {
		return err
	}
	return s.spool.add(secret, partEnd, nil)
}
