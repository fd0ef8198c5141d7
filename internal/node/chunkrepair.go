package node

import (
	"context"
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// fetchToRepair asks the node's present sources, and then those that its configuration lists. A voter goes on to the
// relays. They owe it nothing, so their failures leave the verdict of its own sources as it is.
func (n *Node) fetchToRepair(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	if !primary.MayRepair(ctx) {
		return nil, errors.New("the node has not started yet")
	}
	var addresses []string
	if exchange := n.exchange.Load(); exchange != nil {
		addresses = slices.Clone(exchange.Sources())
	}
	for _, listed := range sourcesOf(n.Config()) {
		if !slices.Contains(addresses, listed) {
			addresses = append(addresses, listed)
		}
	}
	packed, err := transfer.Fetch(ctx, n.credentials, addresses, addr, n.Config().Role != status.Primary)
	if voter := n.voter.Load(); err != nil && voter != nil {
		if found, failure := transfer.Fetch(ctx, n.credentials, voter.Relays(), addr, false); failure == nil {
			return found, nil
		}
	}
	return packed, err
}
