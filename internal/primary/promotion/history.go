package promotion

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// A replica keeps no old commits, and a new relay may not have them yet. Other relays then have the only copy of the
// history. So the floor stays where it is, and the promoted node copies the rest from them while it serves, as far
// as it has room.

// Stretch is the part of the log in (After, Last].
type Stretch struct {
	After reflog.Position `json:"after"`
	Last  reflog.Position `json:"last"`
}

// noteFloor has the cluster's floor at an archive's last collection.
const noteFloor = "promotion.floor"

// NoteFloor is for a node that prunes later than the cluster, so that the start of its log does not show the floor.
func NoteFloor(ctx context.Context, st *store.Store, floor reflog.Position) error {
	if floor = min(floor, st.Head().Position); floor <= notedFloor(st) {
		return nil
	}
	return st.Apply(ctx, store.Batch{Notes: map[string][]byte{noteFloor: binary.AppendUvarint(nil, uint64(floor))}})
}

func notedFloor(st *store.Store) reflog.Position {
	floor, _ := binary.Uvarint(st.Note(noteFloor))
	return reflog.Position(floor)
}

// newFloor is no lower than the old one is known to have been, or every relay would copy a past that it has no room for.
func newFloor(opts Options) reflog.Position {
	floor := earliestHistory(opts)
	for _, known := range []reflog.Position{notedFloor(opts.Store), opts.Floor} {
		if known <= opts.Store.Head().Position { // a backup may be older
			floor = max(floor, known)
		}
	}
	return floor
}

// earliestHistory is the position after which the node, or any relay, may have the history.
func earliestHistory(opts Options) reflog.Position {
	isOtherRelay := func(f Follower) bool { return f.Role == status.Relay && f.Name != opts.Self.Name }
	switch {
	case opts.OnRelays.Last > 0:
		return min(opts.Store.Oldest(), opts.OnRelays.After)
	case opts.Store.KeepsHistory(), slices.ContainsFunc(opts.Followers, isOtherRelay):
		return opts.Store.Oldest()
	}
	return opts.Store.Head().Position
}

// bridgePatience bounds how long a promotion is put off for the sake of old commits.
const bridgePatience = 30 * time.Second

// mostGivenUp keeps the new epoch's first entry within some megabytes. The log before those commits is copied from the relays.
const mostGivenUp = 1 << 18

// collectedCommits returns the targets in a replica's log that it lacks, for the new epoch to give up. It can then keep that
// log, and serve a relay that lags, which would otherwise be resynced and lose its history. Whoever has such a commit keeps it,
// and the others reclaim it later. Those that came too late for every relay in touch are first asked of the replicas.
func collectedCommits(ctx context.Context, opts Options) (gone []chunk.Addr, _ error) {
	if opts.Store.KeepsHistory() {
		return nil, nil
	}
	s, began, tried := &salvage{store: opts.Store, format: opts.Format}, time.Now(), map[chunk.Addr]bool{}
	for record := range s.recordsAfter(newFloor(opts)) {
		isOnNoRelay := opts.OnRelays.Last > 0 && record.Entry.Position > opts.OnRelays.Last
		for _, c := range record.Entry.Changes {
			for _, target := range []chunk.Addr{c.Old, c.New} {
				if tried[target] || !s.lacks(target) {
					continue
				}
				tried[target] = true
				buildsOnGone := target == c.New && c.Kind == reflog.Move && !c.Ref.IsProperty() && s.lacks(c.Old)
				if isOnNoRelay && !buildsOnGone && opts.Fetch != nil && time.Since(began) < bridgePatience {
					if err := opts.Fetch(ctx, []chunk.Addr{target}, nil); err != nil {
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
