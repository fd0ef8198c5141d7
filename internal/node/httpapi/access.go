package httpapi

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Access is the answer of GET /v1/access: the cluster's users and protected refs at a position.
type Access struct {
	Position  reflog.Position          `json:"position"`
	Users     map[string]access.Grants `json:"users"`
	Protected []access.Pattern         `json:"protected"`
	// Own names the accounts in the file of the node that answered.
	Own []string `json:"own"`
}

// Edited is the result of POST /v1/access.
type Edited struct {
	// Position is one from which on the edit holds.
	Position reflog.Position `json:"position"`
	// AlsoOwn says that the node's own file has an account of the edited user's name, which the edit does not touch.
	AlsoOwn bool `json:"also_own,omitempty"`
}

// Access returns the cluster's users and protected refs.
func (c *Client) Access(ctx context.Context) (Access, error) {
	return Get[Access](ctx, c, "/v1/access")
}

// EditAccess changes the cluster's users or protected refs. The node must be a primary.
func (c *Client) EditAccess(ctx context.Context, edit access.Edit) (Edited, error) {
	return Operate[Edited](ctx, c, "/v1/access", edit, nil)
}
