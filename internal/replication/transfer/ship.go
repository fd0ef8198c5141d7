package transfer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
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
	return s.PackOn(ctx, commit, &bundle.Stream{})
}

// PackOn is Pack for a commit whose stream has been begun.
func (s *Shipment) PackOn(ctx context.Context, commit bundle.Commit, begun *bundle.Stream) error {
	return s.produce(func(emit emitter) error {
		if err := emitRoots(emit, (&reflog.Proposal{Updates: commit.Updates}).Targets()); err != nil {
			return err
		}
		return commit.PackOn(ctx, begun, func(body []byte) error { return emit(partChunks, body) })
	})
}

// Forward makes a shipment of bundles that are packed already, in the background, unless it is here. Nodes that are
// given the same arguments make the same bytes. seed is the secret for the signatures.
func (x *Exchange) Forward(notice bundle.Notice, seed [ed25519.SeedSize]byte, roots []chunk.Addr, bundles [][]byte) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	if x.depot.shipments[notice.ID] != nil {
		return
	}
	s, _ := x.open(notice)
	x.spawn(func() {
		defer s.Release()
		_ = s.produceFrom(seed, func(emit emitter) error { // the spool has the failure
			err := emitRoots(emit, roots)
			for i := 0; i < len(bundles) && err == nil; i++ {
				err = emit(partChunks, bundles[i])
			}
			return err
		})
	})
}

// emitter adds a part to a shipment.
type emitter = func(kind byte, body []byte) error

func emitRoots(emit emitter, roots []chunk.Addr) error {
	for some := range slices.Chunk(roots, frameSize/chunk.AddrSize) {
		if err := emit(partRoots, appendAddrs(nil, some)); err != nil {
			return err
		}
	}
	return nil
}

// produce is produceFrom a new seed.
func (s *Shipment) produce(write func(emit emitter) error) error {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // it never fails
	return s.produceFrom(seed, write)
}

// produceFrom fills the spool with a public key, then the parts that write emits, and then the end. It signs every
// part.
func (s *Shipment) produceFrom(seed [ed25519.SeedSize]byte, write func(emit emitter) error) (err error) {
	defer func() { s.spool.end(err) }()
	secret := ed25519.NewKeyFromSeed(seed[:])
	emit := func(kind byte, body []byte) error { return s.spool.add(secret, kind, body) }
	if err := emit(partKey, secret.Public().(ed25519.PublicKey)); err != nil {
		return err
	}
	if err := write(emit); err != nil {
		return err
	}
	return emit(partEnd, nil)
}
