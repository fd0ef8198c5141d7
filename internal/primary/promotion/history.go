package promotion

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A replica keeps no old commits, and a new relay may not have them yet. Other relays then have the only copy of the
// history. So the floor stays where it is, and the promoted node copies the rest from them while it serves, as far
// as it has room.

// Stretch is the part of the log in (After, Last].
type Stretch struct {
	After reflog.Position `json:"after"`
	Last  reflog.Position `json:"last"`
}

// newFloor is no lower than the old one is known to have been, or every relay would copy a past that it has no room for.
func newFloor(opts Options) reflog.Position {
	floor := earliestHistory(opts)
	noted, _ := opts.Store.NotedFloor()
	for _, known := range []reflog.Position{noted, opts.Floor} {
		if known <= opts.Store.Head().Position { // a backup may be older
			floor = max(floor, known)
		}
	}
	return floor
}

// earliestHistory is the position after which the node, or any relay, may have the history.
func earliestHistory(opts Options) reflog.Position {
	hasOtherRelay := slices.ContainsFunc(opts.Followers, func(f Follower) bool { return f.Role == status.Relay && f.Name != opts.Self.Name })
	if opts.OnRelays.Last == 0 && !hasOtherRelay && !opts.Store.KeepsHistory() {
		return opts.Store.Head().Position
	}
	earliest := opts.Store.Oldest()
	if opts.OnRelays.Last > 0 {
		earliest = min(earliest, opts.OnRelays.After)
	}
	if noted, isNoted := opts.Store.NotedFloor(); isNoted && hasOtherRelay && !opts.Store.IsSeed() {
		earliest = min(earliest, noted)
	}
	return earliest
}

// fillLog gives a new replica the log above the floor, as far as the survivors give it in time.
func (plan *Plan) fillLog(ctx context.Context, opts Options) {
	st, floor := opts.Store, newFloor(opts)
	if opts.IsPrimary || st.IsSeed() {
		return
	}
	isOnRelays := func() bool { return opts.OnRelays.After <= floor && st.Oldest() <= opts.OnRelays.Last }
	patience := bridgePatience
	if isOnRelays() {
		patience = spareLogPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var obstacle error
	if st.Oldest() > floor && !st.KeepsHistory() && opts.FetchLog != nil {
		obstacle = opts.FetchLog(ctx, floor)
	}
	if st.Oldest() > floor && !isOnRelays() {
		if plan.ShortLog = st.Oldest(); obstacle != nil {
			plan.LogObstacle = obstacle.Error()
		}
	}
}

// spareLogPatience is for a log that the node could copy from a relay later. Having it now spares the other relays a resync.
const spareLogPatience = 3 * time.Second

// lacksHistory is Plan.LacksHistory. No backup has more to copy.
func lacksHistory(opts Options) (bool, error) {
	st := opts.Store
	if opts.IsPrimary || st.IsSeed() {
		return false, nil
	}
	noted, isNoted := st.NotedFloor()
	floor := max(noted, opts.Floor)
	if !st.KeepsHistory() {
		return floor < st.Head().Position && (opts.OnRelays.Last == 0 || opts.OnRelays.After > floor), nil
	}
	if isNoted && st.Oldest() > floor {
		return true, nil
	}
	lacked, err := st.LackedOfGivenUp(newFloor(opts))
	return len(lacked) > 0, err
}

// bridgePatience bounds how long a promotion is put off for the sake of old commits.
const bridgePatience = 30 * time.Second

var errOutOfTime = errors.New("the time for copying old commits ran out")

// mostGivenUp keeps the new epoch's first entry within some megabytes. The log before those commits is copied from the relays.
const mostGivenUp = 1 << 18

// collectedCommits returns the targets in a replica's log that it lacks, for the new epoch to give up. It can then keep that
// log, and serve a relay that lags, which would otherwise be resynced and lose its history. Whoever has such a commit keeps it,
// and the others reclaim it later. Those that no relay in touch has are first asked of the replicas, which will soon collect them.
func collectedCommits(ctx context.Context, opts Options, omitted omissions) (gone []chunk.Addr, _ error) {
	if opts.Store.KeepsHistory() {
		return nil, nil
	}
	s, tried := &salvage{store: opts.Store, format: opts.Format}, map[chunk.Addr]bool{}
	fetch := omitted.within(bridgePatience, opts.FetchOld)
	for record := range s.recordsAfter(newFloor(opts)) {
		isOnNoRelay := record.Entry.Position <= opts.OnRelays.After || record.Entry.Position > opts.OnRelays.Last
		for _, c := range record.Entry.Changes {
			for _, target := range []chunk.Addr{c.Old, c.New} {
				if tried[target] || !s.lacks(target) {
					continue
				}
				tried[target] = true
				buildsOnGone := target == c.New && c.Kind == reflog.Move && !c.Ref.IsProperty() && s.lacks(c.Old)
				if isOnNoRelay && !buildsOnGone && opts.FetchOld != nil {
					if err := fetch(ctx, []chunk.Addr{target}, nil); err != nil {
						return nil, err
					}
				}
				if s.lacks(target) {
					gone = append(gone, target)
				}
			}
		}
	}
	return gone[max(0, len(gone)-mostGivenUp):], s.failure
}
