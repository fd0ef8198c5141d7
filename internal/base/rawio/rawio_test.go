package rawio_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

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
