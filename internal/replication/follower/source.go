// Package follower runs the replication protocol over real links. A Follower takes the log from its upstreams, and
// Serve passes a node's log on to the followers below it.
package follower

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// Source is a distributor's way to the leader: the primary group on a voter, the Follower on a relay.
type Source interface {
	// Route returns the present route, and a channel that is closed when it changes.
	Route() (protocol.Route, <-chan struct{})
	// Answer proves a head that the leader had at some moment after the call began. Concurrent calls share the work.
	Answer(ctx context.Context, ask protocol.Ask) (protocol.Proof, error)
	// Report passes reports on. It does not block, and may lose them.
	Report(reports []protocol.Report)
	// Join asks the leader for a start number. If the leader refuses, the error wraps one of protocol.JoinRefusals.
	Join(ctx context.Context, join protocol.Join) (uint64, error)
	// Cluster returns the leader's picture of the cluster.
	Cluster(ctx context.Context) (status.Cluster, error)
	// AwaitLanding has a primary wait a while for the writes that the leader has taken.
	AwaitLanding(ctx context.Context) (repo.Landing, error)
	repo.LockPoster
	repo.RollCaller
	// AnswerRoll hands the leader a node's answer to a call in the route. It is counted unless the call has ended.
	AnswerRoll(ctx context.Context, answer repo.RollAnswer) (counted bool, _ error)
}

// A Follower is the Source of the nodes below it.
var _ Source = (*Follower)(nil)

// Route returns what this node passes down, and a channel that is closed when that changes.
func (f *Follower) Route() (protocol.Route, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.route, f.routeChanged.Next()
}

// Answer passes on the answer to an ask that this node made after the call began.
func (f *Follower) Answer(ctx context.Context, ask protocol.Ask) (protocol.Proof, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	relayed := f.core.RelayAsk(f.opts.Clock(), ask)
	if err := f.awaitProof(ctx, func() bool { return relayed.Ended }); err != nil {
		return protocol.Proof{}, err
	} else if relayed.Proof == nil {
		return protocol.Proof{}, errors.New("too many asks wait for a proof")
	}
	return *relayed.Proof, nil
}

// awaitProof waits until a proof has made hasCome true. The caller holds the lock, which is released meanwhile.
func (f *Follower) awaitProof(ctx context.Context, hasCome func() bool) (err error) {
	for err == nil && !hasCome() {
		proved := f.proved.Next()
		f.mu.Unlock()
		err = parallel.Await(ctx, proved)
		f.mu.Lock()
	}
	return err
}

// Report passes reports up.
func (f *Follower) Report(reports []protocol.Report) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.core.Relay(reports)
}

// Cluster asks the leader for its picture of the cluster.
func (f *Follower) Cluster(ctx context.Context) (status.Cluster, error) {
	return clusterQuestion.put(ctx, f, newNonce())
}

// AwaitLanding passes the question up.
func (f *Follower) AwaitLanding(ctx context.Context) (repo.Landing, error) {
	return landingQuestion.put(ctx, f, newNonce())
}

// PostLock passes the note up.
func (f *Follower) PostLock(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	return lockQuestion.put(ctx, f, note)
}

// CallRoll passes the order up.
func (f *Follower) CallRoll(ctx context.Context, order repo.RollOrder) (repo.Roll, error) {
	return rollQuestion.put(ctx, f, order)
}

// AnswerRoll passes the answer up.
func (f *Follower) AnswerRoll(ctx context.Context, answer repo.RollAnswer) (counted bool, _ error) {
	return presentQuestion.put(ctx, f, answer)
}

type hopsKey struct{}

func withHops(ctx context.Context, hops int) context.Context {
	return context.WithValue(ctx, hopsKey{}, hops)
}

// afterFailure is how long askUp waits for its other calls once one has failed.
const afterFailure = 30 * time.Second

// askUp puts a question that changes nothing, and puts it again to each new parent, since the old one may have fallen
// silent. The earlier calls go on, so that a node whose parent keeps changing still gets an answer.
func askUp[Request, Reply any](
	ctx context.Context, f *Follower, method peer.Method[upward[Request], Reply], request Request,
) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		reply Reply
		err   error
	}
	outcomes, returned := make(chan outcome), make(chan struct{})
	defer close(returned)
	var failed outcome
	var giveUp <-chan time.Time
	for asked, waiting := map[string]bool{}, 0; ; {
		f.mu.Lock()
		address, ok := f.core.WayUp()
		changed := f.routeChanged.Next()
		f.mu.Unlock()
		if ok && !asked[address] || len(asked) == 0 {
			asked[address] = true
			waiting++
			go func() {
				reply, err := callUp(ctx, f, method, request)
				select {
				case outcomes <- outcome{reply, err}:
				case <-returned:
				}
			}()
		}
		select {
		case <-changed:
		case got := <-outcomes:
			if waiting--; got.err == nil || waiting == 0 {
				return got.reply, got.err
			}
			failed, giveUp = got, time.After(afterFailure)
		case <-giveUp:
			return failed.reply, failed.err
		}
	}
}

// callUp hands a call to the upstream through which the leader is reached.
func callUp[Request, Reply any](
	ctx context.Context, f *Follower, method peer.Method[upward[Request], Reply], request Request,
) (reply Reply, err error) {
	hops, _ := ctx.Value(hopsKey{}).(int)
	if hops >= maxHops {
		return reply, fmt.Errorf("the leader is more than %d hops away", maxHops)
	}
	f.mu.Lock()
	address, ok := f.core.WayUp()
	f.mu.Unlock()
	if !ok {
		return reply, errors.New(f.opts.Self.Name + " has no way to the leader")
	}
	reply, err = method.Call(ctx, f.opts.Credentials, address, upward[Request]{Request: request, Hops: hops + 1})
	if err != nil && ctx.Err() == nil { // the link may have become late since it was dialled
		f.mu.Lock()
		defer f.mu.Unlock()
		if l := f.links[address]; l != nil && f.running != nil {
			l.measureIfLate(f.running, err)
		}
	}
	return reply, err
}
