package httpapi

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestARedactedStatusNamesNoBranchOrUser(t *testing.T) {
	relay := status.Node{Self: status.Self{Name: "relay"}, Accounts: map[string]uint32{"secret-user": 1}}
	relay.Keep = `["atlas/secret-branch"]`
	relay.Problems = []status.Problem{
		{Kind: status.MirrorGap, Detail: "atlas: secret-branch may have moved twice"},
		{Kind: status.Unreachable, Detail: "relay cannot follow a:1: secret-branch has moved"},
		{Kind: "of_a_later_release", Detail: "secret"},
	}
	cluster := status.Cluster{
		Leader: "leader", Nodes: []status.Member{{Node: status.Node{Self: status.Self{Name: "leader"}}}, {Node: relay}},
		Problems:  []status.Problem{{Kind: status.Contradicted, Detail: "secret"}},
		Transfers: []status.Transfer{{Refs: []string{"atlas/secret-branch"}}},
	}
	for _, whole := range []Status{Diagnose(relay, cluster, nil), Diagnose(relay, cluster, errors.New("secret"))} {
		before, err := json.Marshal(whole)
		require.NoError(t, err)
		redacted, err := json.Marshal(redactStatus(whole))
		require.NoError(t, err)
		assert.NotContains(t, string(redacted), "secret")
		assert.Contains(t, string(redacted), `"relay cannot follow a:1"`)
		after, err := json.Marshal(whole)
		require.NoError(t, err)
		assert.Equal(t, before, after, "others share what was redacted")
	}
}
