package bulk

import "time"

// CountAsQuick makes the link send long segments, whatever the machine delivers.
func (s *Server) CountAsQuick() {
	s.pacer.mu.Lock()
	defer s.pacer.mu.Unlock()
	g := &s.pacer.governor
	g.best, g.rate, g.forgetAt = quickRate, quickRate, time.Now().Add(time.Hour)
}
