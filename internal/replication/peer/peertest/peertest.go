// Package peertest makes clusters of credentials and loopback servers for tests.
package peertest

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// Cluster issues credentials that trust one another.
type Cluster struct{ *peer.Authority }

// NewCluster makes a cluster with a random ID.
func NewCluster(t testing.TB) Cluster {
	authority, err := peer.NewAuthority(rand.Text())
	require.NoError(t, err)
	return Cluster{authority}
}

// Node returns the credentials of a node.
func (c Cluster) Node(t testing.TB, name string, role status.Role) *peer.Credentials {
	pair, err := c.Issue(peer.Identity{Name: name, Role: role})
	require.NoError(t, err)
	credentials, err := peer.NewCredentials(c.Cert, pair.Cert, pair.Key)
	require.NoError(t, err)
	return credentials
}

// Serve runs server on a free loopback port until stop is called or the test ends.
func Serve(t testing.TB, server *peer.Server) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- server.Serve(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-done)
	})
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}
