package node

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// fetchToRepair asks the node's present sources, and then those that its configuration lists. A voter goes on to the
// relays. They owe it nothing, so their failures leave the verdict of its own sources as it is.
func (n *Node) fetchToRepair(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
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
	if err != nil {
		if found, failure := transfer.Fetch(ctx, n.credentials, n.relaysBelow(), addr, false); failure == nil {
			return found, nil
		}
	}
	return packed, err
}

// relaysBelow has the addresses of the relays that report to a running voter's group.
func (n *Node) relaysBelow() (addresses []string) {
	voter := n.voter.Load()
	if voter == nil {
		return nil
	}
	route, _ := voter.Route()
	for _, distributor := range route.Distributors {
		if distributor.Role == status.Relay {
			addresses = append(addresses, distributor.Address)
		}
	}
	return addresses
}
