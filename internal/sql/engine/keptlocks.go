package engine

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine/namedlock"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// onOtherNode is set in the ID of a holder's connection, so that nobody takes it for one of the asker's own node.
const onOtherNode = 1 << 31

var errOtherTenure = errors.New("another node may have had that place meanwhile")

// keptLocks is a lockKeeper on the node that may be the coordinator.
type keptLocks struct {
	engine *Engine
	// all is the tenure in which the session holds its locks, or last looked for one.
	all *namedlock.Tenure
	own *namedlock.Holder
}

func (e *Engine) newKeptLocks(holder namedlock.Holder) *keptLocks {
	return &keptLocks{engine: e, all: e.locks.Of(0), own: &holder}
}

// confirmTenure is enterTenure once the node has caught up: one that is behind may have lost its place without knowing.
func (l *keptLocks) confirmTenure(ctx context.Context) error {
	view, err := l.engine.config.Node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return err
	}
	view.Release()
	return l.enterTenure()
}

// enterTenure moves the session to the tenure that is in force, unless it holds locks in another.
func (l *keptLocks) enterTenure() error {
	node := l.engine.config.Node
	err, current := node.Coordinates(), l.all
	if err == nil {
		current = l.engine.locks.Of(node.Sequencer().Tenure())
	}
	if l.own.HoldsAny() && (err != nil || current != l.all) {
		return voidLocks(cmp.Or(err, errOtherTenure))
	} else if err != nil {
		return notCoordinator(err)
	}
	l.all = current
	return nil
}

// speakForCluster fails unless this node is the coordinator.
func (l *keptLocks) speakForCluster(ctx context.Context) error {
	if err := l.engine.config.Node.Coordinates(); err != nil {
		return notCoordinator(err)
	}
	return l.confirmTenure(ctx)
}

// take gives no position, since any view of a voter has all that is confirmed.
func (l *keptLocks) take(ctx context.Context, name string, wait time.Duration, beforeWait func()) (bool, reflog.Position, error) {
	if err := l.speakForCluster(ctx); err != nil {
		return false, 0, err
	}
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	defer func() { l.all.StopWaiting(l.own) }()
	for {
		freed, err := l.all.Take(l.own, name, wait > 0)
		if err != nil {
			return false, 0, err
		}
		if freed == nil {
			// What follows must see the work of the last holder, whose last write may still be on its way.
			// One at an earlier process or in an earlier tenure has been fenced off since confirmTenure's read.
			if err = l.engine.repo.Settle(ctx, vcs.AllDoubts); err != nil {
				l.all.Release(name)
			}
			return err == nil, 0, err
		}
		if wait > 0 {
			beforeWait()
		}
		select {
		case <-freed:
			l.all.StopWaiting(l.own)
			if err := l.confirmTenure(ctx); err != nil { // it may have ended meanwhile
				return false, 0, err
			}
		case <-timeout.C:
			return false, 0, nil
		case <-ctx.Done():
			return false, 0, ctx.Err()
		}
	}
}

func (l *keptLocks) holder(ctx context.Context, name string, certain bool) (lockHolder, error) {
	if !certain {
		_ = l.enterTenure() // else the session's own tenure answers
	} else if err := l.speakForCluster(ctx); err != nil {
		return lockHolder{}, err
	}
	switch holder := l.all.Holder(name); {
	case holder == nil:
		return lockHolder{}, nil
	case holder.Node != l.own.Node:
		return lockHolder{true, holder.Connection | onOtherNode}, nil
	default:
		return lockHolder{true, holder.Connection}, nil
	}
}

func (l *keptLocks) takes(name string) int64 { return l.all.Takes(l.own, name) }

func (l *keptLocks) release(name string, count int64) (valid bool) {
	valid = l.checkValid() == nil
	for range min(count, l.takes(name)) {
		l.all.Release(name)
	}
	return valid
}

func (l *keptLocks) held() []string { return l.all.HeldBy(l.own) }

func (l *keptLocks) checkValid() error {
	if !l.own.HoldsAny() {
		return nil
	}
	return l.enterTenure()
}

func (l *keptLocks) tenure() uint64 {
	if l.own.HoldsAny() {
		return l.all.Number
	}
	return 0
}

func (l *keptLocks) releaseAll() { l.all.ReleaseAll(l.own) }
