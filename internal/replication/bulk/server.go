package bulk

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

// lanePatience is how long the lanes of a link wait for each other.
const lanePatience = 30 * time.Second

// segmentSize fills one TLS record, with the header of its frame.
const segmentSize = 16<<10 - 5

// Server is the end of a link that sends the bulk. One goroutine may receive while any number send.
type Server struct {
	Peer peer.Identity

	lanes  [lanes]*peer.Conn
	joined int
	// complete is closed when all lanes have joined.
	complete chan struct{}
	life     context.Context
	close    context.CancelFunc

	// sending is held for a whole frame, and guards next and scratch.
	sending *semaphore.Weighted
	next    int
	scratch [][]byte
	// sent wakes pace.
	sent chan struct{}
}

// Handle serves links on server. A link is closed after patience without a frame in each direction.
func Handle(server *peer.Server, service peer.Service, patience time.Duration, handler func(context.Context, *Server) error) {
	forming := &forming{links: map[formingKey]*Server{}}
	server.Handle(service, func(ctx context.Context, conn *peer.Conn) error {
		greeting, err := peer.ReceiveValue[hello](conn, kindHello)
		if err != nil {
			return err
		}
		conn.Patience = patience
		tune(conn)
		s, err := forming.join(ctx, conn, greeting)
		if err != nil {
			return err
		}
		defer s.close()
		defer context.AfterFunc(s.life, conn.Close)()
		if greeting.Lane == requestLane {
			go s.pace()
			return handler(s.life, s)
		}
		<-s.life.Done()
		return nil
	})
}

// forming has the links that still lack lanes.
type forming struct {
	mu    sync.Mutex
	links map[formingKey]*Server
}

type formingKey struct {
	caller peer.Identity
	link   uint64
}

// join returns the link of a lane once all its lanes are there.
func (f *forming) join(ctx context.Context, conn *peer.Conn, greeting hello) (*Server, error) {
	key := formingKey{conn.Peer, greeting.Link}
	f.mu.Lock()
	s := f.links[key]
	if greeting.Lane < 0 || greeting.Lane >= lanes || s != nil && s.lanes[greeting.Lane] != nil {
		f.mu.Unlock()
		return nil, fmt.Errorf("%s opened lane %d, which is impossible", conn.Peer.Name, greeting.Lane)
	}
	if s == nil {
		s = &Server{Peer: conn.Peer, complete: make(chan struct{}), sent: make(chan struct{}, 1)}
		s.sending = semaphore.NewWeighted(1)
		s.life, s.close = context.WithCancel(ctx)
		f.links[key] = s
	}
	s.lanes[greeting.Lane] = conn
	if s.joined++; s.joined == lanes {
		close(s.complete)
	}
	f.mu.Unlock()
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.links, key)
	}()
	select {
	case <-s.complete:
		return s, nil
	case <-s.life.Done():
	case <-time.After(lanePatience):
	}
	s.close()
	return nil, errors.New("the other lanes of the link did not come")
}

// AllowQueue does nothing.
func (s *Server) AllowQueue(time.Duration) {}

// ReceiveInto returns the caller's next frame, in buf if it fits.
func (s *Server) ReceiveInto(buf []byte) (peer.Kind, []byte, error) {
	return s.lanes[requestLane].ReceiveInto(buf)
}

// Send returns once the last of a frame, whose body is parts joined, is on its way.
func (s *Server) Send(kind peer.Kind, parts ...[]byte) error {
	if s.sending.Acquire(s.life, 1) != nil {
		return net.ErrClosed
	}
	defer s.sending.Release(1)
	var rest int
	for _, part := range parts {
		rest += len(part)
	}
	for parts, last := slices.Clone(parts), false; !last; {
		select {
		case s.sent <- struct{}{}:
		default:
		}
		size := min(rest, segmentSize)
		s.scratch, parts = cut(s.scratch[:0], parts, size)
		rest -= size
		segmentKind := kindMore
		if last = rest == 0; last {
			segmentKind = kind
		}
		if err := s.lanes[s.next].Send(segmentKind, s.scratch...); err != nil {
			s.close()
			return err
		}
		s.next = (s.next + 1) % lanes
	}
	return nil
}

// cut moves the first size bytes of parts, which it changes, to the end of front.
func cut(front, parts [][]byte, size int) (_, rest [][]byte) {
	for size > 0 {
		n := min(size, len(parts[0]))
		front, size = append(front, parts[0][:n]), size-n
		if parts[0] = parts[0][n:]; len(parts[0]) == 0 {
			parts = parts[1:]
		}
	}
	return front, parts
}

// Close ends the link at once, and with it any send or receive.
func (s *Server) Close() { s.close() }
