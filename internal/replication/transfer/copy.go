package transfer

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// A copy is a shipment of many commits, which a node makes when a follower that is empty or far behind asks for it. All
// empty nodes get the same one, the first copy, so it passes through empty relays and from sibling to sibling as a big
// commit does.

// copyRequest asks for the commits that Wants reach and Haves do not. Both are addresses end to end. Without Wants it
// asks for the first copy, which has all refs.
type copyRequest struct{ Wants, Haves []byte }

const (
	// maxListed bounds the addresses in each list of a request. Further wants are left to the next copy.
	maxListed = 1 << 20
	// maxPacking bounds the copies that a node makes at once.
	maxPacking = 4
)

// maxCopyBytes bounds the spool of one copy. A longer history takes several. Only tests change it.
var maxCopyBytes int64 = 4 << 30

func (x *Exchange) serveCopy(ctx context.Context, conn *peer.Conn) error {
	conn.Limit = 2*maxListed*chunk.AddrSize + frameSize
	request, err := peer.ReceiveValue[copyRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	var s *Shipment
	if len(request.Wants) > 0 {
		s, err = x.makeCopy(x.store.View(), addrsIn(request.Wants), addrsIn(request.Haves))
	} else {
		s, err = x.firstCopy(ctx, x.provideFirstCopy)
	}
	if err != nil {
		return err
	}
	defer s.Release()
	return peer.SendValue(conn, kindHeader, s.Notice)
}

// firstCopy returns the first copy on this node, if that is in use or still current. Otherwise it gets a new one from
// begin. The caller must release the result.
func (x *Exchange) firstCopy(ctx context.Context, begin func(context.Context) (*Shipment, error)) (*Shipment, error) {
	ctx, cancel := context.WithTimeout(ctx, stallPatience)
	defer cancel()
	if err := x.depot.beginning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer x.depot.beginning.Release(1)
	x.depot.mu.Lock()
	s := x.depot.firstCopy
	joinable := s != nil && s.life.Err() == nil && s.spool.extent().failure == nil &&
		(s.holds > 0 || time.Since(s.idleAt) < time.Second || s.After >= x.store.Head().Position)
	if joinable {
		s.holds++
	}
	x.depot.mu.Unlock()
	if joinable {
		return s, nil
	}
	s, err := begin(ctx)
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	x.depot.firstCopy = s
	return s, err
}

// provideFirstCopy makes a first copy. A relay that lacks most of the data requests one from its own source instead.
func (x *Exchange) provideFirstCopy(ctx context.Context) (*Shipment, error) {
	view := x.store.View()
	present, err := view.Landmarks()
	sources := x.sources.Load().addresses
	lacksMost := (x.store.WholeAt() == 0 || x.store.Keeps().Partial) && uint64(2*len(present)) < x.store.Stats().Refs
	if err == nil && (x.role() != status.Relay || len(sources) == 0 || !lacksMost) {
		return x.makeCopy(view, present, nil)
	}
	view.Release()
	if err != nil {
		return nil, err
	}
	return x.requestCopy(ctx, sources[0], copyRequest{})
}

// lacking returns those of addrs that are not present in the store.
func (x *Exchange) lacking(addrs []chunk.Addr) []chunk.Addr {
	view := x.store.View()
	defer view.Release()
	return slices.DeleteFunc(slices.Clone(addrs), func(addr chunk.Addr) bool {
		present, _ := view.Has(addr)
		return present
	})
}

var errCopyIsFull = errors.New("the copy has reached its limit")

// makeCopy starts making a copy from view, which it releases when it is done. The caller must release the result.
func (x *Exchange) makeCopy(view *store.View, wants, haves []chunk.Addr) (*Shipment, error) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	if x.life.Err() != nil || len(x.depot.shipments) >= maxShipments {
		view.Release()
		return nil, errors.New("it has no room for another shipment")
	}
	reference := bundle.Reference{ID: rand.Uint64() | 1<<63, After: view.Head().Position}
	s, _ := x.open(bundle.Notice{Reference: reference, IsCopy: true})
	x.spawn(func() {
		defer view.Release()
		_ = s.produce(func(emit func(kind byte, body []byte) error) error { // the spool has the failure
			if err := x.depot.packing.Acquire(s.life, 1); err != nil {
				return err
			}
			defer x.depot.packing.Release(1)
			history := bundle.History{Format: x.opts.Format, Wants: wants, Haves: haves, Stored: view.NewMarker(s.life)}
			err := history.Pack(s.life, func(piece bundle.Piece) error {
				if s.spool.extent().size > maxCopyBytes || x.store.SpoolsAreCrowded() {
					return errCopyIsFull
				}
				return emit(byte(piece.Kind), piece.Body)
			})
			if errors.Is(err, errCopyIsFull) {
				return emit(partCut, nil)
			}
			return err
		})
	})
	return s, nil
}

// requestCopy starts fetching a copy from the node at address. The caller must release the result.
func (x *Exchange) requestCopy(ctx context.Context, address string, request copyRequest) (*Shipment, error) {
	conn, err := dialAndAsk(ctx, x.opts.Credentials, address, copyService, request)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	notice, err := peer.ReceiveValue[bundle.Notice](conn, kindHeader)
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(ctx.Err(), context.DeadlineExceeded) {
		x.stalls.note(sessionKey{address, bulkService.Name})
	}
	if err != nil {
		return nil, err
	}
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	if s := x.fetchShipment(notice, address); s != nil {
		return s, nil
	}
	return nil, errGone
}
