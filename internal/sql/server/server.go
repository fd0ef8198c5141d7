// Package server serves a node's databases over the MySQL protocol.
//
// This package has the listener and the connections. Below it, wire has the protocol, engine runs statements, fastpath
// answers key lookups without planning them, vcs keeps transactions and refs, table reads and writes rows, and limits
// keeps a statement from exhausting the node.
package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/drain"
	"github.com/relaychain/relaychain/internal/base/latency"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/rawio"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine"
	"github.com/relaychain/relaychain/internal/sql/wire"
)

// Defaults for Limits.
const (
	DefaultMaxConnections      = 2000
	DefaultMaxPacket           = 64 << 20
	DefaultMaxTransactionBytes = 64 << 30
	DefaultMaxTransactionAge   = 30 * time.Minute
	DefaultHandshakeTimeout    = 10 * time.Second
)

const (
	// spareLogins may be under way on a full node, so that an admin's can be told from the others.
	spareLogins = 64
	// spareLoginPatience is how long further ones wait for a place, unless some socket comes or goes.
	spareLoginPatience = 2 * time.Second
	acceptPause        = 50 * time.Millisecond
	farewellWait       = time.Second
	// stopPatience is how long a shutdown waits for statements that it has cancelled.
	stopPatience = 2 * drain.Grace
)

// Limits bounds what clients may use. A zero field takes its default.
type Limits struct {
	MaxConnections int
	// MaxPacket bounds one statement with its parameters, in bytes.
	MaxPacket int
	// MaxTransactionBytes bounds the uncompressed chunks that one transaction writes.
	MaxTransactionBytes int64
	MaxTransactionAge   time.Duration
	HandshakeTimeout    time.Duration
}

// Options configures a Server.
type Options struct {
	Node     repo.Node
	Listener net.Listener
	// TLS is offered to clients if it is not nil.
	TLS        *tls.Config
	RequireTLS bool
	// PasswordsWithoutTLS takes a password outside TLS too, encrypted with a key that the server makes at its start.
	PasswordsWithoutTLS bool
	// Users may be nil, to let anyone in as an admin.
	Users  access.Authenticator
	Limits Limits
	// Usage may be nil, if no other server of the node counts connections.
	Usage *access.Usage
	// Notebook may be nil.
	Notebook *tree.Notebook
	// CacheBytes bounds the decoded nodes and tables that are kept; zero means the default.
	CacheBytes int64
	Logger     *slog.Logger
	// SlowQuery gives the time beyond which a statement is logged, or zero. It may be nil.
	SlowQuery func() time.Duration
	// TempDir takes large cursors and sorted edits; empty means the system's directory for temporary files.
	TempDir string
	// Version is shown in @@version_comment.
	Version string

	// engineOnly turns the fast path off, for tests that compare the two.
	engineOnly bool
	// loginPatience is zero, but in tests: see awaitPlace.
	loginPatience time.Duration
}

// Stats counts a server's work since its start.
type Stats struct {
	// Connections is the number open now.
	Connections int64
	// Refused counts connections turned away for the limit or their credentials.
	Refused uint64
	// Queries counts all statements; Direct are those that needed no planning, and Errors those that failed.
	Queries, Direct, Errors uint64
}

// Server is the MySQL listener of one node.
type Server struct {
	options Options
	engine  *engine.Engine
	cursors *wire.CursorSpace
	// passwordKey is nil unless options.PasswordsWithoutTLS is set.
	passwordKey *rsa.PrivateKey

	// ctx ends when a shutdown runs out of time, and cancels the statements that still run.
	ctx        context.Context
	cancel     context.CancelFunc
	beginDrain func()

	mu      sync.Mutex
	sockets map[*socket]struct{}
	status  serverStatus
	// movedAt is when a socket last came or went, and left is raised when one goes.
	movedAt time.Time
	left    parallel.Signal
	closing bool
	open    sync.WaitGroup

	refused, queries, direct, failed atomic.Uint64
	times                            latency.Histogram
}

// NewServer returns a server that has not yet accepted a connection. It owns options.Listener.
func NewServer(options Options) (*Server, error) {
	if options.RequireTLS && options.TLS == nil {
		return nil, errors.New("the SQL server cannot require TLS without a certificate")
	}
	limits := &options.Limits
	limits.MaxConnections = cmp.Or(limits.MaxConnections, DefaultMaxConnections)
	limits.MaxPacket = cmp.Or(limits.MaxPacket, DefaultMaxPacket)
	limits.MaxTransactionBytes = cmp.Or(limits.MaxTransactionBytes, DefaultMaxTransactionBytes)
	limits.MaxTransactionAge = cmp.Or(limits.MaxTransactionAge, DefaultMaxTransactionAge)
	limits.HandshakeTimeout = cmp.Or(limits.HandshakeTimeout, DefaultHandshakeTimeout)
	options.Usage = cmp.Or(options.Usage, new(access.Usage))
	options.Logger = cmp.Or(options.Logger, slog.Default())

	s := &Server{options: options, sockets: make(map[*socket]struct{}), status: serverStatus{started: time.Now()}}
	if options.PasswordsWithoutTLS {
		var err error
		if s.passwordKey, err = rsa.GenerateKey(rand.Reader, wire.PasswordKeyBits); err != nil {
			return nil, err
		}
	}
	s.cursors = wire.NewCursorSpace(options.TempDir, maxCursorBytes)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.ctx, s.beginDrain = drain.Announce(s.ctx)
	s.engine = engine.New(engine.Config{
		Node:                options.Node,
		MaxTransactionBytes: limits.MaxTransactionBytes,
		MaxTransactionAge:   limits.MaxTransactionAge,
		MaxValueBytes:       int64(limits.MaxPacket),
		CacheBytes:          options.CacheBytes,
		TempDir:             options.TempDir,
		Usage:               options.Usage,
		Notebook:            options.Notebook,
		Logger:              options.Logger,
		Variables: map[string]any{
			"max_allowed_packet": limits.MaxPacket,
			"max_connections":    limits.MaxConnections,
			"version_comment":    "RelayChain " + options.Version,
		},
	})
	return s, nil
}

// Serve accepts connections until Shutdown, and then returns nil. It outlasts errors such as running out of files.
func (s *Server) Serve() error {
	for id := uint32(1); ; id++ {
		conn, err := s.options.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err != nil {
			s.options.Logger.Warn("cannot accept a SQL connection", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		socket := newSocket(rawio.Wrap(conn))
		_ = socket.SetDeadline(time.Now().Add(s.options.Limits.HandshakeTimeout))
		if s.admit(socket) {
			go newClient(s, socket, id).serve()
		} else {
			s.turnAway(socket)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closing {
		return errors.New("the SQL listener was closed")
	}
	return nil
}

const nodeIsStopping = "the node is stopping"

func (s *Server) turnAway(socket *socket) {
	s.refused.Add(1)
	conn := wire.NewConn(socket)
	s.mu.Lock()
	number, reason := uint16(mysql.ERConCount), access.ErrFull.Error()
	if s.closing {
		number, reason = mysql.ERServerShutdown, nodeIsStopping
	}
	s.mu.Unlock()
	conn.Refuse(number, reason)
	_ = conn.Close(farewellWait)
}

// Shutdown closes each connection once it has answered the command that it is running; open transactions roll back.
// When ctx ends first, it cancels those commands and returns the context's error. One that is inside a call that cannot
// be stopped is left to end with the process; its view keeps the files that it reads open.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.cancel()
	s.beginDrain()
	s.forEachSocket((*socket).drain)
	_ = s.options.Listener.Close()
	stop := context.AfterFunc(ctx, func() {
		s.cancel()
		s.forEachSocket((*socket).cut)
	})
	closed := make(chan struct{})
	go func() {
		s.open.Wait()
		close(closed)
	}()
	if parallel.Await(ctx, closed) != nil {
		select {
		case <-closed:
		case <-time.After(stopPatience):
			s.options.Logger.Warn("left behind SQL statements that did not end when they were cancelled")
		}
	}
	if !stop() {
		return ctx.Err()
	}
	return nil
}

// forEachSocket also stops new sockets from being admitted.
func (s *Server) forEachSocket(f func(*socket)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closing = true
	for socket := range s.sockets {
		f(socket)
	}
}

// Stats returns the counters.
func (s *Server) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{
		Connections: int64(len(s.sockets)),
		Refused:     s.refused.Load(),
		Queries:     s.queries.Load(),
		Direct:      s.direct.Load(),
		Errors:      s.failed.Load(),
	}
}

// Times describes how long statements have taken.
func (s *Server) Times() latency.Summary { return s.times.Summary() }

func (s *Server) admit(socket *socket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.status.connections++
	if !s.awaitPlace() || s.closing {
		s.status.turnedAway++
		return false
	}
	s.sockets[socket], s.movedAt = struct{}{}, time.Now()
	s.status.mostOpen = max(s.status.mostOpen, len(s.sockets))
	s.open.Add(1)
	return true
}

// awaitPlace keeps further sockets in the listener's queue, in their order, so that clients which try again and again
// cannot crowd an admin out. The caller holds mu, which is let go during the wait.
func (s *Server) awaitPlace() bool {
	for len(s.sockets) >= s.options.Limits.MaxConnections+spareLogins {
		left, rest := s.left.Next(), cmp.Or(s.options.loginPatience, spareLoginPatience)-time.Since(s.movedAt)
		if rest <= 0 {
			return false
		}
		s.mu.Unlock()
		select {
		case <-left:
		case <-time.After(rest):
		}
		s.mu.Lock()
	}
	return true
}

func (s *Server) forget(socket *socket, how ending) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sockets, socket)
	s.movedAt = time.Now()
	s.left.Raise()
	s.status.noteEnd(&socket.counters, how)
	s.open.Done()
}

// AwaitTurns is an ingest.TurnAwaiter.
func (s *Server) AwaitTurns(ctx context.Context, p *reflog.Proposal, stage repo.Stage) (release func(), _ error) {
	return s.engine.AwaitTurns(ctx, p, stage)
}

// NewGuest stands in for a session of a follower, on a voter.
func (s *Server) NewGuest() access.Guest { return s.engine.NewGuest() }

// BoxFile has the copies of rows that searches by place have made.
func (s *Server) BoxFile() disk.Spare { return s.engine.BoxFile() }

// Reconfigured follows a change of the node's settings.
func (s *Server) Reconfigured() { engine.PublishReadOnly(s.options.Node) }
