package httpapi

import (
	"net/http"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// onlyAsking is a parameter of /readyz, by which a client says that it is no load balancer.
const onlyAsking = "only_asking"

// longestCheckInterval is beyond that of any usual balancer.
const longestCheckInterval = time.Minute

type readiness struct {
	State status.State `json:"state"`
}

func (s *Server) ready(r *http.Request) (readiness, error) {
	state := s.opts.Node.Status().State
	if s.withdrawn.Load() {
		return readiness{}, refusal(http.StatusServiceUnavailable, "this node is about to stop")
	}
	if state != status.Ready && state != status.Unproven {
		return readiness{}, refusal(http.StatusServiceUnavailable, "this node answers no reads: it is %s", state)
	}
	if s.opts.StandsAside != nil && s.opts.StandsAside() {
		return readiness{}, refusal(http.StatusServiceUnavailable, "this primary's disk hangs, and the others can take its work")
	}
	if !r.URL.Query().Has(onlyAsking) {
		s.passedCheck.Store(new(time.Now()))
	}
	return readiness{state}, nil
}

// Withdraw makes /readyz fail from now on, and leaves all else as it is. It reports whether a load balancer may still
// take the node to be ready.
func (s *Server) Withdraw() (watched bool) {
	s.withdrawn.Store(true)
	passed := s.passedCheck.Load()
	return passed != nil && time.Since(*passed) < longestCheckInterval
}
