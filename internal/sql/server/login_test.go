package server

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/access"
)

func serveWithoutTLS(t *testing.T) testServer {
	users := &testUsers{}
	users.roles.Store("reader", access.ReadOnly)
	users.roles.Store("open", access.ReadOnly)
	return serve(t, Options{
		Node: newNode(t), Users: users, TLS: selfSigned(), PasswordsWithoutTLS: true,
	})
}

func TestAPasswordMayBeAllowedWithoutTLS(t *testing.T) {
	server := serveWithoutTLS(t)
	for _, attempt := range []struct{ user, password, tls, refusal string }{
		{user: "reader", password: "secret"},
		{user: "reader", password: "secret", tls: "skip-verify"},
		{user: "open"},
		{user: "reader", refusal: "1045"},
		{user: "reader", password: strings.Repeat("secret", 9), refusal: "1045"},
	} {
		_, err := server.dial(func(c *mysql.Config) {
			c.User, c.Passwd, c.TLSConfig = attempt.user, attempt.password, attempt.tls
		})
		if attempt.refusal == "" {
			assert.NoError(t, err, "%+v", attempt)
		} else {
			assert.ErrorContains(t, err, attempt.refusal, "%+v", attempt)
		}
	}
}

func TestAClientWithoutPluginsIsToldToUpgrade(t *testing.T) {
	strict, lax := serve(t, Options{Node: newNode(t), Users: &testUsers{}, TLS: selfSigned()}), serveWithoutTLS(t)
	for _, attempt := range []struct {
		server testServer
		useTLS bool
	}{{strict, false}, {strict, true}, {lax, false}, {lax, true}} {
		useTLS := attempt.useTLS
		conn, err := net.Dial("tcp", attempt.server.address)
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
