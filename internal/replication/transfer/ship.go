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
func (s *Shipment) Pack(ctx context.Context, commit bundle.Commit) error {
	return s.produce(func(emit func(kind byte, body []byte) error) error {
		var roots []chunk.Addr
		for _, u := range commit.Updates {
			if !u.Target.IsZero() {
				roots = append(roots, u.Target)
			}
		}
		for some := range slices.Chunk(roots, frameSize/chunk.AddrSize) {
			if err := emit(partRoots, appendAddrs(nil, some)); err != nil {
				return err
			}
		}
		return commit.PackParts(ctx, func(body []byte) error { return emit(partChunks, body) })
	})
}

// produce fills the spool with what write emits, signed, between the key and the end.
func (s *Shipment) produce(write func(emit func(kind byte, body []byte) error) error) (err error) {
	defer func() { s.spool.end(err) }()
	key, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	emit := func(kind byte, body []byte) error { return s.spool.add(secret, kind, body) }
	if err := emit(partKey, key); err != nil {
		return err
	}
	if err := write(emit); err != nil {
		return err
	}
	return emit(partEnd, nil)
}
