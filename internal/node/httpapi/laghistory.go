package httpapi

import (
	"net/http"

	"github.com/relaychain/relaychain/internal/model/lag"
	"github.com/relaychain/relaychain/internal/model/status"
)

// LagHistory is the answer of /v1/lag.
type LagHistory struct {
	StepMilli int64 `json:"step_ms"`
	// Points has the worst of each step in which the lag was known, the oldest first. It is nil if the node cannot reach the leader.
	Points []status.ClusterLag `json:"points"`
}

func (s *Server) lagHistory(r *http.Request) (LagHistory, error) {
	history := LagHistory{StepMilli: lag.Step.Milliseconds()}
	if cluster := s.diagnose(r.Context()).Cluster; cluster != nil {
		history.Points = append([]status.ClusterLag{}, cluster.LagHistory...)
	}
	return history, nil
}
