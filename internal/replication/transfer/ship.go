package transfer

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Ship starts a shipment at its origin. The caller must call Pack, and release the result.
func (x *Exchange) Ship(notice bundle.Notice) *Shipment {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	s, _ := x.open(notice)
	return s
}

// Pack makes the stream of a commit. Other nodes take its first parts while the later ones are being made.
func (s *Shipment) Pack(ctx context.Context, commit bundle.Commit) error {
	return s.produce(func(emit func(kind byte, body []byte) error) error {
		if err := emitRoots(emit, (&reflog.Proposal{Updates: commit.Updates}).Targets()); err != nil {
			return err
		}
		return commit.PackParts(ctx, func(body []byte) error { return emit(partChunks, body) })
	})
}

func emitRoots(emit func(kind byte, body []byte) error, roots []chunk.Addr) error {
	for some := range slices.Chunk(roots, frameSize/chunk.AddrSize) {
		if err := emit(partRoots, appendAddrs(nil, some)); err != nil {
			return err
		}
	}
	return nil
}

// produce fills the spool with a new public key, then the parts that write emits, and then the end. It signs every
// part.
func (s *Shipment) produce(write func(emit func(kind byte, body []byte) error) error) (err error) {
	defer func() { s.spool.end(err) }()
	secret, err := s.spool.addKey()
	if err != nil {
		return err
	}
	emit := func(kind byte, body []byte) error { return s.spool.add(secret, kind, body) }
	if err := write(emit); err != nil {
		return err
	}
	return emit(partEnd, nil)
}
