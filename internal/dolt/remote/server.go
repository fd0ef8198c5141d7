// Package remote makes a node a Dolt remote: every node serves clone, fetch and pull, and a primary takes push.
//
// Dolt sees a database as one root chunk over a map of all refs. The cluster has no such chunk, so roots are made
// on demand (roots.go) and kept beside the store (rootstore.go), and a push is turned back into changes of refs
// (push.go).
package remote

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const tidyInterval = 10 * time.Second

// Options configure NewServer.
type Options struct {
	Node  repo.Node
	Users access.Authenticator
	// Usage counts each client among its user's connections. It may be nil.
	Usage *access.Usage
	// Cluster is the cluster's ID, by which a mirror knows its own data.
	Cluster string
	// Dir is the server's own directory. It is made when a client first calls.
	Dir    string
	Logger *slog.Logger
	// CheckPush, if set, may refuse a push with reflog.ErrInvalid. It reads the push and all under it from chunks, and had
	// tells the commits that the node had before.
	CheckPush func(ctx context.Context, chunks chunk.Getter, had func(chunk.Addr) (bool, error), updates []reflog.Update) error
	// AwaitTurns may be nil.
	AwaitTurns ingest.TurnAwaiter
}

// Server is an http.Handler for the requests that Handles selects. It needs HTTP/1 and HTTP/2, also without TLS, and
// WithSocket.
type Server struct {
	remotesapi.UnimplementedChunkStoreServiceServer
	opts Options
	rpc  *grpc.Server
	// refusing answers the calls of those whose login has failed, or who are over their limit.
	refusing *grpc.Server
	data     *http.ServeMux

	signer        signer
	rootStore     *rootStore
	roots         *roots
	sessions      *sessions
	uploads       *uploads
	clones        *clones
	reaches       *reaches
	mirrorFetches mirrorFetches

	pushersOnWrite pushersOnWrite

	// closing ends every request. Each holds running, shared, so that Close can wait for them.
	closing   context.Context
	stop      context.CancelFunc
	running   sync.RWMutex
	firstCall sync.Once
	tidying   sync.WaitGroup
}

// NewServer returns a server that does no work until a client calls.
func NewServer(opts Options) *Server {
	opts.Usage = cmp.Or(opts.Usage, new(access.Usage))
	s := &Server{
		opts: opts, data: http.NewServeMux(), signer: newSigner(), rootStore: newRootStore(opts.Dir),
		sessions: newSessions(), uploads: newUploads(opts.Dir), clones: newClones(),
		reaches: &reaches{byScope: map[scope]*reach{}},
	}
	s.pushersOnWrite.refusedAt = map[connection]time.Time{}
	s.mirrorFetches.resume(s.rootStore)
	s.roots = newRoots(s.rootStore, opts.Cluster)
	s.closing, s.stop = context.WithCancel(context.Background())
	s.refusing = grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.Context().Value(callerKey{}).(*caller).checkLogin()
	}))
	s.rpc = grpc.NewServer(
		grpc.StatsHandler(pacer{}), grpc.MaxRecvMsgSize(maxMessage),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo,
			next grpc.UnaryHandler) (reply any, err error) {
			err = s.call(func() error { reply, err = next(ctx, request); return err })
			return reply, err
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo,
			next grpc.StreamHandler) error {
			return s.call(func() error { return next(server, stream) })
		}),
	)
	remotesapi.RegisterChunkStoreServiceServer(s.rpc, s)
	s.data.Handle("GET "+dataPrefix+"chunks/{database}/{root}/{addrs}", s.signed(s.serveChunks))
	s.data.Handle("GET "+dataPrefix+"files/{root}/{listing}/{number}", s.signed(s.serveFile))
	s.data.Handle("PUT "+dataPrefix+"uploads/{database}/{user}/{id}/{size}", s.signed(s.serveUpload))
	return s
}

// Handles reports whether a request is Dolt's. The server checks the credentials of these itself.
func Handles(r *http.Request) bool { return isRPC(r) || strings.HasPrefix(r.URL.Path, dataPrefix) }

func isRPC(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()
	if !isRPC(r) {
		s.data.ServeHTTP(w, r.WithContext(ctx))
		return
	}
	c := s.identify(r)
	r = r.WithContext(context.WithValue(ctx, callerKey{}, c))
	var leave func()
	if c.refusal == nil {
		leave, c.refusal = s.opts.Usage.ServeDolt(c.rights(), c.address)
	}
	if c.refusal != nil {
		_ = r.Body.Close()
		r.Body = http.NoBody
		s.refusing.ServeHTTP(w, r)
		return
	}
	defer leave()
	r, release := paced(w, r)
	defer release()
	s.rpc.ServeHTTP(w, r)
}

// call runs the work of one request, and turns its error into a gRPC status.
func (s *Server) call(work func() error) error {
	s.running.RLock()
	defer s.running.RUnlock()
	if s.closing.Err() != nil {
		return status.Error(codes.Unavailable, "the node is stopping")
	}
	s.firstCall.Do(func() { s.tidying.Go(s.keepTidy) })
	err := parallel.Contain(s.opts.Logger, work)
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	code := codeOf(err)
	if code == codes.Internal {
		s.opts.Logger.Warn("a Dolt client's request failed", "error", err)
	}
	return status.Error(code, err.Error())
}

// codeOf decides whether Dolt tries again: it does unless the code is FailedPrecondition, or another plain refusal.
func codeOf(err error) codes.Code {
	_, readOnly := errors.AsType[*repo.ReadOnlyError](err)
	switch {
	case errors.Is(err, access.ErrDenied):
		return codes.PermissionDenied
	case readOnly, chunk.IsMissing(err), errors.Is(err, repo.ErrMirrored), errors.Is(err, reflog.ErrInvalid),
		errors.Is(err, serial.ErrMalformed), errors.Is(err, serial.ErrUnsupported):
		return codes.FailedPrecondition
	case errors.Is(err, repo.ErrStale), errors.Is(err, repo.ErrUnavailable), errors.Is(err, repo.ErrUnknownOutcome),
		errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded), disk.IsUnusable(err):
		return codes.Unavailable
	}
	return codes.Internal
}

func (s *Server) keepTidy() {
	for parallel.Sleep(s.closing, tidyInterval) {
		if err := s.tidy(s.closing, time.Now()); err != nil && s.closing.Err() == nil {
			s.opts.Logger.Warn("cannot drop the roots that Dolt clients no longer need", "error", err)
		}
	}
}

func (s *Server) tidy(ctx context.Context, now time.Time) error {
	s.sessions.expire(now)
	s.uploads.expire(now)
	s.reaches.expire(now)
	return s.roots.sweep(ctx, now, s.sessions.roots())
}

// Close ends all requests, and releases the views that the server holds.
func (s *Server) Close() error {
	s.stop()
	s.running.Lock()
	defer s.running.Unlock()
	s.tidying.Wait()
	s.sessions.dropWhere(func(*session) bool { return true })
	return s.rootStore.close()
}
