package server

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/drain"
	"github.com/relaychain/relaychain/internal/base/memory"
)

// socket is a client's connection beneath TLS, with what other goroutines need to know of it.
type socket struct {
	net.Conn
	// busy is set while a command runs. A draining socket ends as soon as it is not.
	busy, draining atomic.Bool
	// pace is what holds the connection's large values and commands.
	pace     memory.Client
	counters counters
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	s.pace.Cut = s.cut
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.counters.add(bytesReceived, n)
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	return s.pace.InSteps(p, func(step []byte) (int, error) {
		if s.draining.Load() {
			_ = s.SetWriteDeadline(time.Now().Add(drain.Grace))
		}
		n, err := s.Conn.Write(step)
		s.counters.add(bytesSent, n)
		return n, err
	})
}

// drain ends an idle connection now, and a busy one after its answer, or once its client has stopped reading.
func (s *socket) drain() {
	s.draining.Store(true)
	_ = s.SetWriteDeadline(time.Now().Add(drain.Grace))
	if !s.busy.Load() {
		_ = s.SetReadDeadline(time.Now())
	}
}

// cut ends the connection at once.
func (s *socket) cut() { _ = s.Close() }
