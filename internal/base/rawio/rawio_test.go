package rawio_test

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/relaychain/relaychain/internal/base/rawio"
)

func TestItBehavesAsAnyConn(t *testing.T) {
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		if server, err = listener.Accept(); err != nil {
			return nil, nil, nil, errors.Join(err, client.Close())
		}
		return rawio.Wrap(client), rawio.Wrap(server), func() { _, _ = client.Close(), server.Close() }, nil
	})
}

func TestReadCachedGivesAllOrSaysNo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("0123456789"), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()

	p := make([]byte, 4)
	require.False(t, rawio.ReadCached(file.Fd(), p, 8), "past the end")
	require.False(t, rawio.ReadCached(file.Fd(), p, 1<<32+3), "past the end, beyond 32 bits")
	if !rawio.ReadCached(file.Fd(), p, 3) {
		t.Skip("this filesystem cannot read without waiting")
	}
	require.Equal(t, "3456", string(p))
}

func TestLingeringEndsWithInputOrTimeAndTakesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server := rawio.Wrap(accepted)
	defer server.Close()

	rawio.Linger(server, time.Millisecond)
	_, err = client.Write([]byte("next"))
	require.NoError(t, err)
	rawio.Linger(server, time.Hour)
	require.NoError(t, client.Close())
	got, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "next", string(got))
	rawio.Linger(server, time.Hour)
}
