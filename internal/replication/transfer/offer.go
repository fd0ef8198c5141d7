package transfer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// copyRequest asks for what Wants reach and Haves do not. Both are addresses end to end. Without Wants it asks for a
// first copy, which has all refs.
type copyRequest struct {
	Wants, Haves []byte
	// After is where the caller left an earlier first copy, and Taken how many bytes its copies have brought.
	After place
	Taken int64
	// Not is the ID of a copy that is of no use to the caller, or zero.
	Not uint64
}

func (r copyRequest) isFirst() bool { return len(r.Wants) == 0 }

// copyOffer answers a copyRequest. The caller is to take a shipment from an offset on.
type copyOffer struct {
	Notice bundle.Notice
	Offset int64
	// Key is the body of the first part, if the offset is beyond that.
	Key ed25519.PublicKey
}

// offered is a copy on this node, with a hold on it, and the offset at which a request is to enter it.
type offered struct {
	*Shipment
	offset int64
}

func (x *Exchange) serveCopy(ctx context.Context, conn *peer.Conn) error {
	conn.Limit = 2*maxListed*chunk.AddrSize + frameSize
	request, err := peer.ReceiveValue[copyRequest](conn, kindRequest)
	if err != nil {
		return err
	}
	var s offered
	if request.isFirst() {
		s, err = x.firstCopy(ctx, request, func(ctx context.Context) (offered, error) {
			return x.provideFirstCopy(ctx, request)
		})
	} else {
		s, err = x.makeCopy(x.store.View(), addrsIn(request.Wants), addrsIn(request.Haves), place{})
	}
	if err != nil {
		return err
	}
	defer s.Release()
	return peer.SendValue(conn, kindHeader, copyOffer{Notice: s.Notice, Offset: s.offset, Key: s.spool.originKey()})
}

// firstCopy returns a first copy on this node that suits a request. If there is none, it gets one from begin.
func (x *Exchange) firstCopy(
	ctx context.Context, request copyRequest, begin func(context.Context) (offered, error),
) (offered, error) {
	ctx, cancel := context.WithTimeout(ctx, stallPatience)
	defer cancel()
	if err := x.depot.beginning.Acquire(ctx, 1); err != nil {
		return offered{}, err
	}
	defer x.depot.beginning.Release(1)
	if s, found := x.findFirstCopy(request); found {
		return s, nil
	}
	s, err := begin(ctx)
	if err == nil {
		x.depot.mu.Lock()
		defer x.depot.mu.Unlock()
		maps.DeleteFunc(x.depot.firstCopies, func(_ place, s offered) bool { return s.life.Err() != nil })
		x.depot.firstCopies[request.After] = s
	}
	return s, err
}

// findFirstCopy returns the copy that the caller left. Failing that, it returns the one that was begun for another node
// which left it at the same place, or was empty too, if that is in use or still current.
func (x *Exchange) findFirstCopy(request copyRequest) (s offered, found bool) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	s = offered{x.depot.shipments[request.After.ID], request.After.Offset}
	if !s.isOpen() || s.ID == request.Not {
		s = x.depot.firstCopies[request.After]
		if !s.isOpen() || s.ID == request.Not ||
			s.holds == 0 && time.Since(s.idleAt) >= time.Second && s.After < x.store.Head().Position {
			return offered{}, false
		}
	}
	s.holds++
	return s, true
}

// isOpen reports whether the copy can be read from the offset on.
func (s offered) isOpen() bool {
	return s.Shipment != nil && s.IsCopy && s.life.Err() == nil && s.spool.extent().failure == nil &&
		s.spool.start <= s.offset
}

// provideFirstCopy makes a first copy, unless this is a relay that lacks most of the data. If that relay is part way
// through a first copy, it sends what it has, and then leads the caller into its own. Otherwise it asks its source.
func (x *Exchange) provideFirstCopy(ctx context.Context, request copyRequest) (offered, error) {
	own, view := x.bookmark(), x.store.View()
	present, err := view.Landmarks()
	if err != nil {
		view.Release()
		return offered{}, err
	}
	sources, haves := x.sources.Load().addresses, addrsIn(request.Haves)
	isCopying := x.store.WholeAt() == 0 && own.at != place{}
	lacksMost := (x.store.WholeAt() == 0 || x.store.Keeps().Partial) && uint64(2*len(present)) < x.store.Stats().Refs
	switch {
	case x.role() != status.Relay || !isCopying && (!lacksMost || len(sources) == 0):
		return x.makeCopy(view, present, haves, place{})
	case isCopying && own.at != request.After && own.at.ID != request.Not && !isFarAhead(request.Taken, own.taken):
		return x.makeCopy(view, append(present, own.tips...), haves, own.at)
	}
	view.Release()
	if len(sources) == 0 { // as just after a restart. A copy that ended here would cost the caller its bookmark.
		return offered{}, errOutage
	}
	return x.requestCopy(ctx, sources[0], request)
}

// isFarAhead reports whether a caller has so much more than its relay that the relay's copy would repeat too much.
func isFarAhead(caller, relay int64) bool { return caller > relay+min(relay/4, 1<<30) }

var errCopyInUse = errors.New("this node passes that copy on from a later offset")

// requestCopy starts fetching a copy from the node at address.
func (x *Exchange) requestCopy(ctx context.Context, address string, request copyRequest) (offered, error) {
	conn, err := dialAndAsk(ctx, x.opts.Credentials, address, copyService, request)
	if err != nil {
		return offered{}, err
	}
	defer conn.Close()
	offer, err := peer.ReceiveValue[copyOffer](conn, kindHeader)
	if err != nil {
		return offered{}, err
	}
	s, err := x.fetchCopy(offer, address)
	if errors.Is(err, errCopyInUse) && request.Not == 0 {
		request.Not = offer.Notice.ID
		return x.requestCopy(ctx, address, request)
	}
	return s, err
}

// fetchCopy starts fetching what was offered, unless it is here or on its way.
func (x *Exchange) fetchCopy(offer copyOffer, address string) (offered, error) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	switch s := (offered{x.depot.shipments[offer.Notice.ID], offer.Offset}); {
	case x.life.Err() != nil || !offer.Notice.IsCopy || offer.Offset < 0 || len(x.depot.shipments) >= maxShipments:
		return offered{}, errGone
	case s.isOpen():
		s.holds++
		return s, nil
	case s.Shipment != nil && s.life.Err() == nil && s.spool.extent().failure == nil:
		return offered{}, errCopyInUse
	case s.Shipment != nil:
		s.drop()
		delete(x.depot.shipments, s.ID)
	}
	s, _ := x.open(offer.Notice)
	s.spool.skipTo(offer.Offset, offer.Key)
	s.redirect(address)
	x.spawn(func() { s.spool.end(s.download()) })
	return offered{s, offer.Offset}, nil
}
