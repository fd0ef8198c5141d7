package httpapi

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/node/config"
)

// guard keeps web pages out. On loopback there may be no password, so a page in the operator's browser could otherwise
// call the node, or read it through a name of the page's own that resolves to 127.0.0.1.
func (s *Server) guard() http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if isSpare(r) {
			w.Header().Set("Connection", "close")
		}
		if r.ProtoMajor == 2 { // of which one connection may have hundreds under way, with no login
			release, err := memory.Reserve(memory.Large)
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			release()
		}
		host := (&url.URL{Host: r.Host}).Hostname()
		known := s.opts.Address.Exposed() || host == "" || config.IsLoopback(host) ||
			strings.EqualFold(host, s.opts.Address.Host)
		site := r.Header.Get("Sec-Fetch-Site")
		switch {
		case !known:
			refuse(w, refusal(http.StatusForbidden,
				"this node answers only as localhost or %s, not as %q", s.opts.Address.Host, host))
		case origins.Check(r) != nil, r.URL.Path != "/" && (site == "cross-site" || site == "same-site"):
			refuse(w, refusal(http.StatusForbidden, "requests from other sites' pages are refused"))
		default:
			// A body that never comes must not hold the connection. Handlers that take big ones extend this.
			if r.ContentLength != 0 && r.ProtoMajor == 1 {
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(patience))
			}
			s.routes.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), loggerKey{}, s.opts.Logger)))
		}
	})
}

type loggerKey struct{}

func loggerOf(r *http.Request) *slog.Logger {
	logger, _ := r.Context().Value(loggerKey{}).(*slog.Logger)
	return cmp.Or(logger, slog.Default())
}

// require lets in users who have at least role. A request without credentials is root's, with an empty password.
func (s *Server) require(role access.Role, next http.Handler) http.Handler {
	if role == access.None {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, password, given := r.BasicAuth()
		if !given {
			name = access.Root
		}
		rights, err := access.LoginFrom(s.opts.Users, r.RemoteAddr, name, password)
		switch {
		case errors.Is(err, access.ErrBusy):
			refuse(w, refusal(http.StatusServiceUnavailable, "%v", err))
		case err != nil:
			// A browser would hold back the answer to the dashboard's script while it asks for another password.
			if r.Header.Get("Sec-Fetch-Dest") != "empty" {
				w.Header().Set("WWW-Authenticate", `Basic realm="RelayChain", charset="UTF-8"`)
			}
			refuse(w, refusal(http.StatusUnauthorized, "access denied: %v", err))
		case rights().Role < role:
			refuse(w, refusal(http.StatusForbidden,
				"this needs the role %s, and user %s is %s", role, name, rights().Role))
		default:
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), rightsKey{}, rights)))
		}
	})
}

type rightsKey struct{}

// RightsOf returns what the user who made a request may do now. The request's route must need a role.
func RightsOf(ctx context.Context) *access.Rights {
	return ctx.Value(rightsKey{}).(func() *access.Rights)()
}

// readUnfiltered looks the rights up after the wait for the view, so a user who is removed during a long poll gets
// nothing more.
func (s *Server) readUnfiltered(ctx context.Context, need repo.Need) (repo.View, *access.Rights, error) {
	view, err := s.opts.Node.Read(ctx, need)
	if err != nil {
		return nil, nil, refusal(http.StatusServiceUnavailable, "%v", err)
	}
	rights := RightsOf(ctx)
	if rights.Role == access.None {
		view.Release()
		return nil, nil, refusal(http.StatusUnauthorized, "access denied: the user was removed, or has a new password")
	}
	return view, rights, nil
}
