package httpapi

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/relaychain/relaychain/internal/model/access"
)

// spareConnections are taken beyond MaxConnections, each for one short request. So an operator, a probe and a scrape
// still reach a node whose clients have filled it.
const spareConnections = 64

// places tells the connections within MaxConnections from the spare ones.
type places struct {
	most int
	mu   sync.Mutex
	held map[net.Conn]struct{}
}

type spareKey struct{}

// take is an http.Server's ConnContext.
func (p *places) take(ctx context.Context, conn net.Conn) context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.held) >= p.most {
		return context.WithValue(ctx, spareKey{}, true)
	}
	p.held[conn] = struct{}{}
	return ctx
}

// follow is an http.Server's ConnState.
func (p *places) follow(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.held, conn)
	}
}

func isSpare(r *http.Request) bool { return r.Context().Value(spareKey{}) != nil }

var errFull = refusal(http.StatusServiceUnavailable, "%v", access.ErrFull)

// Full reports whether the server has MaxConnections.
func (s *Server) Full() bool {
	s.places.mu.Lock()
	defer s.places.mu.Unlock()
	return len(s.places.held) >= s.places.most
}

// asConnection counts a request that may last among its user's connections.
func (s *Server) asConnection(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isSpare(r) {
			refuse(w, errFull)
			return
		}
		release, err := s.opts.Usage.OpenFeed(RightsOf(r.Context()), r.RemoteAddr)
		if err != nil {
			refuse(w, refusal(http.StatusTooManyRequests, "%v", err))
			return
		}
		defer release()
		next.ServeHTTP(w, r)
	})
}
