package primary

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A write may build on chunks that only its own voter has: the remains of an earlier try, or of a branch that the
// others have already collected. They would pull those while the Raft log waits. So the writer lists what it builds on,
// and each other voter answers when it has that.
var spreadService = peer.Service{Name: "spread", Servers: peer.Voters, Callers: peer.Voters}

const (
	kindRoots peer.Kind = iota + 1 // []chunk.Addr
	kindPulled
)

// Spread implements repo.Stage. A failure of other voters is no error, since each checks again before it acknowledges
// the entry.
func (st *stage) Spread(ctx context.Context, roots []chunk.Addr) error {
	g := st.group
	if len(roots) == 0 || len(g.standing().others()) == 0 {
		return nil
	}
	others := g.askVoters(func(ctx context.Context, name string) error { return g.spreadTo(ctx, name, roots) })
	defer others.dismiss()
	// Nobody knows how much there is to pull, so the wait lasts for as long as the group works.
	working, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for parallel.Sleep(working, currentFor) && g.standing().current {
			continue
		}
	}()
	if err := others.awaitMajority(working, maxPrefetchTime); err != nil {
		g.opts.Logger.Debug("the other voters may lack what a write builds on", "error", err)
	}
	return ctx.Err()
}

// spreadTo returns once a voter has all that roots reach.
func (g *Group) spreadTo(ctx context.Context, name string, roots []chunk.Addr) error {
	for some := range slices.Chunk(roots, repo.MaxSpread) {
		if err := askToPull(ctx, g, name, spreadService, some); err != nil {
			return err
		}
	}
	return nil
}

func askToPull[Roots any](ctx context.Context, g *Group, name string, service peer.Service, roots Roots) error {
	conn, err := g.links.dial(ctx, name, service)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.Patience = maxPrefetchTime
	if err := peer.SendValue(conn, kindRoots, roots); err != nil {
		return err
	}
	_, _, err = conn.Receive()
	return err
}

func (g *Group) serveSpread(ctx context.Context, conn *peer.Conn) error {
	roots, err := peer.ReceiveValue[[]chunk.Addr](conn, kindRoots)
	if err != nil {
		return err
	}
	lease, err := g.pull(ctx, conn.Peer.Name, roots, nil)
	if err != nil {
		return err
	}
	defer lease.Release()
	if err := conn.Send(kindPulled); err != nil {
		return err
	}
	parallel.Sleep(ctx, prefetchGrace)
	return nil
}
