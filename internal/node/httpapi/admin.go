package httpapi

import (
	"context"
	"net/http"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// HandleCommand adds a route by which an admin changes the cluster. A primary that cannot learn the present users takes
// no password there. It may have missed the removal of any user, and with it the end of an account in its own file.
func (s *Server) HandleCommand(pattern string, handler http.Handler) {
	s.handleDoubting(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if doubt := DoubtOf(r.Context()); doubt != nil {
			refuse(w, doubt)
			return
		}
		s.unlessStale(handler).ServeHTTP(w, r.WithContext(repo.Commanded(r.Context())))
	}))
}

// HandleRescue is HandleCommand for what must work without a majority. The node's own accounts are then let through,
// and the handler must judge by DoubtOf and IsImported.
func (s *Server) HandleRescue(pattern string, handler http.Handler) {
	s.handleDoubting(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, password, _ := r.BasicAuth()
		if doubt := DoubtOf(r.Context()); doubt != nil && !s.opts.Users.IsOwnAdmin(name, password) {
			refuse(w, doubt)
			return
		}
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), importedKey{}, s.opts.Users.Imported(name))))
	}))
}

// handleDoubting adds a route for admins whose handler judges by DoubtOf.
func (s *Server) handleDoubting(pattern string, handler http.Handler) {
	s.mux.Handle(pattern, s.require(access.Admin, s.recheck(handler)))
}

// unlessStale refuses an admin of the cluster where that user's queries would be refused.
func (s *Server) unlessStale(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if RightsOf(r.Context()).Account != 0 && s.opts.CheckUsers != nil {
			if err := s.opts.CheckUsers(); err != nil {
				refuse(w, refusal(http.StatusServiceUnavailable,
					"%v. Ask another node, or use an account of this one's own users file that was never imported", err))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

type (
	doubtKey    struct{}
	importedKey struct{}
)

// IsImported reports whether the account of a request to a HandleRescue route is one that the cluster can end.
func IsImported(ctx context.Context) bool {
	imported, _ := ctx.Value(importedKey{}).(bool)
	return imported
}

// DoubtOf returns why the node cannot be sure that the admin who made a request still is one, or nil.
func DoubtOf(ctx context.Context) error {
	doubt, _ := ctx.Value(doubtKey{}).(error)
	return doubt
}

// recheck checks an admin again once the node has caught up.
func (s *Server) recheck(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, password, _ := r.BasicAuth()
		if password != "" && s.opts.CatchUp != nil { // no user of the cluster lacks a password
			if err := s.opts.CatchUp(r.Context()); err != nil {
				doubt := refusal(http.StatusServiceUnavailable, "this node cannot tell whether %s is still an admin "+
					"(%v). Ask another primary; if the majority is lost, promote one that has data: stop it and use "+
					"--config, or use an account of its own users file that was never imported", name, err)
				r = r.WithContext(context.WithValue(r.Context(), doubtKey{}, doubt))
			}
		}
		if RightsOf(r.Context()).Role < access.Admin {
			refuse(w, refusal(http.StatusUnauthorized, "access denied: the user is no longer an admin"))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// WhileAdmin cancels a request once its user is no longer an admin. It is for work whose entries name no author.
func (s *Server) WhileAdmin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		go func() {
			defer cancel()
			for changed := s.opts.Node.Changed(); RightsOf(ctx).Role == access.Admin; changed = s.opts.Node.Changed() {
				select {
				case <-changed:
				case <-ctx.Done():
					return
				}
			}
		}()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
