package transfer

import (
	"github.com/relaychain/relaychain/internal/base/parallel"
)

// A replica that has a courier takes shipments from there too, and loads all else from there by hash. Only the first
// part of each shipment, which has the origin's key, comes from its upstream. So does a first copy if the courier lacks
// the data too, and siblings share that anyway.

// Courier says what couriers have to do with a replica. See protocol/couriers.go.
type Courier struct {
	// Address is that of the replica's courier, if it has one.
	Address string
	// Lacking says that this courier is empty, or keeps only a part.
	Lacking bool
	// IsSelf says that its siblings may have it as theirs.
	IsSelf bool
}

func (x *Exchange) couriering() Courier { return x.sources.Load().Courier }

// downloadByCourier is downloadFrom for a replica with a courier.
func (s *Shipment) downloadByCourier(upstream *session, courier string, rerouted <-chan struct{}) error {
	if err := s.awaitKey(upstream, rerouted); err != nil {
		return err
	}
	return s.downloadFrom(s.x.session(courier, siblingService), rerouted, 0)
}

func (s *Shipment) awaitKey(upstream *session, rerouted <-chan struct{}) (err error) {
	grown := make(chan struct{}, 1)
	defer s.spool.notify(grown)()
	if s.spool.originKey() != nil || parallel.IsClosed(s.spool.ended) {
		return nil
	}
	_, c, leave := upstream.begin(s.ID)
	defer upstream.answered(leave)
	request := want{Notice: s.Notice, Position: s.landedPosition(), KeyOnly: true}
	if err := sendValue(s.life, upstream, kindWant, request); err != nil {
		return err
	}
	select {
	case <-grown:
		return nil
	case <-c.frames:
		return errGone
	case <-rerouted:
		return errRerouted
	case <-upstream.life.Done():
		return upstream.failure()
	}
}
