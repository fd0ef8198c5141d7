package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/config"
)

// An amended commit and every entry of a mirror force a ref too, and would use up the margin that deletes need.
func TestAFullVoterTakesAForcedMoveOnlyIfItAddsNoData(t *testing.T) {
	r := open(t, shape(config.Overrides{"min_history": "1h"}, voters("p1")))
	r.shrinkDisk(r.Node("p1"), 40)
	a := r.atlas(r.Node("p1"))
	var err error
	for round := 0; err == nil; round++ {
		_, err = a.addRows("main", round)
	}
	const refusal = "no room for this write"
	require.ErrorContains(t, err, refusal)
	err = nil
	for round := 0; err == nil && round < 200; round++ {
		_, err = change(a.ctx, a.primary, "CALL dolt_commit('--amend', '-m', CONCAT("+
			"HEX(RANDOM_BYTES(1000)), HEX(RANDOM_BYTES(1000)), HEX(RANDOM_BYTES(1000)), HEX(RANDOM_BYTES(1000))))")
	}
	require.ErrorContains(t, err, refusal)
	a.exec("CALL dolt_reset('--hard', 'HEAD~1')")
}
