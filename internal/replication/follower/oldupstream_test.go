package follower_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/store"
)

// asOldRelease gives an address at which the origin has no service that loads chunks, until it is upgraded.
func (o *origin) asOldRelease(upgraded *atomic.Bool) string {
	bare := peer.NewServer(o.cluster.Node(o.t, "origin", status.Primary), quiet)
	bare.Handle(peer.Service{Name: "relaychain.chunks.1"}, func(context.Context, *peer.Conn) error { return nil })
	without, _ := peertest.Serve(o.t, bare)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(o.t, err)
	o.t.Cleanup(func() { _ = listener.Close() })
	pass := func(caller net.Conn) {
		defer caller.Close()
		hello, address := make([]byte, 16<<10), o.address
		n, _ := caller.Read(hello)
		loads := bytes.Contains(hello, []byte("relaychain.bulk")) || bytes.Contains(hello, []byte("relaychain.read"))
		if loads && !upgraded.Load() {
			address = without
		}
		server, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, io.MultiReader(bytes.NewReader(hello[:n]), caller))
		}()
		_, _ = io.Copy(caller, server)
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go pass(caller)
		}
	}()
	return listener.Addr().String()
}

func TestANodeIsNotReadyWhileNoUpstreamCanGiveWhatItLacks(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	var upgraded atomic.Bool
	n := o.start("replica", status.Replica, o.asOldRelease(&upgraded))
	o.create("small", 1)
	n.requireCurrent()

	commit := o.graph.Tree(small)
	require.NoError(t, o.store.Apply(t.Context(), store.Batch{Chunks: commit.Chunks}))
	o.set("big", commit.Root, nil)
	eventually(t, func() bool { return n.Status().State == status.Copying }, "it says that it is not ready")
	require.True(t, n.has(status.Incomplete))

	upgraded.Store(true)
	n.requireCurrent()
}
