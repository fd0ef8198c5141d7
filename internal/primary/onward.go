package primary

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A voter whose direct links reach no majority cannot get a big commit onto one. So the leader pulls the commit from it,
// and has each of the rest pull it in turn, before the Raft log has to wait for that.
var onwardService = peer.Service{Name: "onward", Servers: peer.Voters, Callers: peer.Voters}

// onward is the value of kindRoots in that service.
type onward struct {
	To    string
	Roots []chunk.Addr
}

// needsLeaderToReach reports whether a commit must go to a voter by way of the leader.
func (s standing) needsLeaderToReach(name string) bool {
	direct := slices.DeleteFunc(s.Voters(), s.isCutFrom)
	return s.isCutFrom(name) && len(direct) <= len(s.Voters())/2 && slices.Contains(s.inDirectReach(), s.Leader)
}

// spreadByWayOf is spreadTo for a voter that only another one reaches.
func (g *Group) spreadByWayOf(ctx context.Context, between, name string, roots []chunk.Addr) error {
	for some := range slices.Chunk(roots, repo.MaxSpread) {
		if err := askToPull(ctx, g, between, onwardService, onward{To: name, Roots: some}); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) serveOnward(ctx context.Context, conn *peer.Conn) error {
	asked, err := peer.ReceiveValue[onward](conn, kindRoots)
	if err != nil {
		return err
	}
	lease, err := g.pull(ctx, conn.Peer.Name, asked.Roots, nil)
	if err != nil {
		return err
	}
	defer lease.Release()
	if err := g.spreadTo(ctx, asked.To, asked.Roots); err != nil {
		return err
	}
	return conn.Send(kindPulled)
}
