package primary

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
)

// backfillFromRelays copies the log that no voter has, as after the promotion of a replica. The voter is ready meanwhile,
// since a relay may be gone for good.
func (h *history) backfillFromRelays(ctx context.Context) {
	const shortest = 100 * time.Millisecond
	waits := backoff.Range{Shortest: shortest, Longest: 30 * time.Second}
	var asked []string
	var notBefore time.Time
	for wait := shortest; parallel.Sleep(ctx, shortest); {
		followers := h.seat.roster()
		if h.store.Oldest() <= followers.Rules.Floor || h.lacksHistory() {
			continue
		}
		var relays []string
		for _, m := range followers.Members {
			if m.Role == status.Relay && followers.Traits[m.Name].Peer != "" {
				relays = append(relays, m.Name)
			}
		}
		if !slices.Equal(relays, asked) {
			wait = shortest
		} else if time.Now().Before(notBefore) {
			continue
		}
		for _, name := range relays {
			if h.store.Oldest() <= followers.Rules.Floor {
				break
			}
			copyLog := func() error { return h.transfer.Backfill(ctx, followers.Traits[name].Peer, followers.Rules.Floor) }
			if err := h.rooms.Backfilling.Run(name, copyLog); err != nil {
				h.opts.Logger.Debug("cannot copy the old log", "relay", name, "error", err)
			}
		}
		asked, wait = relays, waits.After(wait)
		notBefore = time.Now().Add(wait)
	}
}
