package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// A fill that failed is tried again after a pause that doubles from the shortest to the longest.
	shortestPause = 50 * time.Millisecond
	longestPause  = 2 * time.Second
	// If this node's disk was at fault, every try downloads what it then throws away. The pauses are longer, and at
	// least pausePerTry times as long as the try took.
	shortestDiskPause = time.Second
	longestDiskPause  = time.Minute
	pausePerTry       = 4
)

// Keep changes which refs the node holds the data of. A fill that is under way starts again, with what it has.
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

// fillGaps fetches what the store shows and lacks, for as long as ctx lasts.
func (f *Follower) fillGaps(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { f.watchFill(ctx) })
	var pause, diskPause time.Duration
	for f.awaitGap(ctx) {
		began := time.Now()
		attempt, interrupt := context.WithCancel(ctx)
		f.interruptFill.Store(&interrupt)
		if diskPause > 0 {
			// What was read through may be taking the room that the same data needs in the store.
			f.opts.Cache.Clear()
		}
		_, rerouted := f.Route()
		err := f.fill(attempt)
		wait := min(max(2*pause, shortestPause), longestPause)
		switch {
		case err == nil:
			pause, diskPause = 0, 0
			f.fillFailure.Store(nil)
			wait = 0
		case transfer.IsOwnFault(err):
			f.makeRoom(ctx, err)
			diskPause = min(max(2*diskPause, shortestDiskPause), longestDiskPause)
			wait, rerouted = max(diskPause, pausePerTry*time.Since(began)), nil
		default:
			pause = wait
		}
		if ctx.Err() == nil && pause+diskPause >= longestPause {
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

// watchFill reports a gap for which nothing has come for long. The wait may be in another node, so no error need show
// it.
func (f *Follower) watchFill(ctx context.Context) {
	const patience = 5 * time.Second
	stalled := &status.Problem{Kind: status.Incomplete, Detail: f.opts.Self.Name + " shows a commit that no upstream " +
		"gives it. Bring back a node that has it, or promote a node if the primaries are lost"}
	for ctx.Err() == nil {
		hadGap, whole, copied := f.store.HasGap(), f.store.WholeAt(), f.transfer.Copied()
		parallel.Sleep(ctx, patience)
		if hadGap && f.store.WholeAt() == whole && f.transfer.Copied() == copied {
			f.fillFailure.CompareAndSwap(nil, stalled)
		} else {
			f.fillFailure.CompareAndSwap(stalled, nil)
		}
	}
}

// awaitGap returns once there is a gap, or false once ctx has ended. Any source can fill it, with or without a leader.
func (f *Follower) awaitGap(ctx context.Context) bool {
	for ctx.Err() == nil && !f.store.HasGap() {
		select {
		case <-f.store.GapOpened():
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// fill makes the store whole at the position that it shows now.
func (f *Follower) fill(ctx context.Context) error {
	route, _ := f.Route()
	defer f.fillPins.hold(f.neededToFill(route.Rules.Floor))()
	gap, err := f.store.Gap(route.Rules.Floor)
	if err != nil {
		return err
	}
	if err := f.transfer.Replay(ctx, gap.Until); err != nil {
		return err
	}
	lease, err := f.transfer.Fill(ctx, gap.Targets)
	if err != nil {
		f.salvage(ctx, gap.Targets, err)
		return err
	}
	defer lease.Release()
	if err := f.store.CloseGap(gap); err != nil {
		return err
	}
	if f.store.RequireAll() == nil {
		f.opts.Cache.Clear() // the store has it all now
	}
	return nil
}

// salvage fills in those targets of a failed fill that can still be had. Without the primaries some may be lost for
// good, and they must not hold back the others.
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

// neededToFill is the position whose chunks the upstreams must keep meanwhile. Only a relay fills in the past.
func (f *Follower) neededToFill(floor reflog.Position) reflog.Position {
	head := f.store.Head().Position
	if f.opts.Self.Role == status.Relay {
		return min(head, max(floor, f.store.WholeAt()))
	}
	return head
}

// makeRoom gives back all the disk that the node can do without.
func (f *Follower) makeRoom(ctx context.Context, cause error) {
	// The text of a file's error has a new name each time, and would read as a new problem.
	for errors.Unwrap(cause) != nil {
		cause = errors.Unwrap(cause)
	}
	f.fillFailure.Store(&status.Problem{Kind: status.Disk, Detail: fmt.Sprintf(
		"%s cannot store all its data, and reads the rest through; give it more room, or set keep: %v",
		f.opts.Self.Name, cause)})
	f.transfer.MakeRoom()
	if _, err := f.store.Collect(ctx, store.CollectOptions{Full: true}); err != nil {
		f.opts.Logger.Debug("cannot collect to make room", "error", err)
	}
}
