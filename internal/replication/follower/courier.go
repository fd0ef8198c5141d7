package follower

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// This file passes an upstream's records from a courier to its siblings. Package protocol decides who takes from whom.

// signedRecord is signature(64) record. The signature is the upstream's, over the record's SHA-256.
type signedRecord []byte

func signRecord(secret ed25519.PrivateKey, record store.Record) signedRecord {
	signed := transfer.AppendRecord(make([]byte, ed25519.SignatureSize), record)
	digest := sha256.Sum256(signed[ed25519.SignatureSize:])
	copy(signed, ed25519.Sign(secret, digest[:]))
	return signed
}

func (s signedRecord) decode() (store.Record, error) {
	return transfer.DecodeRecord(s[min(len(s), ed25519.SignatureSize):])
}

// isSignedBy may be called only on a record that decodes.
func (s signedRecord) isSignedBy(key [ed25519.PublicKeySize]byte) bool {
	digest := sha256.Sum256(s[ed25519.SignatureSize:])
	return ed25519.Verify(key[:], digest[:], s[:ed25519.SignatureSize])
}

// satchelSize bounds the bytes in a satchel. A sibling that is further behind needs another courier.
const satchelSize = 8 << 20

// satchel has the latest signed records of one upstream, in the order of their arrival.
type satchel struct {
	mu      sync.Mutex
	records []carried
	bytes   int
	// dropped counts the records that were here before the first, and lastDropped is the highest of their positions.
	dropped     int
	lastDropped reflog.Position
	changed     parallel.Signal
}

type carried struct {
	position reflog.Position
	signed   signedRecord
}

func (s *satchel) add(position reflog.Position, signed signedRecord) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records, s.bytes = append(s.records, carried{position, signed}), s.bytes+len(signed)
	for s.bytes > satchelSize && len(s.records) > 1 {
		first := s.records[0]
		s.records[0] = carried{}
		s.records, s.bytes = s.records[1:], s.bytes-len(first.signed)
		s.dropped, s.lastDropped = s.dropped+1, max(s.lastDropped, first.position)
	}
	s.changed.Raise()
}

// satchelReader is the place of one sibling in a satchel.
type satchelReader struct {
	*satchel
	after reflog.Position
	// read counts the records that it has passed.
	read int
}

var errOutrun = errors.New("the courier no longer has the records that are next")

// next returns the next record for the sibling, or else a channel that is closed when there may be one.
func (r *satchelReader) next() (signed signedRecord, changed <-chan struct{}, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.read < r.dropped && r.lastDropped > r.after {
		return nil, nil, errOutrun
	}
	for r.read = max(r.read, r.dropped); r.read < r.dropped+len(r.records); {
		record := r.records[r.read-r.dropped]
		if r.read++; record.position > r.after {
			return record.signed, nil, nil
		}
	}
	return nil, r.changed.Next(), nil
}

// pickupRequest is all that a sibling says to its courier.
type pickupRequest struct {
	Upstream string
	After    reflog.Position
}

// carry sends a sibling the signed records of an upstream, as they come.
func (f *Follower) carry(ctx context.Context, conn *peer.Conn) error {
	request, err := peer.ReceiveValue[pickupRequest](conn, kindUp)
	if err != nil {
		return err
	}
	reader := satchelReader{satchel: f.satchelOf(request.Upstream), after: request.After}
	if reader.satchel == nil {
		return fmt.Errorf("%s has no link to %q", f.opts.Self.Name, request.Upstream)
	}
	conn.Patience = courierPatience
	ctx, hungUp := context.WithCancel(ctx)
	var listening sync.WaitGroup
	listening.Go(func() {
		defer hungUp()
		_, _, _ = conn.Receive() // only the end of the connection comes
	})
	defer listening.Wait()
	defer conn.Close()
	for {
		signed, changed, err := reader.next()
		switch {
		case err != nil:
		case signed != nil:
			err = conn.Queue(kindSignedRecord, signed)
		default:
			if err = conn.Flush(); err == nil {
				err = parallel.Await(ctx, changed)
			}
		}
		if err != nil {
			return err
		}
	}
}

// courierPatience is endless in effect, since an idle log sends nothing. The core notices a courier that has fallen
// silent, and TCP's keep-alive a sibling that is gone.
const courierPatience = 365 * 24 * time.Hour

func (f *Follower) satchelOf(upstream string) *satchel {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.links {
		if l.conn != nil && l.conn.Peer.Name == upstream {
			return l.satchel
		}
	}
	return nil
}

// followReferral makes the link take from the courier that the core wants, if any. The caller holds the lock.
func (l *link) followReferral() {
	wanted, ok := l.f.core.Pickup(l.address)
	if wanted == l.pickup {
		return
	}
	l.endPickup()
	l.pickup = wanted
	if !ok {
		return
	}
	ctx, end := context.WithCancel(l.life)
	l.endPickup = end
	l.f.spawn(func(context.Context) {
		if err := l.pickUp(ctx, wanted); ctx.Err() == nil {
			l.f.opts.Logger.Debug("leaving a courier", "courier", wanted.Address, "error", err)
			l.f.tell(func(now time.Duration) { l.f.core.CourierFailed(now, l.address, wanted) })
		}
	})
}

// pickUp takes records from a courier until that fails. They count as the upstream's own.
func (l *link) pickUp(ctx context.Context, p protocol.Pickup) error {
	f := l.f
	conn, err := f.opts.Credentials.Dial(ctx, p.Address, courierService)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.Patience = courierPatience
	f.tell(func(time.Duration) { f.core.CourierReached(l.address, p) })
	if err := peer.SendValue(conn, kindUp, pickupRequest{Upstream: p.Upstream, After: p.After}); err != nil {
		return err
	}
	var waiting unchecked // it has no room, since nothing but records would come meanwhile
	for {
		_, body, err := conn.Receive()
		if err != nil {
			return err
		}
		f.received.Add(uint64(len(body)))
		record, err := signedRecord(body).decode()
		switch {
		case err != nil:
		case record.Entry.Position <= f.store.Head().Position:
			// Another feed was quicker, which saves the cost of the signature.
		case !signedRecord(body).isSignedBy(p.Key):
			err = fmt.Errorf("%s sent a record that %s has not signed", conn.Peer.Name, p.Upstream)
		default:
			err = waiting.receive(l.life, f, arrival{Record: record, address: l.address})
		}
		if err != nil {
			return err
		}
	}
}
