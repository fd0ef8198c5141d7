package httpapi

import (
	"context"
	"net/http"

	"github.com/relaychain/relaychain/internal/model/access"
)

// HandleCommand adds a route by which an admin changes the cluster. A primary that cannot learn the present users takes
// only its own accounts there, since it may have missed the removal of any other.
func (s *Server) HandleCommand(pattern string, handler http.Handler) {
	s.mux.Handle(pattern, s.require(access.Admin, s.recheck(true, handler)))
}

// recheck checks an admin again once the node has caught up.
func (s *Server) recheck(needsProof bool, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, password, _ := r.BasicAuth()
		if password != "" && s.opts.CatchUp != nil { // no user of the cluster lacks a password
			err := s.opts.CatchUp(r.Context())
			if err != nil && needsProof && !s.opts.Users.IsOwnAdmin(name, password) {
				refuse(w, refusal(http.StatusServiceUnavailable, "this node cannot tell whether %s is still an admin, "+
					"and until it can takes only the accounts of its own users file: %v", name, err))
				return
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
