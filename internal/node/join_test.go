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
