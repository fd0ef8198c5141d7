package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/store"
)

type collector struct {
	// These are for the metrics.
	passes, failures, bytesFreed atomic.Uint64
	// tight is kept for the status, which must not wait for the disk.
	tight atomic.Bool
}

// checkTightness lets boxes cost neither a write nor a day of the log.
func (i *instance) checkTightness() {
	boxes := i.sql.BoxFile()
	if boxes.Bytes() > 0 && disk.CheckScratch(disk.System, i.Config().Data, 0) != nil {
		boxes.Empty()
	}
	if tight := i.store.IsTight(i.Status().CacheBytes + boxes.Bytes()); !i.collector.tight.Swap(tight) && tight {
		i.logger.Warn("the disk is filling; with min_history = auto, the cluster now shortens its log, a day at a time, down to one")
	}
}

var errNotCollecting = errors.New("a node collects only while it takes part in the cluster")

// restOnFullDisk is the least time between two passes that a full disk brings forward.
const restOnFullDisk = 2 * time.Second

// collectRegularly varies each wait, so that nodes that started together do not all collect together.
func (i *instance) collectRegularly(ctx context.Context) {
	for last := time.Now(); ; {
		var due <-chan time.Time
		if interval := i.Config().GCInterval.Duration; interval > 0 {
			due = time.After(time.Duration((0.8+0.4*rand.Float64())*float64(interval)) - time.Since(last))
		}
		select {
		case <-ctx.Done():
			return
		case <-i.reloaded:
			continue
		case <-due:
		case <-i.store.RoomWanted():
			if due == nil || time.Since(last) < restOnFullDisk {
				continue
			}
		}
		_, err := i.runPass(ctx, store.CollectOptions{Full: i.store.FullPassDue()})
		if err != nil && ctx.Err() == nil && !errors.Is(err, errNotCollecting) {
			i.logger.Warn("collection failed, and will be tried again", "error", err)
		}
		last = time.Now()
	}
}

// collect serves `relaychain gc`. A full pass runs at full speed, since the operator is waiting for the space.
func (i *instance) collect(ctx context.Context, request httpapi.CollectRequest) (store.Collected, error) {
	options := store.CollectOptions{Full: request.Full, DryRun: request.DryRun, Hurry: request.Full}
	if request.Full && !request.DryRun {
		return i.erase(ctx, options)
	}
	return i.runPass(ctx, options)
}

// erase is a full pass that takes deleted data out of all the node's files. What only saves time goes whole.
func (i *instance) erase(ctx context.Context, options store.CollectOptions) (collected store.Collected, err error) {
	i.sql.BoxFile().Empty()
	if exchange := i.exchange.Load(); exchange != nil {
		exchange.MakeRoom()
	}
	options.Erase = true
	pass := func() (err error) {
		collected, err = i.runPass(ctx, options)
		return err
	}
	if i.group != nil {
		i.mirrors.RemoveAbandonedDownloads(0)
		err = i.group.EraseRaftLog(ctx, pass)
	} else if err = pass(); err == nil {
		i.cache.Clear()
	}
	return collected, err
}

func (i *instance) runPass(ctx context.Context, options store.CollectOptions) (store.Collected, error) {
	// A node that has stopped at a fork may hold the only copy of its side of it.
	if state := i.Status().State; state == status.Joining || state == status.Stopped {
		return store.Collected{}, fmt.Errorf("%w, and this one is %s", errNotCollecting, state)
	}
	floor, err := i.ownFloor()
	if err != nil {
		return store.Collected{}, err
	}
	options.Floor = floor
	if !options.DryRun { // a full node must go on to prune, and the next pass tries again
		_ = i.store.NoteFloor(min(i.Floor(), i.Status().Floor, i.store.Head().Position))
	}
	if f, follows := i.replicator.(*follower.Follower); follows && !options.DryRun {
		f.DropSpareCache()
	}
	collected, err := i.store.Collect(ctx, options)
	switch {
	case err != nil:
		i.collector.failures.Add(1)
	case !options.DryRun:
		i.collector.passes.Add(1)
		i.collector.bytesFreed.Add(uint64(max(0, collected.BytesFreed)))
		i.logger.Debug("collected",
			"floor", collected.Floor, "full", collected.Full, "bytes", collected.BytesFreed, "took", collected.Duration)
	}
	return collected, err
}
