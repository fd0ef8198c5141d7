package server

import (
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/drain"
)

// writeStep is the least that a client must take to count as reading.
const writeStep = 64 << 10

var processStart = time.Now()

// socket is a client's connection beneath TLS, with what other goroutines need to know of it.
type socket struct {
	net.Conn
	// busy is set while a command runs. A draining socket ends as soon as it is not.
	busy, draining atomic.Bool
	// writeBegan is when the write under way last made a step, counted from processStart. It is zero between writes.
	writeBegan atomic.Int64
}

func (s *socket) Write(p []byte) (written int, err error) {
	defer s.writeBegan.Store(0)
	for step := range slices.Chunk(p, writeStep) {
		s.writeBegan.Store(int64(time.Since(processStart)))
		if s.draining.Load() {
			_ = s.SetWriteDeadline(time.Now().Add(drain.Grace))
		}
		n, err := s.Conn.Write(step)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// stalledFor is how long the client has left a write waiting.
func (s *socket) stalledFor() time.Duration {
	began := time.Duration(s.writeBegan.Load())
	if began == 0 {
		return 0
	}
	return time.Since(processStart) - began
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
