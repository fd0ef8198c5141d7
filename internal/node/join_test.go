package node

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestNoCertificateHasTheHostOfAListedNode(t *testing.T) {
	t.Parallel()
	certified := func(host, name, peer string) bool {
		member := status.Member{Node: status.Node{Self: status.Self{Name: name, Peer: peer}}}
		return isCallersAlone(&http.Request{RemoteAddr: host + ":5"}, host, status.Cluster{Nodes: []status.Member{member}})
	}
	assert.True(t, certified("192.0.2.1", "relay-1", "192.0.2.2:7401"))
	assert.False(t, certified("192.0.2.1", "relay-1", "192.0.2.1:7401"))
	assert.False(t, certified("192.0.2.1", "relay-1", ""), "a node that has not reported")
	assert.True(t, certified("192.0.2.1", "web.abcdefgh", "192.0.2.1:7401"), "a pod's address is used again")
	assert.True(t, certified("127.0.0.1", "relay-1", "127.0.0.1:7401"))
}

func TestWhichUpstreamsANewLeaderGivesOut(t *testing.T) {
	t.Parallel()
	unheard := func(name string, role status.Role, peer string) status.Member {
		return status.Member{Age: -1, Node: status.Node{Self: status.Self{Name: name, Role: role, Peer: peer}}}
	}
	cluster := status.Cluster{
		Nodes: []status.Member{
			unheard("primary", status.Primary, "p:1"), unheard("due", status.Relay, "d:1"),
			unheard("silent", status.Relay, "s:1"), unheard("never-reported", status.Relay, ""),
		},
		Problems: []status.Problem{{Kind: status.Silent, About: "silent"}},
	}
	given := func(names ...string) []string {
		addresses, err := upstreamsFor(cluster, names)
		assert.NoError(t, err)
		return addresses
	}
	assert.Equal(t, []string{"d:1"}, given())
	assert.Equal(t, []string{"s:1"}, given("silent", "never-reported"))
	_, err := upstreamsFor(cluster, []string{"never-reported"})
	assert.ErrorContains(t, err, "not known")
}
