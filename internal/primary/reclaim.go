package primary

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// keeper is a node that keeps old commits. A relay that has restarted, perhaps on another disk, is another keeper.
type keeper struct {
	protocol.Process
	address string
}

func (h *history) keepers() (keepers []keeper) {
	followers := h.seat.roster()
	for _, m := range followers.Members {
		if address := followers.Traits[m.Name].Peer; m.Role == status.Relay && address != "" {
			keepers = append(keepers, keeper{protocol.Process{Name: m.Name, Start: m.Start}, address})
		}
	}
	for _, name := range slices.DeleteFunc(h.seat.standing().others(), h.links.isDown) {
		keepers = append(keepers, keeper{protocol.Process{Name: name}, h.links.address(name)})
	}
	return keepers
}

// reclaim gets the commits that a promotion gave up, from the nodes that were away then. It asks each until that has
// answered once.
func (h *history) reclaim(ctx context.Context) {
	waits := backoff.Range{Shortest: 250 * time.Millisecond, Longest: time.Minute}
	var answered, failed []keeper
	var notBefore time.Time
	for wait := waits.Shortest; parallel.Sleep(ctx, waits.Shortest); {
		if h.store.Head().Epoch.Start <= h.store.Oldest() || h.lacksHistory() {
			answered = nil // the log that is to come may name more
			continue
		}
		keepers := h.keepers()
		answered = slices.DeleteFunc(answered, func(k keeper) bool { return !slices.Contains(keepers, k) })
		keepers = slices.DeleteFunc(keepers, func(k keeper) bool { return slices.Contains(answered, k) })
		if !slices.Equal(keepers, failed) {
			wait = waits.Shortest
		} else if time.Now().Before(notBefore) {
			continue
		}
		failed = nil
		for _, k := range keepers {
			if err := h.reclaimFrom(ctx, k); err != nil {
				h.opts.Logger.Debug("cannot ask for the commits that a promotion gave up", "node", k.Name, "error", err)
				failed = append(failed, k)
			} else {
				answered = append(answered, k)
			}
		}
		wait = waits.After(wait)
		notBefore = time.Now().Add(wait)
	}
}

func (h *history) reclaimFrom(ctx context.Context, k keeper) error {
	lacked, err := h.store.LackedOfGivenUp()
	if err != nil || len(lacked) == 0 {
		return err
	}
	return h.rooms.Backfilling.Run(k.Name, func() error {
		for _, target := range lacked {
			lease, err := h.transfer.Salvage(ctx, []string{k.address}, []chunk.Addr{target}, nil)
			lease.Release() // the log names it
			if err != nil && !chunk.IsMissing(err) {
				return err
			}
		}
		return nil
	})
}
