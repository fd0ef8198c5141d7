package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
)

// An archive is a relay that prunes later than the cluster does. No other node keeps anything for it.

// floorWith lowers the cluster's floor to what a history keeps of a view's log.
func floorWith(history config.History, view *store.View, floor reflog.Position) (own reflog.Position, _ error) {
	if history.IsOff() {
		return floor, nil
	} else if history.Forever {
		return 0, nil
	}
	// Nobody else has what an archive prunes, so an entry must be old by the primaries' clocks too.
	now := view.TimeAt(view.Head().Position)
	if now.After(time.Now()) {
		now = time.Now()
	}
	own = min(floor, view.OldestEvent())
	for event, err := range view.Events(view.OldestEvent()) {
		if err != nil || event.Position > floor || now.Sub(event.Time) < history.Span {
			return own, err
		}
		own = event.Position
	}
	return own, nil
}

// ownFloor is the position up to which this node prunes.
func (i *instance) ownFloor() (reflog.Position, error) {
	view := i.store.View()
	defer view.Release()
	return floorWith(i.config.Load().History, view, i.Floor())
}

// Floor lets SQL on an archive name every commit that its log does.
func (b bounded) Floor() reflog.Position {
	if !b.instance.store.IsArchive() {
		return b.Node.Floor()
	}
	view := b.instance.store.View()
	defer view.Release()
	return min(b.Node.Floor(), view.OldestEvent())
}

// describeArchive returns nil unless the node is one.
func (i *instance) describeArchive() *status.Archive {
	if !i.store.IsArchive() {
		return nil
	}
	view := i.store.View()
	defer view.Release()
	archive := &status.Archive{After: view.OldestEvent(), Since: view.PrunedUntil(), Unbroken: i.store.OldestEntry()}
	for _, jump := range view.Jumps() {
		if to := min(jump.Last, i.store.Oldest()); to > jump.After { // the rest was filled in
			archive.Skipped = append(archive.Skipped, status.Skip{From: jump.After, To: to})
		}
	}
	for _, stretch := range view.Dataless() {
		archive.Skipped = append(archive.Skipped, status.Skip{From: stretch.From, To: stretch.To, DataOnly: true})
	}
	slices.SortStableFunc(archive.Skipped, func(a, b status.Skip) int { return cmp.Compare(a.To, b.To) })
	archive.Skipped = archive.Skipped[max(0, len(archive.Skipped)-status.MaxSkipped):]
	return archive
}
