package transfer

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A follower has its best source push shipments as they begin, which saves a round trip at every hop. A relay with a
// short cut has that push the short ones instead. It never asks a short cut for anything.
const (
	// maxShort bounds the Size of a short shipment. For a longer one a hop hardly counts, while each short cut would take
	// its share of a voter's uplink.
	maxShort = 8 << 20
	// A short cut that brings less than shortCutDue bytes in shortCutPatience leaves the rest to the best source. That
	// outlasts a loss which takes a round trip to mend.
	shortCutDue      = 128 << 10
	shortCutPatience = 250 * time.Millisecond
	// noticeSkew is how much later a notice may come than other news of its shipment.
	noticeSkew = 50 * time.Millisecond
)

func isShort(notice bundle.Notice) bool { return 0 < notice.Size && notice.Size <= maxShort }

// watch asks the server to push the new shipments that concern some refs, or only the first part of each.
type watch struct {
	reflog.Selection
	KeyOnly         bool    `cbor:",omitempty"`
	NoShort, NoLong bool    `cbor:",omitempty"`
	Sibling         sibling `cbor:",omitzero"`
}

var watchNothing = watch{NoShort: true, NoLong: true}

// covers leaves a shipment of unknown size to be asked for, if either length is unwanted.
func (w watch) covers(notice bundle.Notice) bool {
	unwanted := w.NoLong && !isShort(notice) || w.NoShort && notice.Size <= maxShort
	return !unwanted && notice.Concerns(w.Selection)
}

// watch tells the sources what to push, again whenever they change or a connection has ended.
func (x *Exchange) watch() {
	for sources := x.sources.Load(); x.life.Err() == nil; {
		if len(sources.addresses) > 0 {
			sources = x.watchSources(sources)
		} else if parallel.Await(x.life, sources.replaced) == nil {
			sources = x.sources.Load()
		}
	}
}

// watchSources ignores the failures of its sends, since those mean that the session has ended.
func (x *Exchange) watchSources(sources *sources) (now *sources) {
	ctx, keeps := x.life, x.store.Keeps()
	best := x.session(sources.addresses[0], bulkService)
	x.session(sources.addresses[0], urgentService) // so that the first cold read need not wait for a handshake
	quickest := best
	if sources.ShortCut != "" {
		quickest = x.session(sources.ShortCut, bulkService)
		_ = sendValue(ctx, quickest, kindWatch, watch{Selection: keeps, NoLong: true})
	}
	request := watch{Selection: keeps, KeyOnly: sources.Courier.Address != "", NoShort: quickest != best}
	if !keeps.Partial && !sources.Aloof {
		request.Sibling = sibling{
			Address: x.opts.SiblingAddress, RoundTrip: sources.RoundTrip, OnSameHost: x.IsOwnHost(best.address),
		}
	}
	_ = sendValue(ctx, best, kindWatch, request)
	select {
	case <-sources.replaced:
	case <-best.life.Done():
	case <-quickest.life.Done():
	}
	select {
	case <-sources.replaced:
	case <-ctx.Done():
	case <-time.After(aliveInterval):
	}
	now = x.sources.Load()
	for _, former := range []*session{best, quickest} {
		if former.address != now.ShortCut && former.address != now.best() {
			_ = sendValue(ctx, former, kindWatch, watchNothing)
		}
	}
	return now
}

// Rewatch tells the sources again which refs the store keeps.
func (x *Exchange) Rewatch() {
	x.steering.Lock()
	defer x.steering.Unlock()
	old := x.sources.Load()
	x.replaceSources(newSources(old.addresses, old.Ways))
}

// awaitShortCut waits while a shipment comes by the short cut. It returns when the spool has ended, or when the rest
// should be asked of the best source.
func (s *Shipment) awaitShortCut() {
	address := s.x.sources.Load().ShortCut
	if address == "" || s.Size > maxShort || s.IsCopy || IsDetached(s.Reference) {
		return
	}
	if s.Size == 0 { // its entry has come first
		soon, cancel := context.WithTimeout(s.life, noticeSkew)
		defer cancel()
		if _, err := s.spool.await(soon, 0); err != nil {
			return
		}
	}
	// It may wait behind other shipments, so all that the short cut brings counts.
	pusher := s.x.session(address, bulkService)
	for due := int64(0); pusher.news.Load() >= due; {
		due = pusher.news.Load() + shortCutDue
		select {
		case <-s.spool.ended:
			return
		case <-pusher.life.Done():
			return
		case <-time.After(shortCutPatience):
		}
	}
	pusher.post(kindDrop, appendNumbers(nil, s.ID))
}
