package follower

import (
	"context"

	"github.com/relaychain/relaychain/internal/store"
)

// KeepsOnAFullLink hands a record to a link that has no room left, and reports whether that still holds it.
func (f *Follower) KeepsOnAFullLink(ctx context.Context, record store.Record) (bool, error) {
	var full unchecked
	err := full.receive(ctx, f, arrival{Record: record})
	return len(full.arrivals) > 0, err
}
