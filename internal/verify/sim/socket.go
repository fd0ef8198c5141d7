package sim

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// maxUnsent is what an upstream lets the socket of a follower's link hold.
const maxUnsent = 256 << 10

// socket is one end of a connection. Its frames wait for their share of the wire in outgoing. Only the writes of the log
// wait for room there.
type socket struct {
	// net.Conn is nil, and stands for the methods that no node calls.
	net.Conn
	owner   *program
	other   *socket
	wire    *wire
	service string

	readable, writable chan struct{}
	mu                 sync.Mutex
	arrived            bytes.Buffer
	// ended says that nothing more will arrive, and closed that this end is done.
	ended, closed bool
	deadline      time.Time
	expired       bool
	// unsent counts the bytes that were written, and are neither on the wire nor lost.
	unsent int

	// The rest is the director's.
	outgoing
}

func newSocket(owner *program, l *wire, direction *way, service string) *socket {
	s := &socket{owner: owner, wire: l, service: service, outgoing: outgoing{way: direction},
		readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	owner.sockets = append(owner.sockets, s)
	return s
}

func (s *socket) Read(b []byte) (int, error) {
	for {
		if n, err := s.tryRead(b); n > 0 || err != nil {
			return n, err
		}
		<-s.readable
	}
}

func (s *socket) tryRead(b []byte) (n int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.closed:
		err = net.ErrClosed
	case s.arrived.Len() > 0:
		n, err = s.arrived.Read(b)
	case s.ended:
		err = io.EOF
	case s.expired:
		err = os.ErrDeadlineExceeded
	}
	return n, err
}

// expire ends a read that is past its deadline. Timers would do it sooner, but thousands of them slow the clock down.
func (s *socket) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A connection outlasts any lag, so that nodes get messages which are very old.
	if !s.deadline.IsZero() && time.Since(s.deadline) >= 2*s.wire.lag {
		s.expired = true
		parallel.Wake(s.readable)
	}
}

func (s *socket) Write(b []byte) (int, error) {
	for !s.takeRoom(len(b)) {
		<-s.writable
	}
	if s.isClosed() {
		return 0, net.ErrClosed
	}
	written := bytes.Clone(b)
	s.owner.w.post(func() { s.owner.whenAwake(func() { s.send(written) }) })
	return len(b), nil
}

func (s *socket) takeRoom(size int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent > maxUnsent && s.serves("follow") && !s.closed {
		return false
	}
	s.unsent += size
	return true
}

func (s *socket) Close() error {
	if !s.isClosed() {
		s.change(func() { s.closed = true })
		s.owner.w.post(func() { s.owner.whenAwake(s.finish) })
	}
	return nil
}

func (s *socket) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }

func (s *socket) SetWriteDeadline(time.Time) error { return nil }

func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline, s.expired = deadline, false
	return nil
}

func (s *socket) isClosed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closed
}

func (s *socket) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
	parallel.Wake(s.readable)
	parallel.Wake(s.writable)
}

// abort closes the socket from outside. Unless its machine sends what is left, that is lost.
func (s *socket) abort(sendsRest bool) {
	s.change(func() { s.closed = true })
	if !sendsRest {
		s.queue, s.finished = nil, true
	}
	s.finish()
}

// finish forgets a closed socket, and sends the end of its stream.
func (s *socket) finish() {
	isThis := func(other *socket) bool { return other == s }
	s.owner.sockets = slices.DeleteFunc(s.owner.sockets, isThis)
	s.wire.sockets = slices.DeleteFunc(s.wire.sockets, isThis)
	if !s.finished {
		s.queue, s.finished = append(s.queue, nil), true
		s.pump()
	}
}
