package testbed

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/proxy"
)

func TestALinkThatNobodyConfiguredIsSlowedAndCounted(t *testing.T) {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	sibling, stranger := listen(), listen()
	n := newNetwork(Links{NodeRate: 10_000, Queue: time.Second})
	defer n.close()
	gateway, err := n.gateway("replica-1", map[string]string{sibling.Addr().String(): "replica-2"})
	require.NoError(t, err)
	socks, err := proxy.SOCKS5("tcp", gateway, nil, proxy.Direct)
	require.NoError(t, err)

	_, err = socks.Dial("tcp", stranger.Addr().String())
	require.Error(t, err, "only nodes can be reached")

	dialler, err := socks.Dial("tcp", sibling.Addr().String())
	require.NoError(t, err)
	defer dialler.Close()
	accepted, err := sibling.Accept()
	require.NoError(t, err)
	start := time.Now()
	_, err = accepted.Write(make([]byte, 1000))
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	got, err := io.ReadAll(dialler)
	require.NoError(t, err)
	require.Len(t, got, 1000)
	require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond)
	require.EqualValues(t, 1000, n.traffic()[Flow{"replica-2", "replica-1"}])
}
