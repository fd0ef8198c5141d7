package primary

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// A snapshot brings no log. Until the voter has also copied the log above the floor, the others may hold the only
// copies of it. So the voter is not called ready, and a learner gets no vote, until it has that log or has found that
// no voter in touch has more.

// history copies that log.
type history struct {
	*surroundings
	rooms *room.Watch
	seat  *seat
	links *links

	// historyEnd is a position below which no voter in touch had the log.
	historyEnd atomic.Uint64
	// hasSought says that no relay is being asked for more, or is about to be.
	hasSought atomic.Bool
	// beganComplete says that the voter had all of the history at its start, so that it seeks only for an archive's sake.
	beganComplete atomic.Bool
	// uncopied is Route.Keepers. It is set before hasSought, and read after it.
	uncopied atomic.Pointer[[]protocol.Distributor]
	// droppedAt is when dropDamagedLog last did so. Only backfill uses it.
	droppedAt time.Time
}

const damageShownFor = day

// lacksHistory reports whether the voter has yet to copy some of the log that it should keep.
func (h *history) lacksHistory() bool {
	oldest := h.store.Oldest()
	return oldest > h.seat.roster().Rules.Floor && uint64(oldest) > h.historyEnd.Load()
}

// backfill extends the log back to the floor, so that followers can use this voter as well as any other.
func (h *history) backfill(ctx context.Context) {
	var relays sync.WaitGroup
	defer relays.Wait()
	relays.Go(func() { h.copyFromKeepers(ctx) })
	const shortest = 100 * time.Millisecond
	waits := backoff.Range{Shortest: shortest, Longest: 30 * time.Second}
	// The last try asked these voters, and left the log starting at tried.
	var asked []string
	var tried reflog.Position
	var notBefore time.Time
	for wait := shortest; parallel.Sleep(ctx, shortest); {
		h.dropDamagedLog(ctx)
		s, floor, oldest := h.seat.standing(), h.seat.roster().Rules.Floor, h.store.Oldest()
		if oldest <= floor {
			h.seat.troubles.set(troubleHistory, status.Resynced, nil)
			continue
		}
		sources := slices.DeleteFunc(s.others(), h.links.isDown)
		hasNewSource := slices.ContainsFunc(sources, func(name string) bool { return !slices.Contains(asked, name) })
		if !s.current || oldest == tried && !hasNewSource && time.Now().Before(notBefore) {
			continue
		}
		if h.goesWithoutHistory(s, sources) {
			h.historyEnd.Store(uint64(oldest))
			h.seat.troubles.set(troubleHistory, status.Disk, fmt.Errorf("the disk of %s is too small for the log before position %d, "+
				"which only the other primaries have. A follower that needs that from this one is resynced", h.name, oldest))
			continue
		}
		if hasNewSource { // it may have the log, so followers must not give up while that is being copied
			h.historyEnd.Store(0)
		}
		err := h.backfillFrom(ctx, sources, floor)
		asked, tried, wait = sources, h.store.Oldest(), waits.After(wait)
		switch {
		case tried <= floor:
			wait = shortest
		case isDiskFull(err):
			wait = shortest // Backfilling spaces the tries
			h.seat.troubles.set(troubleHistory, status.Disk, err)
		case err != nil:
			wait = min(wait, time.Second)
			h.seat.troubles.set(troubleHistory, status.Unreachable,
				fmt.Errorf("%s cannot copy the log before position %d yet: %w", h.name, tried, err))
		default:
			h.historyEnd.Store(uint64(tried))
			h.seat.troubles.set(troubleHistory, status.Resynced,
				fmt.Errorf("%s has the log only after position %d, which is above the floor, "+
					"and no voter in touch has more. A follower that needs the rest is resynced", h.name, tried))
		}
		notBefore = time.Now().Add(wait)
	}
}

// goesWithoutHistory is true of a voter that the copy would only fill again. Its followers may be what holds the floor, and
// they go on only once it does. A learner waits, so that no member with the log leaves for it.
func (h *history) goesWithoutHistory(s standing, sources []string) bool {
	mayFit := func(name string) bool { return !h.rooms.HasNoRoomForHistoryOf(name) }
	return slices.Contains(s.Voters(), h.name) && len(sources) > 0 && !slices.ContainsFunc(sources, mayFit)
}

// backfillFrom returns nil once it has all that the voters can give.
func (h *history) backfillFrom(ctx context.Context, voters []string, floor reflog.Position) (err error) {
	for _, name := range voters {
		if h.store.Oldest() > floor {
			copyLog := func() error { return h.transfer.Backfill(ctx, h.links.address(name), floor) }
			err = cmp.Or(h.rooms.Backfilling.Run(name, copyLog), err)
		}
	}
	return err
}

// dropDamagedLog lets an only voter, which cannot copy afresh, go on from the entries after its damage. It then lacks
// history as after a promotion, and copies from the relays what they have. The finding stays for a while even so,
// since the disk has failed once.
func (h *history) dropDamagedLog(ctx context.Context) {
	if time.Since(h.droppedAt) > damageShownFor {
		h.seat.troubles.set(troubleDamagedLog, status.Disk, nil)
	}
	if h.store.Stats().Damage == nil || !h.seat.standing().isOnlyVoter() {
		return
	}
	switch damage, err := h.store.DropDamagedLog(ctx); {
	case err != nil:
		h.seat.complain("cannot give up the damaged part of the log yet", err)
		parallel.Sleep(ctx, time.Second)
	case damage != nil:
		oldest := h.store.Oldest()
		h.historyEnd.Store(uint64(oldest))
		h.droppedAt = time.Now()
		finding := fmt.Errorf("%s is the only primary, and has given up its log up to position %d, since %s. "+
			"Its branches have lost nothing. Check its disk", h.name, oldest, damage.Error())
		h.opts.Logger.Error("gave up the damaged part of the log", "error", finding)
		h.seat.troubles.set(troubleDamagedLog, status.Disk, finding)
	}
}
