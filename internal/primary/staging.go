package primary

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/codec"
	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/protocol"
	"github.com/relaychain/relaychain/internal/repo"
	"github.com/relaychain/relaychain/internal/store"
)

// The origin of a big commit sends each other voter id(8) and the roots. That voter pulls them from it, answers when
// they are durable, and keeps and announces them until the connection ends.
var stageService = peer.Service{Name: "relaychain.stage.1", Servers: peer.Voters, Callers: peer.Voters}

const (
	kindStage peer.Kind = iota + 1
	kindStaged
)

const (
	// A commit under announceBytes costs followers less to fetch with its entry than the writer would lose by waiting.
	announceBytes = 4 << 20
	// maxAnnouncedRoots and maxAnnounced keep routes small.
	maxAnnouncedRoots = 1024
	maxAnnounced      = 16

	// Voters get votersPatience and a second for each patienceBytes; followers a second, and another for each followerBytes.
	votersPatience = 30 * time.Second
	followerBytes  = 16 << 20
	maxStagingTime = 24 * time.Hour
	stagingPoll    = 20 * time.Millisecond
	// stagingGrace keeps a voter's copy after the origin has let go, since the entry may still be on its way.
	stagingGrace = 2 * time.Second
)

// sendAhead gets a big commit onto a majority of the voters, and as far as it can onto the followers, while small
// writes go on. The chunks stay leased and announced until withdraw is called.
func (g *Group) sendAhead(ctx context.Context, stage *store.Stage, roots []chunk.Addr) (withdraw func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	lease, err := stage.Admit(ctx, roots)
	if err != nil {
		return cancel, err
	}
	staging, size := protocol.Staging{Roots: roots}, stage.Size()
	if size >= announceBytes && len(roots) <= maxAnnouncedRoots {
		staging.ID = rand.Uint64() | 1
	}
	retract := g.announce(staging)
	withdraw = func() {
		cancel()
		retract()
		lease.Release()
	}
	if err := g.stageOnVoters(ctx, staging, size); err != nil {
		return withdraw, fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	if staging.ID != 0 {
		g.awaitFollowers(ctx, staging.ID, time.Second*time.Duration(1+size/followerBytes))
	}
	return withdraw, nil
}

// announce lists a staging in the route, unless its ID is zero.
func (g *Group) announce(staging protocol.Staging) (retract func()) {
	g.tell(func() {
		if staging.ID != 0 && len(g.stagings) < maxAnnounced {
			g.stagings = append(slices.Clip(g.stagings), staging)
			g.refresh()
		}
	})
	return func() {
		g.tell(func() {
			g.stagings = slices.DeleteFunc(slices.Clone(g.stagings), func(s protocol.Staging) bool { return s.ID == staging.ID })
			g.refresh()
		})
	}
}

// stageOnVoters returns when a majority of the voters have the chunks, and the leader has them or has failed to.
// This only keeps the Raft log moving: each voter checks again before it acknowledges the entry.
func (g *Group) stageOnVoters(ctx context.Context, staging protocol.Staging, size int64) error {
	type answer struct {
		name string
		err  error
	}
	others := g.otherMembers()
	answers := make(chan answer, len(others))
	for _, name := range others {
		go func() { answers <- answer{name, g.stageOn(ctx, name, staging)} }()
	}
	answered := map[string]error{g.name: g.store.SyncAdmitted(ctx)}
	deadline := time.After(votersPatience + time.Duration(size/patienceBytes)*time.Second)
	for {
		s := g.consensusStatus()
		voters := s.Voters()
		var have int
		var failures []error
		for _, name := range voters {
			if err, ok := answered[name]; err != nil {
				failures = append(failures, err)
			} else if ok {
				have++
			}
		}
		if _, ok := answered[s.Leader]; have > len(voters)/2 && (ok || !slices.Contains(others, s.Leader)) {
			return nil
		}
		if len(voters)-len(failures) <= len(voters)/2 {
			return errors.Join(append([]error{errors.New("no majority of the voters could copy the commit")}, failures...)...)
		}
		select {
		case a := <-answers:
			answered[a.name] = a.err
		case <-time.After(retryInterval): // the leader may have changed
		case <-deadline:
			return errors.New("no majority of the voters copied the commit in time")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// stageOn leaves its connection open until ctx ends.
func (g *Group) stageOn(ctx context.Context, name string, staging protocol.Staging) error {
	conn, err := g.dial(ctx, name, stageService)
	if err != nil {
		return err
	}
	conn.Patience = maxStagingTime
	request := binary.LittleEndian.AppendUint64(nil, staging.ID)
	for _, root := range staging.Roots {
		request = append(request, root[:]...)
	}
	if err := conn.Send(kindStage, request); err != nil {
		return err
	}
	_, _, err = conn.Receive()
	return err
}

func (g *Group) serveStage(ctx context.Context, conn *peer.Conn) error {
	conn.Limit, conn.Patience = peer.MaxFrame, maxStagingTime
	_, request, err := conn.Receive()
	if err != nil {
		return err
	}
	r := codec.NewReader(request)
	staging := protocol.Staging{ID: r.Uint64(), Roots: make([]chunk.Addr, len(request)/chunk.AddrSize)}
	for i := range staging.Roots {
		r.Fill(staging.Roots[i][:])
	}
	if err := r.Close(); err != nil {
		return err
	}
	var lease *store.Lease
	if staging.ID != 0 {
		lease, err = g.prefetch(ctx, conn.Peer.Name, staging.Roots)
	} else {
		lease, err = g.pull(ctx, conn.Peer.Name, staging.Roots, nil)
	}
	if err != nil {
		return err
	}
	defer lease.Release()
	retract := g.announce(staging)
	if conn.Send(kindStaged) == nil {
		_, _, _ = conn.Receive() // only the end of the connection comes
	}
	retract()
	sleep(ctx, stagingGrace)
	return nil
}

// awaitFollowers waits until all live followers have a staging. Once most do, the rest get as long again.
func (g *Group) awaitFollowers(ctx context.Context, id uint64, patience time.Duration) {
	began := time.Now()
	for most := false; time.Since(began) < patience; {
		count, err := stagedCall.ask(ctx, g, id)
		if err != nil || count.Have == count.Live {
			return
		}
		if !most && count.Have > count.Live/2 {
			most, patience = true, min(patience, 2*time.Since(began))
		}
		sleep(ctx, max(stagingPoll, time.Since(began)/20))
	}
}
