package faultnet_test

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// link is a proxy in front of a listener that the test owns.
type link struct {
	*faultnet.Proxy
	target net.Listener
}

func newLink(t *testing.T) link {
	target, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy, err := faultnet.Listen(target.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, proxy.Close())
		require.NoError(t, target.Close())
	})
	return link{proxy, target}
}

func (l link) dial(t *testing.T) net.Conn {
	conn, err := net.Dial("tcp", l.Addr())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (l link) connect(t *testing.T) (dialler, target net.Conn) {
	dialler = l.dial(t)
	target, err := l.target.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = target.Close() })
	return dialler, target
}

func send(t *testing.T, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func receive(t *testing.T, conn net.Conn, n int) string {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	buffer := make([]byte, n)
	_, err := io.ReadFull(conn, buffer)
	require.NoError(t, err)
	return string(buffer)
}

func requireSilent(t *testing.T, conn net.Conn) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func requireClosed(t *testing.T, conn net.Conn) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestForwardsAndCounts(t *testing.T) {
	l := newLink(t)
	dialler, target := l.connect(t)
	send(t, dialler, "ping")
	require.Equal(t, "ping", receive(t, target, 4))
	send(t, target, "answer")
	require.NoError(t, target.Close())
	require.Equal(t, "answer", receive(t, dialler, 6))
	requireClosed(t, dialler)
	require.EqualValues(t, 4, l.Bytes(faultnet.Up))
	require.EqualValues(t, 6, l.Bytes(faultnet.Down))
}

func TestDelayAndCapHoldBytesBack(t *testing.T) {
	for name, conditions := range map[string]faultnet.Conditions{
		"delay": {Delay: 100 * time.Millisecond},
		"cap":   {BytesPerSecond: 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLink(t)
			l.Set(conditions)
			dialler, target := l.connect(t)
			start := time.Now()
			send(t, dialler, string(make([]byte, 1000)))
			receive(t, target, 1000)
			require.Greater(t, time.Since(start), 90*time.Millisecond)
		})
	}
}

func TestOneWayBlackholeHidesBytesAndCloseUntilHealed(t *testing.T) {
	l := newLink(t)
	dialler, target := l.connect(t)
	l.SetOneWay(faultnet.Down, faultnet.Conditions{Blackhole: true})
	send(t, dialler, "up")
	require.Equal(t, "up", receive(t, target, 2))
	send(t, target, "down")
	require.NoError(t, target.Close())
	requireSilent(t, dialler)

	l.Heal()
	require.Equal(t, "down", receive(t, dialler, 4))
	requireClosed(t, dialler)
}

func TestCutClosesOldAndNewConnections(t *testing.T) {
	l := newLink(t)
	dialler, target := l.connect(t)
	l.Cut()
	requireClosed(t, dialler)
	requireClosed(t, target)
	requireClosed(t, l.dial(t))

	l.Heal()
	dialler, target = l.connect(t)
	send(t, dialler, "again")
	require.Equal(t, "again", receive(t, target, 5))
}

func TestFlipsOneByte(t *testing.T) {
	l := newLink(t)
	dialler, target := l.connect(t)
	l.FlipByte(faultnet.Up)
	send(t, dialler, "\x00")
	require.Equal(t, "\xff", receive(t, target, 1))
	send(t, dialler, "\x00")
	require.Equal(t, "\x00", receive(t, target, 1))
}
