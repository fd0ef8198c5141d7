package server

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

// Two elections leave a leader that never heard of the lock, as an outage does, and take no waiting.
func TestATableLockThatALeaderMissedEndsWellAfterItsProgramReadsAnotherTable(t *testing.T) {
	node := electingNode{newNode(t), new(atomic.Uint64)}
	server := serve(t, Options{Node: node})
	holder, pooled := server.withTable(), server.connect("db")
	holder.must("CREATE TABLE other (id INT PRIMARY KEY)")
	unlockAfter := func(reads ...string) string {
		holder.must("LOCK TABLES t READ", sumOfT)
		node.term.Add(2)
		pooled.must(reads...)
		return holder.ask("UNLOCK TABLES")
	}
	require.Empty(t, unlockAfter())
	answer := unlockAfter("SELECT * FROM other")
	knownbug.Open(t, "pooled-table-lock-fails-in-outage", "could not be told", func(t require.TestingT) { assert.Empty(t, answer) })
}
