package transfer

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// maxPacking bounds the copies that a node makes at once. Making one does not wait for its link. One that has grown
	// past longCopy takes a place among as many others, so that short ones never wait for minutes.
	maxPacking = 4
	longCopy   = 4 << 30
)

// makeCopy starts making a copy from view, which it releases when it is done. If leadsTo is not zero, the copy ends by
// telling its receivers to go on there.
func (x *Exchange) makeCopy(view *store.View, wants, haves []chunk.Addr, leadsTo place) (offered, error) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	if x.life.Err() != nil || len(x.depot.shipments) >= maxShipments {
		view.Release()
		return offered{}, errors.New("it has no room for another shipment")
	}
	reference := bundle.Reference{ID: rand.Uint64() | 1<<63, After: view.Head().Position}
	s, _ := x.open(bundle.Notice{Reference: reference, IsCopy: true})
	s.spool.keepAs(view.NewOutline())
	x.spawn(func() {
		defer view.Release()
		s.spool.end(s.export(view, wants, haves, leadsTo))
	})
	return offered{Shipment: s}, nil
}

func (s *Shipment) export(view *store.View, wants, haves []chunk.Addr, leadsTo place) error {
	key, secret, err := ed25519.GenerateKey(nil)
	if err == nil {
		err = s.spool.add(secret, partKey, key)
	}
	if err == nil {
		err = s.exportBatches(secret, view, wants, haves)
	}
	if err == nil && leadsTo != (place{}) {
		err = s.spool.add(secret, partLeadsTo, leadsTo.encode())
	}
	if err != nil {
		return err
	}
	return s.spool.add(secret, partEnd, nil)
}

// exportBatches reads and hashes the batches on several cores, and adds them to the spool in order.
func (s *Shipment) exportBatches(secret ed25519.PrivateKey, view *store.View, wants, haves []chunk.Addr) error {
	places := s.x.depot.packing
	if err := places.Acquire(s.life, 1); err != nil {
		return err
	}
	defer func() { places.Release(1) }()
	readers, ctx := errgroup.WithContext(s.life)
	readers.SetLimit(parallel.Ways())
	turn := make(chan struct{})
	close(turn)
	err := view.Export(ctx, wants, haves, func(e *store.Excerpt) error {
		if long := s.x.depot.packingLong; places != long && s.spool.extent().size > longCopy && long.TryAcquire(1) {
			places.Release(1)
			places = long
		}
		mine, next := turn, make(chan struct{})
		turn = next
		readers.Go(func() error {
			err := s.addBatch(ctx, secret, e, mine)
			if err == nil {
				close(next)
			}
			return err
		})
		return nil
	})
	return errors.Join(readers.Wait(), err)
}

// addBatch reads a batch, and adds it to the spool once turn is closed.
func (s *Shipment) addBatch(
	ctx context.Context, secret ed25519.PrivateKey, e *store.Excerpt, turn <-chan struct{},
) (err error) {
	buffer := partBuffer()
	defer partBuffers.Put(buffer)
	if *buffer, err = e.Read(ctx, append((*buffer)[:0], make([]byte, partHeader)...)); err != nil {
		return err
	}
	p := part(*buffer)
	if p.describe(partRecords); e.IsHistory() {
		p.describe(partHistory)
	}
	digest := sha256.Sum256(p.body())
	if err := parallel.Await(ctx, turn); err != nil {
		return err
	}
	return s.spool.addPart(secret, p, digest, e)
}
