package engine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// releasePatience is how long a release waits for the coordinator, before it gives up all the session's locks instead.
const releasePatience = 5 * time.Second

var errLocksLost = errors.New("this node has lost its connection to that one")

// lockErrand is a call of the coordinator's lockKeeper: take, release, or else holder.
type lockErrand struct {
	Connection uint32
	// Name need not be UTF-8.
	Name    []byte
	Take    bool
	Wait    time.Duration
	Release int64
	Certain bool
}

type lockReply struct {
	// Done says that the lock was taken, or that the released one was valid.
	Done   bool
	Holder lockHolder
	Tenure uint64
}

// distantLocks is a lockKeeper on a follower, which asks the coordinator.
type distantLocks struct {
	engine     *Engine
	visit      repo.Visit
	connection uint32
	// counts has the takes of each lock. While it has any, they are those of the tenure heldIn, until lost is closed.
	counts map[string]int64
	heldIn uint64
	lost   <-chan struct{}
}

// mayAsk lets a session that holds locks go on with them, after its node has ceased to take writes.
func (l *distantLocks) mayAsk() error {
	if len(l.counts) == 0 && !l.engine.acceptsWrites() {
		return notCoordinator(l.engine.config.Node.Coordinates())
	}
	return l.checkValid()
}

func (l *distantLocks) ask(ctx context.Context, e lockErrand) (said lockReply, reply repo.Reply, _ error) {
	if err := l.mayAsk(); err != nil {
		return said, reply, err
	}
	e.Connection = l.connection
	body, err := cbor.Marshal(e)
	if err == nil {
		reply, err = l.visit.Ask(ctx, repo.Errand{Subject: repo.Locks, Body: body, Locked: len(l.counts) > 0})
	}
	if err == nil {
		err = cbor.Unmarshal(reply.Body, &said)
	}
	return said, reply, err
}

func (l *distantLocks) take(ctx context.Context, name string, wait time.Duration, beforeWait func()) (bool, reflog.Position, error) {
	if wait > 0 && l.counts[name] == 0 {
		beforeWait()
	}
	said, reply, err := l.ask(ctx, lockErrand{Name: []byte(name), Take: true, Wait: wait})
	if err != nil || !said.Done {
		return false, 0, err
	}
	if l.counts == nil {
		l.counts = map[string]int64{}
	}
	l.counts[name]++
	l.heldIn, l.lost = said.Tenure, reply.Lost
	return true, reply.Position, nil
}

func (l *distantLocks) holder(ctx context.Context, name string, certain bool) (lockHolder, error) {
	if !certain && l.mayAsk() != nil {
		return lockHolder{}, nil
	}
	said, _, err := l.ask(ctx, lockErrand{Name: []byte(name), Certain: certain})
	return said.Holder, err
}

func (l *distantLocks) takes(name string) int64 { return l.counts[name] }

// release cannot fail: the coordinator frees all locks of a session that hangs up, and the rest are then void.
func (l *distantLocks) release(name string, count int64) (valid bool) {
	ctx, cancel := context.WithTimeout(context.Background(), releasePatience)
	defer cancel()
	said, _, err := l.ask(ctx, lockErrand{Name: []byte(name), Release: count})
	if err != nil {
		l.visit.End(repo.Locks)
	}
	if l.counts[name] -= count; l.counts[name] <= 0 {
		delete(l.counts, name)
	}
	return said.Done
}

func (l *distantLocks) held() []string { return slices.Collect(maps.Keys(l.counts)) }

func (l *distantLocks) checkValid() error {
	if len(l.counts) > 0 && parallel.IsClosed(l.lost) {
		return voidLocks(errLocksLost)
	}
	return nil
}

func (l *distantLocks) tenure() uint64 {
	if len(l.counts) == 0 {
		return 0
	}
	return l.heldIn
}

func (l *distantLocks) releaseAll() {
	clear(l.counts)
	l.visit.End(repo.Locks)
}
