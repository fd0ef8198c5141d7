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
// history. So the floor stays where it is, and the promoted node copies the rest from them while it serves.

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

// collectedCommits fetches what a replica has collected of the entries that no relay in touch has. It returns the targets
// that it did not get, for the new epoch to give up. A relay that could not be served those entries would be resynced, and
// lose its history. If one that is away has such a commit, it keeps that, and the voters get it when it returns.
func collectedCommits(ctx context.Context, opts Options) (gone []chunk.Addr, _ error) {
	if opts.Store.KeepsHistory() {
		return nil, nil
	}
	after := newFloor(opts)
	if opts.OnRelays.After <= after {
		after = max(after, opts.OnRelays.Last)
	}
	s, began, tried := &salvage{store: opts.Store, format: opts.Format}, time.Now(), map[chunk.Addr]bool{}
	for record := range s.recordsAfter(after) {
		for _, c := range record.Entry.Changes {
			for _, target := range []chunk.Addr{c.Old, c.New} {
				if tried[target] || !s.lacks(target) {
					continue
				}
				tried[target] = true
				buildsOnGone := target == c.New && c.Kind == reflog.Move && !c.Ref.IsProperty() && s.lacks(c.Old)
				if !buildsOnGone && opts.Fetch != nil && time.Since(began) < bridgePatience {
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
	const mostInAnEntry = reflog.MaxEntrySize / 2 / len(chunk.Addr{})
	return gone[max(0, len(gone)-mostInAnEntry):], s.failure
}
