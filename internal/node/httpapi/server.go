package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remote"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/sql/rowfeed"
)

// Limits on clients.
const (
	maxHeader = 32 << 10
	maxBody   = 64 << 10
	// patience bounds a handshake, a request's header or body, and each write of an answer.
	patience    = 10 * time.Second
	idleTimeout = time.Minute
	// maxWait bounds a long poll.
	maxWait = time.Minute
)

// Node is what the interface shows.
type Node interface {
	Read(ctx context.Context, need repo.Need) (repo.View, error)
	// Changed returns a channel that is closed when the head next moves.
	Changed() <-chan struct{}
	Status() status.Node
	Cluster(ctx context.Context) (status.Cluster, error)
}

// Options configure a Server.
type Options struct {
	Node    Node
	Users   *access.Users
	Address config.Address
	// TLS is required of clients beyond loopback, and offered to the others.
	TLS            *tls.Config
	MaxConnections int
	Logger         *slog.Logger
	// Usage may be nil, if no other server of the node counts connections.
	Usage *access.Usage
	// Notebook may be nil.
	Notebook *tree.Notebook
	// StandsAside, if not nil, says that a balancer should prefer other primaries, since this one's disk hangs.
	StandsAside func() bool
	// Head, if not nil, gives the node's last entry whether or not it is stale.
	Head func() reflog.Head
	// Keeps, if not nil, gives the refs whose data the node holds.
	Keeps func() reflog.Selection
	// CatchUp returns once Users has all that was confirmed before the call. It is nil on a follower.
	CatchUp func(context.Context) error
	// CheckUsers, if not nil, is that of repo.Bounded.
	CheckUsers func() error
}

// Server serves HTTP/1 and HTTP/2, with and without TLS, on one port.
type Server struct {
	opts Options
	mux  *http.ServeMux
	rows *rowfeed.Feed
	// routes is mux, behind whatever Divert has put in front.
	routes http.Handler
	http   *http.Server
	places places
	// passedCheck is when /readyz last succeeded for what may be a balancer.
	passedCheck atomic.Pointer[time.Time]
	// withdrawn fails /readyz, from Withdraw or Shutdown on.
	withdrawn atomic.Bool
	// draining ends when Shutdown begins.
	draining context.Context
	drain    context.CancelFunc
	// lastLarge is the event that a page of the change feed last had no room for.
	lastLarge atomic.Pointer[largeEvent]
}

// NewServer returns a server of the status, the change feed, the dashboard and the profiler.
func NewServer(opts Options) *Server {
	opts.Usage = cmp.Or(opts.Usage, new(access.Usage))
	s := &Server{opts: opts, mux: http.NewServeMux(), rows: rowfeed.New()}
	s.rows.Consult(opts.Notebook)
	s.routes = s.mux
	s.places.most, s.places.held = opts.MaxConnections, map[net.Conn]struct{}{}
	s.draining, s.drain = context.WithCancel(context.Background())
	s.http = &http.Server{
		Handler: s.guard(), Protocols: new(http.Protocols), ConnState: s.places.follow,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return remote.WithSocket(s.places.take(ctx, conn))
		},
		MaxHeaderBytes: maxHeader, ReadHeaderTimeout: patience, IdleTimeout: idleTimeout,
		HTTP2:    &http.HTTP2Config{WriteByteTimeout: idleTimeout, SendPingTimeout: idleTimeout},
		ErrorLog: slog.NewLogLogger(opts.Logger.Handler(), slog.LevelDebug),
	}
	s.http.Protocols.SetHTTP1(true)
	s.http.Protocols.SetHTTP2(true)
	s.http.Protocols.SetUnencryptedHTTP2(true)

	s.Handle("GET /healthz", access.None, Document(func(*http.Request) (readiness, error) {
		return readiness{opts.Node.Status().State}, nil
	}))
	s.Handle("GET /readyz", access.None, Document(s.ready))
	s.Handle("GET /v1/node", access.Monitor, Document(s.node))
	s.Handle("GET /v1/targets", access.Monitor, Document(s.targets))
	s.Handle("GET /v1/status", access.Monitor, Document(s.status))
	s.Handle("GET /v1/lag", access.Monitor, Document(s.lagHistory))
	s.Handle("GET /v1/log", access.Limited, s.asConnection(withLargeValues(Document(s.log))))
	s.Handle("GET /v1/ref", access.Limited, Document(s.ref))
	s.Handle("GET /{$}", access.Monitor, dashboard())
	s.Handle("GET /dashboard/", access.Monitor, dashboard())
	s.Handle("GET /debug/pprof/", access.Admin, http.HandlerFunc(pprof.Index))
	s.Handle("GET /debug/pprof/profile", access.Admin, http.HandlerFunc(pprof.Profile))
	s.Handle("GET /debug/pprof/trace", access.Admin, http.HandlerFunc(pprof.Trace))
	return s
}

// Handle adds a route for users who have at least role, or with access.None for anyone. Patterns are
// those of http.ServeMux.
func (s *Server) Handle(pattern string, role access.Role, handler http.Handler) {
	if role == access.Admin {
		handler = s.recheck(s.unlessStale(handler))
	}
	s.mux.Handle(pattern, s.require(role, handler))
}

// Divert sends the requests that match to another protocol's handler, which checks credentials itself.
func (s *Server) Divert(match func(*http.Request) bool, handler http.Handler) {
	others := s.routes
	s.routes = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !match(r):
			others.ServeHTTP(w, r)
		case isSpare(r):
			refuse(w, errFull)
		default:
			handler.ServeHTTP(w, r)
		}
	})
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	secure := s.opts.TLS.Clone()
	secure.NextProtos = []string{"h2", "http/1.1"}
	listener = netutil.LimitListener(listener, s.opts.MaxConnections+spareConnections)
	if s.opts.Address.Exposed() {
		listener = tls.NewListener(listener, secure)
	} else {
		listener = offerTLS(listener, secure)
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown ends long polls, waits for other requests until ctx ends, and then cuts them off.
func (s *Server) Shutdown(ctx context.Context) {
	s.withdrawn.Store(true)
	s.drain()
	if s.http.Shutdown(ctx) != nil {
		_ = s.http.Close()
	}
}
