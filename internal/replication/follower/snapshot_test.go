package follower_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestASnapshotIsRefusedOnceAnEntryHasOvertakenTheWishForIt(t *testing.T) {
	o := newOrigin(t)
	o.create("main", 2)
	leaf := o.start("leaf", status.Replica, o.address)
	leaf.requireCurrent()
	reached := leaf.store.Head()
	snapshot := reached
	snapshot.Position += 5
	require.NoError(t, protocol.AcceptSnapshot(leaf.store, reached.Position, snapshot))
	require.ErrorContains(t, protocol.AcceptSnapshot(leaf.store, reached.Position-1, snapshot), "has reached")
}
