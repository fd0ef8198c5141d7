package faultnet_test

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAConnectionInMemoryBehavesAsASocket(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), _ error) {
		var network faultnet.Memory
		listener, err := network.Listen()
		if err == nil {
			near, err = network.Dial(t.Context(), listener.Addr().String())
		}
		if err == nil {
			far, err = listener.Accept()
		}
		return near, far, func() { _, _, _ = near.Close(), far.Close(), listener.Close() }, err
	})
}

func TestAClosedListenerInMemoryHangsUpAndRefuses(t *testing.T) {
	var network faultnet.Memory
	listener, err := network.Listen()
	require.NoError(t, err)
	waiting, err := network.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	_, err = waiting.Write([]byte("hello"))
	require.ErrorIs(t, err, syscall.EPIPE)
	_, err = network.Dial(t.Context(), listener.Addr().String())
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
