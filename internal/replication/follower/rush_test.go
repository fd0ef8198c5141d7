package follower_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestARushOfShortRecordsLeavesEveryHopWhole(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	heads := []chunk.Addr{o.create("b0", 1), o.create("b1", 1), o.create("b2", 1)}
	leaf.requireCurrent()
	for i := range 600 {
		branch := max(i%8-5, 0) // most build on the record just before them
		commit := o.graph.Edit(heads[branch])
		heads[branch] = commit.Root
		o.set(fmt.Sprint("b", branch), commit.Root, commit.Chunks)
	}
	for _, n := range []*node{relay, leaf} {
		n.requireCurrent()
		require.Empty(t, n.Status().Problems)
	}
}
