package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// stallPatience is how long a shipment may make no progress for want of a source.
const stallPatience = 10 * time.Second

var (
	errGone     = errors.New("the source does not have the shipment")
	errRerouted = errors.New("the sources have changed")
)

// Receive starts fetching a shipment, unless it is here or on its way, and unloads its chunks into the store. It
// fetches from the address from, or from the sources if that is empty. The caller must release the result, which is nil
// if this node has no use or no room for the shipment.
func (x *Exchange) Receive(notice bundle.Notice, from string) *Shipment {
	// A node that is still taking its first copy has none of the bases of the deltas. The copy will bring the commit.
	if x.store == nil || !notice.Concerns(x.store.Keeps()) || x.store.HasGap() && x.store.WholeAt() == 0 {
		return nil
	}
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	// A shipment can be taken only from its start, so the rest of one that was interrupted is loaded by hash.
	if x.depot.shipments[notice.ID] == nil && x.role() != status.Primary && x.store.HasPartOf(notice.ID) {
		return nil
	}
	s := x.fetchShipment(notice, from)
	if s != nil && s.unloading == nil {
		s.unloading = s.startUnloading()
	}
	return s
}

// Expect is Receive for a shipment that the entry at a position refers to.
func (x *Exchange) Expect(notice bundle.Notice, position reflog.Position) {
	shipment := x.Receive(notice, "")
	x.Landed(notice.ID, position)
	shipment.Release()
}

// fetchShipment starts fetching a shipment, unless it is here or on its way, and takes a hold on it. It returns nil if
// the node has no room for it. The caller holds the depot's lock.
func (x *Exchange) fetchShipment(notice bundle.Notice, from string) *Shipment {
	if !x.hasRoomFor(notice) {
		return nil
	}
	s, isNew := x.open(notice)
	if isNew {
		if from != "" {
			s.ownSource.set(from)
		}
		x.spawn(func() { s.spool.end(s.download()) })
	}
	return s
}

func (x *Exchange) hasRoomFor(notice bundle.Notice) bool {
	return x.life.Err() == nil && notice.ID != 0 && (x.depot.shipments[notice.ID] != nil || len(x.depot.shipments) < maxShipments)
}

// download fills the spool. It returns nil when the spool has ended, or else the reason to give up. It asks only the
// best source, unless that stalls after the entry has come. Otherwise, once the origin had dropped the shipment, two
// relays that list each other would wait for each other for ever.
func (s *Shipment) download() error {
	s.awaitShortCut()
	var stalled []string
	timesLeft := map[string]int{}
	for progressAt := time.Now(); ; {
		own, before := s.ownSource.Load(), s.spool.extent().size
		sources := cmp.Or(own, s.x.sources.Load())
		err := errOutage
		untried := slices.DeleteFunc(slices.Clone(sources.addresses), func(address string) bool {
			return slices.Contains(stalled, address)
		})
		courier, rerouted := sources.Courier.Address, sources.replaced
		if own == nil && stalled == nil {
			rerouted = sources.redirected // to ask the same source again would repeat what is on its way
		}
		if len(untried) > 0 && courier != "" {
			err = s.downloadByCourier(s.x.session(untried[0], bulkService), courier, rerouted)
			if errors.Is(err, errStalled) {
				return err
			}
			if errors.Is(err, errRerouted) {
				progressAt = time.Now()
			}
		} else if len(untried) > 0 {
			err = s.downloadFrom(s.x.session(untried[0], bulkService), rerouted, timesLeft[untried[0]])
			if errors.Is(err, errRerouted) {
				timesLeft[untried[0]]++
			}
		}
		if err == nil || s.life.Err() != nil || errors.Is(err, errStalled) && len(untried) == 1 {
			return err
		}
		// It was steered to a node that lacks it, or was detached by another of a relay's upstreams.
		mayBeElsewhere := own != nil || IsDetached(s.Reference) && s.x.role() == status.Relay
		if errors.Is(err, errGone) && mayBeElsewhere && len(untried) > 1 {
			s.goneAt.Store(&untried[0])
			stalled = append(stalled, untried[0])
			continue
		}
		if errors.Is(err, errStalled) {
			stalled, progressAt = append(stalled, untried[0]), time.Now()
		}
		if own != s.ownSource.Load() {
			progressAt = time.Now()
			continue
		}
		if s.spool.extent().size > before {
			progressAt = time.Now()
		}
		// Until its entry has come, a source that lacks the shipment may only be a moment behind, or be replaced by a
		// better one.
		if errors.Is(err, errGone) && (own != nil || s.landedPosition() != 0) ||
			time.Since(progressAt) >= stallPatience {
			return err
		}
		// A node that has left the source of its copy asks the next one for the commits that are still missing.
		current := s.x.sources.Load().addresses
		if s.IsCopy && own != nil && len(current) > 0 && !slices.Contains(current, own.addresses[0]) {
			return err
		}
		if !errors.Is(err, errRerouted) && !parallel.Sleep(s.life, retryInterval) {
			return err
		}
	}
}

func (s *Shipment) landedPosition() reflog.Position {
	s.x.depot.mu.Lock()
	defer s.x.depot.mu.Unlock()
	return s.position
}

// downloadFrom asks for the rest, which the session's reader then puts in the spool. Each time that the download has left
// this source, that has answered that the shipment is gone. Those answers may still be on their way.
func (s *Shipment) downloadFrom(source *session, rerouted <-chan struct{}, timesLeft int) (err error) {
	if parallel.IsClosed(s.spool.ended) {
		return nil
	}
	_, c, leave := source.begin(s.ID)
	if err := s.ask(s.life, source); err != nil {
		leave()
		return err
	}
	checks := time.NewTicker(stallPatience / 10)
	defer checks.Stop()
	size, grewAt := s.spool.extent().size, time.Now()
	for err == nil && !parallel.IsClosed(s.spool.ended) {
		select {
		case <-s.spool.ended:
		case <-checks.C:
			if now := s.spool.extent().size; now > size {
				size, grewAt = now, time.Now()
			} else if s.hasStalled(source, source.idleSince(grewAt)) {
				err = source.stalled()
			}
		case <-c.frames:
			if err = errGone; timesLeft > 0 {
				timesLeft--
				err = s.ask(s.life, source)
			}
		case <-rerouted:
			err = errRerouted
		case <-source.life.Done():
			err = source.failure()
		}
	}
	source.answered(leave)
	now := s.spool.extent()
	if now.failure != nil || !now.ended {
		s.endDetour(source)
		_ = source.send(s.x.life, kindDrop, appendNumbers(nil, s.ID)) // without the session there is nothing to stop
	}
	if now.ended {
		return nil
	}
	return err
}

// hasStalled reports whether a follower should leave a source that has given nothing for so long. Until its entry has
// come, a commit may still be in the making. A copy may wait for its turn to be made, and a later volume for
// slower takers.
func (s *Shipment) hasStalled(source *session, idle time.Duration) bool {
	switch {
	case idle < stallPatience || s.x.role() == status.Primary || !s.IsCopy && s.landedPosition() == 0:
		return false
	case idle < longestStall && s.IsCopy, idle < longestStall+longestWait && s.Volume > 0 && !s.spool.begun.Load():
		return false
	}
	return s.x.stalls.haveOther(s.x.sources.Load().addresses, source.sessionKey) || idle >= longestStall && !s.IsCopy
}

func (s *Shipment) ask(ctx context.Context, source *session) error {
	return sendValue(ctx, source, kindWant, s.rest())
}

func (s *Shipment) rest() want {
	position := s.landedPosition()
	if position == 0 && IsDetached(s.Reference) {
		position = s.After + 1 // it was pushed, and a courier that has the commit must not fetch it again
	}
	return want{Notice: s.Notice, Position: position, Offset: s.spool.extent().size}
}

// takePart gives a part to its spool. It ignores those of a shipment that is not wanted here.
func (s *session) takePart(body []byte) error {
	const header = 16
	if len(body) < header {
		return fmt.Errorf("part of a shipment: %w", codec.ErrMalformed)
	}
	r := codec.NewReader(body)
	shipment, offset := s.x.depot.find(r.Uint64()), int64(r.Uint64())
	if shipment == nil {
		return nil
	}
	if s.toSibling {
		if err := shipment.spool.authenticate(offset, body[header:]); err != nil {
			return err
		}
	}
	if shipment.fillsGap.Load() {
		s.x.progress.add(uint64(len(body)))
	}
	if offset == shipment.spool.extent().size {
		s.news.Add(int64(len(body)))
	}
	if isShort(shipment.Notice) {
		s.x.shortBytes.Add(uint64(len(body)))
	}
	return shipment.spool.take(offset, body[header:])
}
