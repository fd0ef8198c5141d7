package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// refusePromotion returns what promote says, and checks that the stopped node is still a follower of the old epoch.
func (r *rig) refusePromotion(n *localcluster.Node, flags ...string) string {
	r.t.Helper()
	output, err := r.relaychain(append([]string{"promote", "--config", n.Config, "--dir", string(r.Dir()), "--yes", "--all-named"}, flags...)...)
	require.Error(r.t, err, output)
	require.NoError(r.t, n.Start())
	after := r.status(n)
	require.Zero(r.t, after.Epoch)
	require.NotEqual(r.t, status.Primary, after.Role)
	require.NoError(r.t, n.Stop())
	return output
}

// stopBehindSilentPeerPort stops a node, and returns an HTTP address that answers for it. Its peer port says nothing.
func (r *rig) stopBehindSilentPeerPort(n *localcluster.Node) string {
	answer, err := n.Client.Status(r.ctx)
	require.NoError(r.t, errors.Join(err, n.Stop()))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(r.t, err)
	r.t.Cleanup(func() { assert.NoError(r.t, silent.Close()) })
	answer.Node.Peer, answer.Cluster = silent.Addr().String(), nil
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		assert.NoError(r.t, json.NewEncoder(w).Encode(answer))
	}))
	r.t.Cleanup(front.Close)
	return front.URL
}

// withADeletedBranchOnOneReplica has lost its primary. The relay was down while a branch came and went, and "heir" has
// collected it. Only "elder" can give it back for undo.
func withADeletedBranchOnOneReplica(t *testing.T, hasSmallDisk bool) (r *rig, moment checker.Position) {
	r = open(t, shape(config.Overrides{"min_history": "1h", "discover": "false", "gc_interval": "0s"},
		voters("p1"), relay("keeper", "p1"), replica("elder", "p1"), replica("heir", "p1")))
	keeper, elder, heir := r.Node("keeper"), r.Node("elder"), r.Node("heir")
	if hasSmallDisk {
		r.shrinkDisk(heir, 100)
	}
	a, draft := r.atlas(r.Node("p1")), places{"draft", 1, 500}
	r.awaitSound(a.exec("CALL dolt_tag('before')"), keeper)
	require.NoError(t, keeper.Stop())
	moment = a.load(draft)
	r.awaitSound(moment, elder, heir)
	r.awaitSound(a.drop(draft), elder, heir)
	r.collect(heir)
	r.Node("p1").Kill()
	require.NoError(t, errors.Join(heir.Stop(), keeper.Start()))
	r.status(keeper)
	return r, moment
}

func (r *rig) requireDraftReturns(heir *localcluster.Node, moment checker.Position) {
	output, err := r.relaychain("undo", "--node", heir.HTTP, "atlas/draft", "--to", fmt.Sprint(moment), "--yes")
	require.NoError(r.t, err, output)
	r.awaitRows(places{"draft", 1, 500}, heir)
}

func TestAPromotionGivesUpNoCommitForLackOfRoomUnlessItIsForced(t *testing.T) {
	for name, isForced := range map[string]bool{"room is made": false, "it is forced": true} {
		t.Run(name, func(t *testing.T) {
			r, moment := withADeletedBranchOnOneReplica(t, true)
			heir := r.Node("heir")
			ballast := filepath.Join(heir.Data, "ballast")
			require.NoError(t, os.WriteFile(ballast, make([]byte, 55<<20), 0o600))
			require.Regexp(t, `could not copy \d+ commits .*too little room.*--force`, r.refusePromotion(heir))
			if isForced {
				require.NotZero(t, r.promote(heir, "--force").Omitted)
				return
			}
			require.NoError(t, os.Remove(ballast))
			require.Zero(t, r.promote(heir).Omitted)
			r.requireDraftReturns(heir, moment)
		})
	}
}

func TestAPromotionGivesUpNoCommitThatASilentSourceMayHave(t *testing.T) {
	r, moment := withADeletedBranchOnOneReplica(t, false)
	elder, heir := r.Node("elder"), r.Node("heir")
	require.Regexp(t, `could not copy \d+ commits .*--force`, r.refusePromotion(heir, "--survivor", r.stopBehindSilentPeerPort(elder)))
	require.NoError(t, elder.Start())
	r.status(elder)
	r.promote(heir)
	r.requireDraftReturns(heir, moment)
}

func TestAPromotionAsksTheReplicasForOldCommitsWhileEveryRelayIsDown(t *testing.T) {
	r, moment := withADeletedBranchOnOneReplica(t, false)
	require.NoError(t, r.Node("keeper").Stop())
	r.promote(r.Node("heir"))
	r.requireDraftReturns(r.Node("heir"), moment)
}
