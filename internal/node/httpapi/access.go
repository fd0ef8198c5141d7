package httpapi

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// Access is the answer of GET /v1/access: the cluster's users and protected refs at a position.
type Access struct {
	Position  reflog.Position          `json:"position"`
	Users     map[string]access.Grants `json:"users"`
	Limits    map[string]access.Limits `json:"limits"`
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
	// MatchesNothing says that a new grant or protection selects no ref yet, which is often a mistake in its pattern.
	MatchesNothing bool `json:"matches_nothing,omitempty"`
	// Outranked is the wider grant by which the user still has what a grant or a revoke was about.
	Outranked *access.Edit `json:"outranked,omitempty"`
}

// OwnAccounts is the finding of a node whose users file has an account that the leader's file lacks.
const OwnAccounts status.ProblemKind = "own_accounts"

// compareAccounts adds OwnAccounts findings. They are notes and not faults, since such an account may be intended.
func (s *Status) compareAccounts(cluster status.Cluster) {
	leader := slices.IndexFunc(cluster.Nodes, func(m status.Member) bool { return m.Name == cluster.Leader })
	if leader < 0 {
		return
	}
	for _, member := range cluster.Nodes {
		var extra []string
		for _, name := range slices.Sorted(maps.Keys(member.Accounts)) {
			if digest, found := cluster.Nodes[leader].Accounts[name]; !found || digest != member.Accounts[name] {
				extra = append(extra, name)
			}
		}
		if len(extra) > 0 {
			s.find(member.Name, false, status.Problem{Kind: OwnAccounts, Detail: fmt.Sprintf(
				"%s has accounts in its own users file that %s lacks, or has with another role or password: %s",
				member.Name, cluster.Leader, strings.Join(extra, ", "))})
		}
	}
}

// Access returns the cluster's users and protected refs.
func (c *Client) Access(ctx context.Context) (Access, error) {
	return Get[Access](ctx, c, "/v1/access")
}

// EditAccess changes the cluster's users or protected refs. The node must be a primary.
func (c *Client) EditAccess(ctx context.Context, edit access.Edit) (Edited, error) {
	return Operate[Edited](ctx, c, "/v1/access", edit, nil)
}
