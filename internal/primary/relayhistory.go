package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// After the promotion of a replica or a new relay, only the relays have the history. The voter copies it as far as it has
// room, and is ready meanwhile, since a relay may be gone for good.

// relayPatience is how long after its start a voter expects a relay that has yet to report.
const relayPatience = 10 * time.Second

// keeper is a node that keeps old commits. A relay that has restarted, perhaps on another disk, is another keeper.
type keeper struct {
	protocol.Process
	// address is empty for a relay that has not reported in this epoch.
	address string
	isRelay bool
}

func (h *history) keepers() (keepers []keeper) {
	followers := h.seat.roster()
	for _, m := range followers.Members {
		if m.Role == status.Relay {
			keepers = append(keepers, keeper{protocol.Process{Name: m.Name, Start: m.Start}, followers.Traits[m.Name].Peer, true})
		}
	}
	for _, name := range slices.DeleteFunc(h.seat.standing().others(), h.links.isDown) {
		keepers = append(keepers, keeper{Process: protocol.Process{Name: name}, address: h.links.address(name)})
	}
	return keepers
}

// copyFromKeepers asks each until that has answered once.
func (h *history) copyFromKeepers(ctx context.Context) {
	waits := backoff.Range{Shortest: 100 * time.Millisecond, Longest: time.Minute}
	var answered, copied, failed []keeper // of those that have answered, copied have nothing more
	var notBefore time.Time
	lookOnce := sync.OnceFunc(func() {
		isComplete, _ := h.isComplete() // in doubt it is not
		h.beganComplete.Store(isComplete)
	})
	for began, wait := time.Now(), waits.Shortest; parallel.Sleep(ctx, waits.Shortest); {
		floor := h.seat.roster().Rules.Floor
		if max(h.store.Oldest(), h.store.Head().Epoch.Start) <= floor || h.lacksHistory() {
			answered, copied = nil, nil // the log that is to come may name more
			h.noteUncopied(h.keepers(), nil, floor)
			h.transfer.SetKeepers(nil)
			h.seat.troubles.set(troubleOldCommits, status.Resynced, nil)
			continue
		}
		keepers := h.keepers()
		if len(keepers) > 0 {
			lookOnce()
		}
		answered = slices.DeleteFunc(answered, func(k keeper) bool { return !slices.Contains(keepers, k) })
		copied = slices.DeleteFunc(copied, func(k keeper) bool { return !slices.Contains(answered, k) })
		h.noteUncopied(keepers, copied, floor)
		h.transfer.SetKeepers(addressesLeftToRelays(answered, copied))
		isUnheard := func(k keeper) bool { return k.address == "" }
		expectsMore := slices.ContainsFunc(keepers, isUnheard) && time.Since(began) < relayPatience
		keepers = slices.DeleteFunc(keepers, func(k keeper) bool { return isUnheard(k) || slices.Contains(answered, k) })
		if !slices.Equal(keepers, failed) {
			wait, notBefore = waits.Shortest, time.Time{}
		}
		isDue := len(keepers) > 0 && time.Now().After(notBefore)
		if h.hasSought.Store(!isDue && !expectsMore); !isDue {
			continue
		}
		failed = nil
		for _, k := range keepers {
			switch err := h.copyFrom(ctx, k, floor); {
			case errors.Is(err, transfer.ErrNoRoomForHistory): // another try would download the same in vain
				h.seat.troubles.set(troubleOldCommits, status.Resynced, fmt.Errorf("%s leaves some history from before the promotion "+
					"to the relays, since %w. Ask them for the past, or restart this node with more room", h.name, err))
			case err != nil:
				h.opts.Logger.Debug("cannot copy the history", "from", k.Name, "error", err)
				failed = append(failed, k)
				continue
			default:
				copied = append(copied, k)
			}
			answered = append(answered, k)
		}
		wait = waits.After(wait)
		notBefore = time.Now().Add(wait)
	}
}

func addressesLeftToRelays(answered, copied []keeper) (addresses []string) {
	for _, k := range answered {
		if k.isRelay && !slices.Contains(copied, k) {
			addresses = append(addresses, k.address)
		}
	}
	return addresses
}

func (h *history) noteUncopied(keepers, copied []keeper, floor reflog.Position) {
	var relays []protocol.Distributor
	for _, k := range keepers {
		if k.isRelay && h.store.Head().Epoch.Start > floor && !slices.Contains(copied, k) {
			relays = append(relays, protocol.Distributor{Name: k.Name, Address: k.address, Role: status.Relay})
		}
	}
	h.uncopied.Store(&relays)
}

func (h *history) copyFrom(ctx context.Context, k keeper, floor reflog.Position) error {
	if _, err := h.isComplete(); err != nil { // the copy would read the same entries, and their damage count against the store
		return err
	}
	if err := h.transfer.Reclaim(ctx, []string{k.address}, floor); err != nil || !k.isRelay || h.store.Oldest() <= floor {
		return err
	}
	return h.transfer.WithinRoomForHistory(ctx, func(ctx context.Context) error {
		return h.transfer.Backfill(ctx, k.address, floor)
	})
}

// seeksHistory reports whether the voter may soon get more of the log above the floor, or of its commits.
func (h *history) seeksHistory() bool {
	return !h.hasSought.Load() && max(h.store.Oldest(), h.store.Head().Epoch.Start) > h.seat.roster().Rules.Floor
}

// isComplete reports whether the voter has the log above the floor, and all of its commits.
func (h *history) isComplete() (bool, error) {
	floor := h.seat.roster().Rules.Floor
	lacked, err := h.store.PeekLackedOfGivenUp(floor)
	return err == nil && len(lacked) == 0 && h.store.Head().Position > 0 && h.store.Oldest() <= floor, err
}

// AwaitHistory waits a while for the voter to get what the relays in touch have of the history, if a moment is
// before the last promotion. The moment is a time if its position is zero.
func (g *Group) AwaitHistory(ctx context.Context, position reflog.Position, when time.Time) error {
	view, floor := g.store.View(), g.seat.roster().Rules.Floor
	promoted := view.Head().Epoch.Start
	isLater := position >= promoted || position == 0 && !when.Before(view.TimeAt(promoted))
	if view.Release(); isLater || !g.history.seeksHistory() {
		return nil
	} else if isComplete, err := g.history.isComplete(); err != nil || isComplete {
		return err
	}
	return repo.Need{Log: true, LogAfter: floor}.AwaitLog(ctx, func(reflog.Position) bool { return g.history.seeksHistory() })
}
