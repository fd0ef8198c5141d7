package httpapi

import "net/http"

// targetGroup is an element of the answer of /v1/targets, in the form of Prometheus's HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// targets lists the members whose address the leader knows. It fails while the list would be incomplete, and Prometheus
// then goes on with the last one.
func (s *Server) targets(r *http.Request) ([]targetGroup, error) {
	seen := s.diagnose(r.Context())
	for _, f := range seen.Findings {
		if f.Kind == CutOff || f.Kind == Unheard {
			return nil, refusal(http.StatusServiceUnavailable, "%s", f.Detail)
		}
	}
	groups := []targetGroup{}
	for _, member := range seen.Cluster.Nodes {
		if member.HTTP != "" {
			labels := map[string]string{"node": member.Name, "__meta_relaychain_role": string(member.Role)}
			groups = append(groups, targetGroup{Targets: []string{member.HTTP}, Labels: labels})
		}
	}
	return groups, nil
}
