package server

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestAClientWithoutPluginsIsToldToUpgrade(t *testing.T) {
	server := serve(t, Options{Node: newNode(t), Users: &testUsers{}, TLS: selfSigned()})
	for _, useTLS := range []bool{false, true} {
		conn, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		defer conn.Close()
		sequence := byte(1)
		read := func() []byte {
			header := make([]byte, 4)
			_, err := io.ReadFull(conn, header)
			require.NoError(t, err)
			packet := make([]byte, binary.LittleEndian.Uint16(header))
			_, err = io.ReadFull(conn, packet)
			require.NoError(t, err)
			return packet
		}
		write := func(packet []byte) {
			_, err := conn.Write(append([]byte{byte(len(packet)), 0, 0, sequence}, packet...))
			require.NoError(t, err)
			sequence++
		}

		read()
		start := make([]byte, 32)
		binary.LittleEndian.PutUint32(start, vitess.CapabilityClientProtocol41|vitess.CapabilityClientSecureConnection)
		if useTLS {
			start[1] |= vitess.CapabilityClientSSL >> 8
			write(start)
			conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
		}
		write(slices.Concat(start, []byte("reader\x00\x14"), make([]byte, 20)))
		answer := read()
		require.EqualValues(t, vitess.ErrPacket, answer[0], "TLS: %t", useTLS)
		assert.EqualValues(t, 1251, binary.LittleEndian.Uint16(answer[1:]))
	}
}

// GDAL's driver has no option for TLS.
func TestAClientWithoutTLSCanGiveItsPasswordOnLoopback(t *testing.T) {
	_, login := secured(t, false)
	_, err := login("reader", "secret", false)
	knownbug.Open(t, "n2-gdal-cannot-log-in", func(t require.TestingT) { require.NoError(t, err) })
}
