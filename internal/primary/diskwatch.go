package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/room"
)

// ErrCramped ends a voter that has room for the others' data only in place of its own. A majority without it has all that
// it has, so its directory is to be emptied.
var ErrCramped = errors.New("a snapshot fits only in place of this voter's old data, all of which a majority has")

const (
	// maxFreeingBytes is the largest bundle that a delete may bring to a full group. It has room for a database's
	// properties.
	maxFreeingBytes = 64 << 10
	// collectionPatience is how long a write waits for room.
	collectionPatience = 2 * time.Second
)

// watchRoom measures the disk, tells the other voters, and does as package room says.
func (g *Group) watchRoom(ctx context.Context) {
	var syncing atomic.Bool
	for round := 0; ; round++ {
		s, stats, damage, charged := g.seat.standing(), g.store.Stats(), g.seat.damage(), g.rooms.Allowance.Charged()
		displaced := g.seat.displaced() != nil
		v := g.rooms.Observe(room.Facts{
			Status: s.Status, Current: s.current, Whole: !g.history.lacksHistory() && damage == nil,
			Head: g.store.Head().Position, Durable: g.store.Durable().Position, Floor: g.seat.roster().Rules.Floor,
			Dropped: g.store.LastDropped(), Upgrading: g.hearing.seesUpgrade(),
			Disk: g.store.Room(), Charged: charged, RaftLogBytes: g.raftLog.log.Bytes(), CannotWrite: stats.Failure != nil,
			Displaced: displaced, Remembers: g.milestones.remembers.Load(), Copied: g.milestones.isCopy,
			Damaged: damage != nil && !displaced && g.seat.refusal() == nil,
		})
		switch {
		case v.Cramped:
			g.end(ErrCramped)
		case v.Recopy:
			g.end(damage)
		case v.Nudge:
			g.spawn(g.tickets.nudge)
		case v.Sync && syncing.CompareAndSwap(false, true):
			g.spawn(func(ctx context.Context) {
				defer syncing.Store(false)
				_ = g.store.Sync(ctx) // a failure shows in the store's own status
				parallel.Sleep(ctx, pingInterval)
			})
		}
		if v.Collect {
			g.store.AskForRoom()
		}
		g.seat.troubles.set(troubleRoom, status.Disk, v.Problem)
		g.seat.tell(func(core *consensus.Core) {
			core.SitOut(v.SitOut)
			core.AllowEntries(v.Credit, !v.Dispensable)
			if v.Heir != "" {
				core.GiveWay(v.Heir)
			}
			if v.TakeSnapshot {
				core.CopyFromLeader()
			}
		})
		if round%int(pingInterval/room.Interval) == 0 || !v.Own.Ample {
			g.links.ping(v.Own, s.others())
		}
		if !parallel.Sleep(ctx, room.Interval) {
			return
		}
	}
}

// makesRoom reports whether a write may use the margin. A forced move may only if it brings no chunks, since an amended
// commit and each entry of a mirror force a ref too, and there is no end of those.
func makesRoom(w *command.Write) bool {
	frees := func(u reflog.Update) bool {
		return u.Expect.Exists() && (u.Target.IsZero() || u.Force && len(w.Bundle) == 0)
	}
	return max(len(w.Bundle), w.Unpacked.StoredBytes()) <= maxFreeingBytes &&
		(w.Scope == reflog.DropDatabase || slices.ContainsFunc(w.Updates, frees))
}

// claimRoom refuses a write of so many bytes if the voters have no room for it.
func (wr *writer) claimRoom(ctx context.Context, bytes int64) error {
	// A collection that is under way may soon give room back, or another voter take the lead.
	for deadline := time.Now().Add(collectionPatience); ; {
		reported, now := wr.rooms.Changed(), wr.seat.standing()
		if err := wr.seat.displaced(); err != nil {
			return fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
		}
		full := wr.rooms.Claim(now.Voters(), now.Leader, bytes)
		if full == nil {
			return nil
		}
		if left := time.Until(deadline); left > 0 && parallel.AwaitFor(ctx, reported, left) {
			continue
		}
		return fmt.Errorf("%w: there is no room for this write on the disk of %s. Free some space there, or delete "+
			"branches, whose space comes back after min_history", repo.ErrUnavailable, strings.Join(full, " and "))
	}
}

// Floor is the position up to which the log may be pruned. It may be ahead of the one in the route.
func (g *Group) Floor() reflog.Position {
	leaders, _ := g.rooms.Of(g.seat.standing().Leader)
	own := g.seat.roster().Rules.Floor
	if !g.seat.standing().current {
		return max(own, leaders.Floor)
	}
	return own
}

func isDiskFull(err error) bool { return errors.Is(err, syscall.ENOSPC) }
