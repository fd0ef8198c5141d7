package follower

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

var (
	// fillPauses come before a fill that failed is tried again.
	fillPauses = backoff.Range{Shortest: 50 * time.Millisecond, Longest: 2 * time.Second}
	// diskPauses are for when this node's disk was at fault. Every try then downloads what it throws away.
	diskPauses = backoff.Range{Shortest: time.Second, Longest: time.Minute}
)

// Keep changes the refs whose data the node holds. A fill that is under way restarts, and keeps what it has fetched.
func (f *Follower) Keep(ctx context.Context, keeps reflog.Selection) error {
	if keeps.Equal(f.store.Keeps()) {
		return nil
	}
	err := f.store.Keep(ctx, keeps)
	f.transfer.Rewatch()
	f.restartFill()
	return err
}

func (f *Follower) restartFill() {
	if interrupt := f.interruptFill.Load(); interrupt != nil {
		(*interrupt)()
	}
}

// fillGaps runs until ctx ends. Whenever the store has entries without their chunks, which is called a gap, it fetches
// those chunks.
func (f *Follower) fillGaps(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { f.watchFill(ctx) })
	var pause, diskPause backoff.Backoff
	for f.awaitGap(ctx) {
		began := time.Now()
		attempt, interrupt := context.WithCancel(ctx)
		f.abandonment.listing()
		f.interruptFill.Store(&interrupt)
		if diskPause.Last() > 0 {
			// What was read through may be taking the room that the same data needs in the store.
			f.opts.Cache.Clear()
		}
		route, rerouted := f.Route()
		err := f.fill(attempt)
		f.abandonment.resting()
		var wait time.Duration
		switch {
		case err == nil:
			pause, diskPause = backoff.Backoff{}, backoff.Backoff{}
			f.fillFailure.Store(nil)
		case transfer.IsOwnFault(err):
			f.makeRoom(ctx, err)
			wait, rerouted = diskPause.AfterWaste(time.Since(began), diskPauses), nil
			watching.Go(func() {
				if f.awaitRelease(attempt, route.Rules.Floor) {
					interrupt()
				}
			})
		default:
			wait = pause.Next(fillPauses)
		}
		if ctx.Err() == nil && pause.Last()+diskPause.Last() >= fillPauses.Longest {
			f.complaints.Do(func() { f.opts.Logger.Warn("cannot fill in the data yet; will try again", "error", err) })
		}
		select {
		case <-time.After(wait):
		case <-rerouted:
		case <-attempt.Done():
		}
		interrupt()
	}
}

// awaitRelease returns true once the floor, from where it was, has passed the latest delete or force. A relay then no
// longer needs what that ref had, so what did not fit may. It returns false once ctx has ended.
func (f *Follower) awaitRelease(ctx context.Context, floorWas reflog.Position) bool {
	for {
		route, changed := f.Route()
		if dropped := reflog.Position(f.lastDropped.Load()); floorWas < dropped && dropped <= route.Rules.Floor {
			return true
		}
		if parallel.Await(ctx, changed) != nil {
			return false
		}
	}
}

// watchFill raises a problem when the filling of a gap has made no progress for a while. The fill may be waiting inside
// another node, in which case it never fails with an error. It also restarts a fill whose restart was put off.
func (f *Follower) watchFill(ctx context.Context) {
	const patience = 5 * time.Second
	stalled := &status.Problem{Kind: status.Incomplete, Detail: f.opts.Self.Name + " lacks data of a commit that " +
		"it shows, and has got none of it lately. It keeps asking each upstream. If that lasts, check their disks " +
		"and links, or bring back a node that has the data"}
	for ctx.Err() == nil {
		hadGap, whole, copied := f.store.HasGap(), f.store.WholeAt(), f.transfer.Copied()
		parallel.Sleep(ctx, patience)
		f.abandonment.review(f.transfer.Received())
		if hadGap && f.store.WholeAt() == whole && f.transfer.Copied() == copied {
			f.fillFailure.CompareAndSwap(nil, stalled)
		} else {
			f.fillFailure.CompareAndSwap(stalled, nil)
		}
	}
}

// awaitGap returns true once the store has a gap, or false once ctx has ended. It does not wait for a leader, since any
// source can fill a gap.
func (f *Follower) awaitGap(ctx context.Context) bool {
	for !f.store.HasGap() && parallel.Await(ctx, f.store.GapOpened()) == nil {
	}
	return ctx.Err() == nil
}

// fill fetches all the chunks that the store lacks up to its present position.
func (f *Follower) fill(ctx context.Context) error {
	began := time.Now()
	gap, unpin, err := f.pinGap()
	if err != nil {
		return err
	}
	defer unpin()
	waited := f.abandonment.waiting(gap.Until, time.Since(began))
	err = f.transfer.Replay(ctx, gap.Until)
	if waited(); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil { // or it would count as a restart of the loading
		return err
	}
	ended := f.abandonment.loading(f.transfer.Received())
	lease, err := f.transfer.Fill(ctx, gap.Targets)
	ended(err == nil)
	if err != nil {
		f.salvage(ctx, gap.Targets, err)
		return err
	}
	defer lease.Release()
	if err := f.store.CloseGap(gap); err != nil {
		return err
	}
	f.DropSpareCache()
	return nil
}

// DropSpareCache empties the disk cache if the store has all the data. Chunks enter it even then, since a relay keeps
// what it passes on, and they must not outlive their branch.
func (f *Follower) DropSpareCache() {
	if f.store.RequireAll() == nil {
		f.opts.Cache.Clear()
	}
}

// salvage fetches those targets of a failed fill that some source still has, by halving the list. While the primaries
// are gone some targets may be lost for good, and they must not hold back the others.
func (f *Follower) salvage(ctx context.Context, targets []chunk.Addr, failure error) {
	f.mu.Lock()
	sources := f.core.Sources()
	stranded := len(f.route.Path) == 0 && len(sources) > 0
	f.mu.Unlock()
	if failure == nil || transfer.IsOwnFault(failure) || ctx.Err() != nil || !stranded || len(targets) < 2 {
		return
	}
	for half := range slices.Chunk(targets, (len(targets)+1)/2) {
		lease, err := f.transfer.Salvage(ctx, sources, half, nil)
		lease.Release()
		f.salvage(ctx, half, err)
	}
}

// pinGap lists what the store lacks, and has the upstreams keep that until unpin is called.
//
// A first pin covers the listing, since a report could otherwise release the gap's position meanwhile. It cannot serve
// for the whole fill: a snapshot opens its gap before it moves the head, so an empty node would hold the floor at zero.
func (f *Follower) pinGap() (gap store.Gap, unpin func(), err error) {
	route, _ := f.Route()
	floor := route.Rules.Floor
	defer f.fillPins.hold(f.neededToFill(floor, f.store.Head().Position))()
	if gap, err = f.store.Gap(floor); err != nil {
		return gap, nil, err
	}
	return gap, f.fillPins.hold(f.neededToFill(floor, gap.Until)), nil
}

// neededToFill is the position from which the upstreams must keep their chunks during a fill up to head. A relay also
// fills in old entries, while a replica needs only the head.
func (f *Follower) neededToFill(floor, head reflog.Position) reflog.Position {
	if f.opts.Self.Role == status.Relay {
		return min(head, max(floor, f.store.WholeAt()))
	}
	return head
}

// makeRoom reports that the disk is the cause of a failed fill, and frees all the space that the node can do without.
func (f *Follower) makeRoom(ctx context.Context, cause error) {
	f.fillFailure.Store(&status.Problem{Kind: status.Disk, Detail: fmt.Sprintf(
		"%s cannot store all its data, and reads the rest through; give it more room, or set keep: %v",
		f.opts.Self.Name, rootCause(cause))})
	f.transfer.MakeRoom()
	if _, err := f.store.Collect(ctx, store.CollectOptions{Full: true}); err != nil {
		f.opts.Logger.Debug("cannot collect to make room", "error", err)
	} else if err := f.tradeFootholds(ctx); err != nil {
		f.opts.Logger.Debug("cannot trade the old data of forced refs for the new", "error", err)
	}
}
