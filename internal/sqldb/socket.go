package sqldb

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/rawio"
)

const (
	socketBuffer = 4 << 10
	// handshakeBytes is what a client may send in one step before it has logged in.
	handshakeBytes = 64 << 10
	acceptPause    = 50 * time.Millisecond
	farewellWait   = time.Second
)

var errTooLarge = errors.New("the client sent more than the packet limit")

// gate applies the connection limit. It outlasts errors such as running out of files, which would end vitess's loop.
type gate struct {
	net.Listener
	server *Server
}

func (g gate) Accept() (net.Conn, error) {
	for {
		conn, err := g.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil {
			g.server.options.Logger.Warn("cannot accept a SQL connection", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		s := &socket{Conn: rawio.Wrap(conn)}
		s.limit.Store(handshakeBytes)
		_ = conn.SetDeadline(time.Now().Add(g.server.options.Limits.HandshakeTimeout))
		if g.server.admit(s) {
			return s, nil
		}
		g.server.refused.Add(1)
		_, _ = conn.Write(errorPacket(0, mysql.ERConCount, "", "Too many connections"))
		_ = conn.Close()
	}
}

// errorPacket is for the errors that vitess has no way to send. Before the handshake there is no state.
func errorPacket(sequence uint8, code int, state, message string) []byte {
	packet := binary.LittleEndian.AppendUint16([]byte{0, 0, 0, sequence, mysql.ErrPacket}, uint16(code))
	if state != "" {
		packet = append(append(packet, '#'), state...)
	}
	packet = append(packet, message[:min(len(message), socketBuffer)]...)
	binary.LittleEndian.PutUint16(packet, uint16(len(packet)-4))
	return packet
}

// socket is a client's connection, beneath TLS. It adds two things that vitess lacks: a bound on what a client may send
// before it gets an answer, and one system call for each answer, since small writes wait for the next read.
type socket struct {
	net.Conn
	limit, received atomic.Int64
	// busy is set while a command runs; a draining socket ends at its first read outside one.
	busy, draining atomic.Bool
	// ended is set by the first read that fails for good.
	ended atomic.Bool

	mu      sync.Mutex
	pending []byte
}

func (s *socket) Read(p []byte) (int, error) {
	s.mu.Lock()
	err := s.flush()
	s.mu.Unlock()
	if err != nil {
		return 0, err
	}
	if s.ended.Load() || s.draining.Load() && !s.busy.Load() {
		return 0, io.EOF
	}
	n, err := s.Conn.Read(p)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		s.ended.Store(true)
	}
	if s.received.Add(int64(n)) > s.limit.Load() {
		return 0, errTooLarge
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.received.Store(0)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.pending)+len(p) <= socketBuffer {
		s.pending = append(s.pending, p...)
		return len(p), nil
	}
	if err := s.flush(); err != nil {
		return 0, err
	}
	return s.Conn.Write(p)
}

func (s *socket) flush() error {
	if len(s.pending) == 0 {
		return nil
	}
	_, err := s.Conn.Write(s.pending)
	s.pending = s.pending[:0]
	return err
}

func (s *socket) Close() error {
	_ = s.SetWriteDeadline(time.Now().Add(farewellWait))
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(s.flush(), s.Conn.Close())
}

// drain ends an idle connection now, and a busy one after its answer.
func (s *socket) drain() {
	s.draining.Store(true)
	if !s.busy.Load() {
		_ = s.SetReadDeadline(time.Now())
	}
}
