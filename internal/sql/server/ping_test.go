package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func TestAPingTellsAPoolThatItsConnectionIsToAStaleNode(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	pooled, late, monitor := server.withTable(), server.connect("db"), server.connect("")
	node.SetFaults(repotest.Faults{Stale: true})
	pooled.refused("SELECT * FROM t", 1297, "try again")
	pooled.must("ROLLBACK")
	late.refused("SELECT * FROM t", 1297, "try again")

	require.ErrorContains(t, pooled.PingContext(t.Context()), "1297")
	require.NoError(t, monitor.PingContext(t.Context()), "it was refused nothing")
	node.SetFaults(repotest.Faults{})
	require.NoError(t, late.PingContext(t.Context()), "the node has caught up")
}
