package httpapi

import (
	"context"
	"net/http"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/primary"
)

// BootstrapRequest asks an empty primary to become a founder of the cluster's first group.
type BootstrapRequest struct {
	// Name is that of the primary which is meant.
	Name string `json:"name"`
	// Voters are all the first voters, in the order of their names.
	Voters []primary.Voter `json:"voters"`
	// Act is false if the request only asks.
	Act bool `json:"act"`
}

// Beginning is how far a primary had come when it got a BootstrapRequest. It is zero for an empty one.
type Beginning struct {
	// Founded says that it is a founder of that group, which has yet to elect a leader.
	Founded bool `json:"founded"`
	// Past, unless it is empty, says what shows that the cluster has run. The primary has then done nothing.
	Past string `json:"past,omitempty"`
}

// HandleBootstrap asks no leader about the admin. The handler acts only on a node without data, which has no users but its own.
func (s *Server) HandleBootstrap(handler http.Handler) {
	s.mux.Handle("POST /v1/bootstrap", s.require(access.Admin, handler))
}

// Bootstrap returns before the primary has carried the request out.
func (c *Client) Bootstrap(ctx context.Context, request BootstrapRequest) (Beginning, error) {
	return Operate[Beginning](ctx, c, "/v1/bootstrap", request, nil)
}
