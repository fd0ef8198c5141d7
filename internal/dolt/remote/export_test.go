package remote

import (
	"context"
	"net/http"
	"time"
)

// TidyAfter does the upkeep that would have been done after so much idle time.
func (s *Server) TidyAfter(idle time.Duration) error {
	if err := s.tidy(context.Background(), time.Now()); err != nil {
		return err
	}
	return s.tidy(context.Background(), time.Now().Add(idle))
}

// Allows reports whether a data request would be let in at a time.
func (s *Server) Allows(r *http.Request, at time.Time) bool {
	_, allowed := s.signer.holder(r, at)
	return allowed
}

// EndSessions lets go of all that served roots keep, and leaves the uploads as they are.
func (s *Server) EndSessions() { s.sessions.dropWhere(func(*session) bool { return true }) }
