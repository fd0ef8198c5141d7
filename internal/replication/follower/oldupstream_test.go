package follower_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/store"
)

// serveChunksAsOldRelease answers as release 1252a5d does, in frames of one chunk.
func (o *origin) serveChunksAsOldRelease(_ context.Context, conn *peer.Conn) error {
	for {
		_, request, err := conn.Receive()
		if err != nil {
			return err
		}
		for addr := range slices.Chunk(request[8:], chunk.AddrSize) {
			view := o.store.View()
			packed, _ := view.Peek(chunk.Addr(addr)) // one that it lacks has length zero
			view.Release()
			if err := conn.Send(3, codec.AppendBytes(nil, packed)); err != nil {
				return err
			}
		}
	}
}

// asOldRelease gives an address at which the origin has only the old service for chunks, until it is upgraded.
func (o *origin) asOldRelease(upgraded *atomic.Bool) string {
	bare := peer.NewServer(o.cluster.Node(o.t, "origin", status.Primary), quiet)
	bare.Handle(peer.Service{Name: "relaychain.chunks.1", Callers: peer.Everyone}, o.serveChunksAsOldRelease)
	without, _ := peertest.Serve(o.t, bare)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(o.t, err)
	o.t.Cleanup(func() { _ = listener.Close() })
	pass := func(caller net.Conn) {
		defer caller.Close()
		hello, address := make([]byte, 16<<10), o.address
		n, _ := caller.Read(hello)
		loads := slices.ContainsFunc([]string{"bulk", "read", "copy", "chunks"},
			func(service string) bool { return bytes.Contains(hello, []byte("relaychain."+service)) })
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

func TestANodeGetsWhatItLacksFromAnUpstreamOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	var upgraded atomic.Bool
	relay := o.start("relay", status.Relay, o.asOldRelease(&upgraded))
	replica := o.start("replica", status.Replica, relay.address)
	o.create("small", 1)
	replica.requireCurrent()

	for _, name := range []string{"before", "after"} {
		commit := o.graph.Tree(small)
		require.NoError(t, o.store.Apply(t.Context(), store.Batch{Chunks: commit.Chunks}))
		o.set(name, commit.Root, nil) // the entry has none of the chunks
		replica.requireCurrent()
		relay.requireCurrent()
		upgraded.Store(true)
	}
}
