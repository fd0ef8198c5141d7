package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// The origin of a shipment sends each other voter its notice. That voter takes the shipment, answers when the commit is
// durable, and keeps and announces it until the connection ends.
var announceService = peer.Service{
	Name: "stage", Servers: peer.Voters, Callers: peer.Voters, Refusals: []error{errNoShipment},
}

// errNoShipment is the answer of a voter that has reached its limit of shipments. It can still load the commit by hash.
var errNoShipment = errors.New("has too many commits under way")

const (
	kindAnnounce peer.Kind = iota + 1
	kindPrefetched
)

const (
	// A writer waits for the followers only from awaitedBytes on. A smaller commit is there moments after its entry.
	awaitedBytes = 32 << 20

	// Voters get votersPatience and a second for each patienceBytes; followers a second, and another for each
	// followerBytes.
	votersPatience  = 30 * time.Second
	followerBytes   = 16 << 20
	maxPrefetchTime = 24 * time.Hour
	prefetchPoll    = 10 * time.Millisecond
	// prefetchGrace keeps a voter's copy after the origin has let go, since the entry may still be on its way.
	prefetchGrace = 2 * time.Second
	// stragglerPatience is how long a voter that no write waits for has to take a shipment.
	stragglerPatience = 10 * time.Second
)

// askedVoters are the other members while they take chunks from this one.
type askedVoters struct {
	group   *Group
	names   []string
	answers chan voterAnswer
	// asking counts those that have yet to answer.
	asking sync.WaitGroup
	// dismiss ends their connections.
	dismiss context.CancelFunc
}

type voterAnswer struct {
	name string
	err  error
}

func (g *Group) askVoters(ask func(ctx context.Context, name string) error) *askedVoters {
	ctx, dismiss := context.WithCancel(g.life)
	names := g.standing().others()
	asked := &askedVoters{group: g, names: names, answers: make(chan voterAnswer, len(names)), dismiss: dismiss}
	for _, name := range names {
		asked.asking.Go(func() { asked.answers <- voterAnswer{name, ask(ctx, name)} })
	}
	return asked
}

// dismissWhenDone lets the voters beyond the majority finish. A distant one takes many shipments at once, but would pull
// their commits one after another as it applies them, and so fall behind without end.
func (a *askedVoters) dismissWhenDone() {
	deadline := time.AfterFunc(stragglerPatience, a.dismiss)
	go func() {
		a.asking.Wait()
		deadline.Stop()
		a.dismiss()
	}()
}

// awaitMajority returns when a majority of the voters have the chunks, and the leader has them or has failed to.
// This only keeps the Raft log moving: each voter checks again before it acknowledges the entry.
func (a *askedVoters) awaitMajority(ctx context.Context, patience time.Duration) error {
	g := a.group
	answered := map[string]error{g.name: g.store.SyncAdmitted(ctx)}
	deadline := time.After(patience)
	for {
		s := g.standing()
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
		if _, ok := answered[s.Leader]; have > len(voters)/2 && (ok || !slices.Contains(a.names, s.Leader)) {
			return nil
		}
		if len(voters)-len(failures) <= len(voters)/2 {
			return errors.Join(errors.New("no majority of the voters could copy the commit"), errors.Join(failures...))
		}
		select {
		case answer := <-a.answers:
			answered[answer.name] = answer.err
		case <-time.After(retryInterval): // the leader may have changed
		case <-deadline:
			return errors.New("no majority of the voters copied the commit in time")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// announceTo leaves its connection open until ctx ends.
func (g *Group) announceTo(ctx context.Context, name string, notice bundle.Notice) error {
	conn, err := g.links.dial(ctx, name, announceService)
	if err != nil {
		return err
	}
	conn.Patience = maxPrefetchTime
	if err := peer.SendValue(conn, kindAnnounce, notice); err != nil {
		return err
	}
	_, _, err = conn.Receive()
	return err
}

func (g *Group) serveAnnouncement(ctx context.Context, conn *peer.Conn) error {
	conn.Patience = maxPrefetchTime
	notice, err := peer.ReceiveValue[bundle.Notice](conn, kindAnnounce)
	if err != nil {
		return err
	}
	shipment := g.transfer.Receive(notice, g.links.address(conn.Peer.Name))
	if shipment == nil {
		return fmt.Errorf("%s %w", g.name, errNoShipment)
	}
	defer shipment.Release()
	retract := g.announce(notice)
	defer retract()
	select {
	case <-shipment.Unloaded():
	case <-ctx.Done():
		return ctx.Err()
	}
	roots, err := shipment.Roots()
	if err != nil {
		return err
	}
	lease, err := g.pull(ctx, conn.Peer.Name, roots, nil)
	if err != nil {
		return err
	}
	defer lease.Release()
	if conn.Send(kindPrefetched) == nil {
		_, _, _ = conn.Receive() // only the end of the connection comes
	}
	retract()
	parallel.Sleep(ctx, prefetchGrace)
	return nil
}

// awaitFollowers waits until all live followers have a long shipment, so that it is warm when it shows. Once half do,
// the rest get half as long again. Those that are still behind then read through.
func (g *Group) awaitFollowers(ctx context.Context, id uint64, size int64) {
	if size < awaitedBytes {
		return
	}
	began, patience := time.Now(), time.Second*time.Duration(1+size/followerBytes)
	for most := false; time.Since(began) < patience; {
		count, err := prefetchedCall.ask(ctx, g, id)
		if err != nil || count.Have == count.Live {
			return
		}
		if !most && 2*count.Have >= count.Live {
			most, patience = true, min(patience, max(time.Since(began)*3/2, 10*prefetchPoll))
		}
		parallel.Sleep(ctx, max(prefetchPoll, time.Since(began)/50))
	}
}
