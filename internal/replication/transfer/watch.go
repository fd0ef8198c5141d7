package transfer

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// interest says which new shipments a server should push.
type interest struct {
	reflog.Selection
	// Over and UpTo bound the size in a shipment's notice, unless they are zero.
	Over, UpTo int64 `cbor:",omitempty"`
	// SharesAt is where a replica serves its siblings, if it is to take from them too.
	SharesAt string `cbor:",omitempty"`
}

var noInterest = interest{Selection: reflog.Selection{Partial: true}}

func (i interest) covers(notice bundle.Notice) bool {
	return notice.Concerns(i.Selection) && (i.Over == 0 || notice.Size > i.Over) && (i.UpTo == 0 || notice.Size <= i.UpTo)
}

// watch asks the best source, and the short cut if there is one, to push their shipments as they begin, which saves a
// round trip at every hop. It asks again whenever either changes.
func (x *Exchange) watch() {
	var asked map[*session]interest
	for x.life.Err() == nil {
		sources, cutChanged := x.sources.Load(), x.shortCut.changed.Next()
		// Sends on a session fail only once it has ended, and then it is replaced.
		wanted, best, quickest := x.interests(sources)
		for former := range asked {
			if _, stays := wanted[former]; !stays {
				_ = sendValue(x.life, former, kindWatch, noInterest)
			}
		}
		for source, interest := range wanted {
			_ = sendValue(x.life, source, kindWatch, interest)
		}
		asked = wanted
		select {
		case <-sources.replaced:
			continue
		case <-cutChanged:
			continue
		case <-x.life.Done():
		case <-best.ended():
		case <-quickest.ended():
		}
		select {
		case <-sources.replaced:
		case <-cutChanged:
		case <-x.life.Done():
		case <-time.After(aliveInterval):
		}
	}
}

// interests divides the shipments between the best source and the short cut. Either session may be nil.
func (x *Exchange) interests(sources *sources) (wanted map[*session]interest, best, quickest *session) {
	if len(sources.addresses) == 0 {
		return nil, nil, nil
	}
	keeps := x.store.Keeps()
	way, limit := x.shortCut.state()
	best = x.session(sources.addresses[0], bulkService)
	x.session(sources.addresses[0], urgentService) // so that the first cold read need not wait for a handshake
	if limit == 0 || way.Address == best.address {
		return map[*session]interest{best: {Selection: keeps, SharesAt: x.sharedAddress(best.address)}}, best, nil
	}
	quickest = x.session(way.Address, bulkService)
	return map[*session]interest{
		best: {Selection: keeps, Over: limit}, quickest: {Selection: keeps, UpTo: limit},
	}, best, quickest
}

// ended is never closed for a nil session.
func (s *session) ended() <-chan struct{} {
	if s == nil {
		return nil
	}
	return s.life.Done()
}

// sharedAddress is empty for a node that cannot serve its siblings every shipment, and for one on its upstream's own
// host, whose copy crosses no link.
func (x *Exchange) sharedAddress(upstream string) string {
	if x.store.Keeps().Partial || hostOf(upstream) == hostOf(x.opts.SiblingAddress) {
		return ""
	}
	return x.opts.SiblingAddress
}

// Rewatch tells the source that the store keeps other refs now.
func (x *Exchange) Rewatch() { x.shortCut.changed.Raise() }
