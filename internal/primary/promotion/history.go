package promotion

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A replica keeps no old commits, and a new relay may not have them yet. Other relays then have the only copy of the
// history. So the floor stays where it is, and the promoted node copies the rest from them while it serves.

// Stretch is the part of the log in (After, Last].
type Stretch struct {
	After reflog.Position `json:"after"`
	Last  reflog.Position `json:"last"`
}

// newFloor is the position after which the node, or any relay, may have the history.
func newFloor(opts Options) reflog.Position {
	isOtherRelay := func(f Follower) bool { return f.Role == status.Relay && f.Name != opts.Self.Name }
	switch {
	case opts.OnRelays.Last > 0:
		return min(opts.Store.Oldest(), opts.OnRelays.After)
	case opts.Store.KeepsHistory(), slices.ContainsFunc(opts.Followers, isOtherRelay):
		return opts.Store.Oldest()
	}
	return opts.Store.Head().Position
}

// bridge fetches what a replica has collected of the entries after a position, which no relay has. A relay that could not be
// given those would be resynced, and lose its history.
func (s *salvage) bridge(ctx context.Context, fetch Fetch, after reflog.Position) error {
	for record := range s.recordsAfter(after) {
		missing := slices.Concat(record.Entry.OldTargets(), record.Entry.Targets())
		if !slices.ContainsFunc(missing, s.lacks) {
			continue
		}
		if err := fetch(ctx, missing, nil); err != nil || slices.ContainsFunc(missing, s.lacks) {
			return err
		}
	}
	return s.failure
}
