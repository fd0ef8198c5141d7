package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// A relay asks its sources for the commits that a promotion gave up, whenever the nodes above it have got all that they can.
// An archive also asks each relay that may have more than those, if need be through the primary, and holds the floor until it has all, or all have answered.

// reclaiming is guarded by the follower's lock.
type reclaiming struct {
	// askedIn and answeredIn are the epochs of the relay's latest question and answer. Both are zero while the nodes above it
	// are still asking, which isEarly says.
	askedIn, answeredIn uint64
	isEarly             bool
}

// noteReclaims takes a route with the upstream's Reclaims, and returns this node's. The caller holds the lock.
func (f *Follower) noteReclaims(route protocol.Route) bool {
	if f.reclaiming.isEarly = route.Reclaims; route.Reclaims || len(route.Path) == 0 { // cut off, it may miss their asking
		f.reclaiming.askedIn, f.reclaiming.answeredIn = 0, 0
	}
	return route.Reclaims || f.owesReclaim(route)
}

func (f *Follower) owesReclaim(route protocol.Route) bool {
	epoch := f.store.Head().Epoch
	return f.store.KeepsHistory() && epoch.Start > route.Rules.Floor && f.reclaiming.answeredIn != epoch.Number
}

func (f *Follower) reclaim(ctx context.Context) {
	waits := backoff.Range{Shortest: 250 * time.Millisecond, Longest: 10 * time.Minute}
	var keepers []protocol.Distributor
	var notBefore time.Time
	var surveyedIn uint64 // the epoch for which the status says what an archive lacks
	for wait := waits.Shortest; f.store.KeepsHistory() && parallel.Sleep(ctx, waits.Shortest); {
		epoch := f.store.Head().Epoch
		if f.store.IsArchive() && surveyedIn != epoch.Number && f.store.WholeAt() >= epoch.Start && f.surveyDataless(ctx) {
			surveyedIn = epoch.Number
		}
		f.mu.Lock()
		sources, floor := f.core.Sources(), f.route.Rules.Floor
		if !slices.Equal(keepers, f.route.Keepers) {
			keepers, wait, notBefore = f.route.Keepers, waits.Shortest, time.Time{}
		}
		hasLog := f.store.WholeAt() >= epoch.Start && f.store.Oldest() <= max(floor, f.route.Lost)
		isDue := f.owesReclaim(f.route) && !f.reclaiming.isEarly && hasLog && len(f.route.Path) > 0 && time.Now().After(notBefore)
		if isDue {
			f.reclaiming.askedIn = epoch.Number
		} else if !f.owesReclaim(f.route) {
			f.reclaimFailure.Store(nil)
		}
		f.mu.Unlock()
		if !isDue {
			continue
		}
		err := f.transfer.Reclaim(ctx, sources, floor)
		if surveyedIn = 0; err == nil && f.store.IsArchive() {
			err = f.reclaimFromKeepers(ctx, keepers, sources, floor)
		}
		if f.reclaimFailure.Store(f.reclaimProblem(err)); errors.Is(err, transfer.ErrNoRoomForHistory) {
			f.opts.Logger.Warn("leaving some history from before the promotion to other nodes", "reason", err)
		} else if err != nil {
			f.opts.Logger.Debug("cannot get the commits that a promotion gave up", "error", err)
			wait = waits.After(wait)
			notBefore = time.Now().Add(wait)
			continue
		}
		f.tell(func(time.Duration) { f.reclaiming.answeredIn = f.reclaiming.askedIn })
		wait = waits.Shortest
	}
}

var errKeeperUnasked = errors.New("a relay that may have them does not answer, or may not be dialled")

// reclaimProblem returns nil unless an archive needs its operator.
func (f *Follower) reclaimProblem(err error) *status.Problem {
	switch name := f.opts.Self.Name; {
	case !f.store.IsArchive():
	case errors.Is(err, syscall.ENOSPC):
		return &status.Problem{Kind: status.Disk, Detail: name +
			" has no room for commits from before the promotion; give it more before its hold ends"}
	case errors.Is(err, errKeeperUnasked):
		return &status.Problem{Kind: status.Incomplete, Detail: name + " lacks commits from before the promotion, and the primary has " +
			"not got them from the other relays; start those, or let it dial them, which needs discover = true, before its hold ends"}
	}
	return nil
}

// reclaimFromKeepers returns nil once nothing is lacking, or each has given all that it has. One that is a source is asked again
// by itself, since among several its failure passes for absence.
func (f *Follower) reclaimFromKeepers(
	ctx context.Context, keepers []protocol.Distributor, sources []string, floor reflog.Position,
) (failures error) {
	for _, keeper := range keepers {
		switch {
		case keeper.Name == f.opts.Self.Name:
		case keeper.Address == "":
			failures = errors.Join(failures, fmt.Errorf("%s has yet to report", keeper.Name))
		case !f.opts.Discover && !slices.Contains(sources, keeper.Address):
			failures = errors.Join(failures, errKeeperUnasked)
		default:
			if err := f.transfer.Reclaim(ctx, []string{keeper.Address}, floor); errors.Is(err, syscall.ENOSPC) {
				return err
			} else if err != nil {
				failures = errors.Join(failures, errKeeperUnasked, err)
			}
		}
	}
	if errors.Is(failures, errKeeperUnasked) {
		failures = errors.Join(failures, f.transfer.ReclaimThrough(ctx, sources, floor))
	}
	if lacked, err := f.store.LackedOfGivenUp(floor); err != nil || len(lacked) == 0 {
		return err
	}
	return failures
}

// surveyDataless returns false if it must be called again. After a failure, the next full pass makes up for it.
func (f *Follower) surveyDataless(ctx context.Context) bool {
	isPutOff, err := f.store.ResurveyDataless(ctx)
	if err != nil && ctx.Err() == nil {
		f.opts.Logger.Warn("cannot tell which old commits the archive lacks", "error", err)
	}
	return !isPutOff
}
