package server

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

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

// answerToLogin first asks for TLS, with the capabilities beforeTLS, unless those are zero.
func (s testServer) answerToLogin(t *testing.T, beforeTLS, capabilities uint32, rest string) string {
	conn, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	start := func(capabilities uint32) string {
		return number(capabilities|vitess.CapabilityClientProtocol41|vitess.CapabilityClientSecureConnection) +
			string(make([]byte, 28))
	}
	c, sequence := rawClient{conn, t}, byte(1)
	c.read()
	if beforeTLS != 0 {
		c.write(sequence, start(beforeTLS))
		c, sequence = rawClient{tls.Client(conn, &tls.Config{InsecureSkipVerify: true}), t}, 2
	}
	c.write(sequence, start(capabilities)+rest)
	return c.read()
}

func TestAClientWithoutPluginsIsToldToUpgrade(t *testing.T) {
	strict, lax := serve(t, Options{Node: newNode(t), Users: &testUsers{}, TLS: selfSigned()}), serveWithoutTLS(t)
	for _, server := range []testServer{strict, lax} {
		for _, ssl := range []uint32{0, vitess.CapabilityClientSSL} {
			assert.Equal(t, "error 1251 08004", server.answerToLogin(t, ssl, ssl, "reader\x00\x14"+string(make([]byte, 20))))
		}
	}
}

func TestAClientThatInsistsOnCompressionIsRefused(t *testing.T) {
	const (
		zlib, zstd, ssl = 1 << 5, 1 << 26, vitess.CapabilityClientSSL
		// MySQL's library names these to any server: session tracking, query attributes and further factors.
		harmless                = 1<<23 | 1<<27 | 1<<28
		root, ok, noCompression = "root\x00\x00", `^\x00`, "^error 3922"
	)
	plain, secure := serve(t, Options{Node: newNode(t)}), serve(t, Options{Node: newNode(t), TLS: selfSigned()})
	for name, login := range map[string]struct {
		server                  testServer
		beforeTLS, capabilities uint32
		rest, answer            string
	}{
		"zlib":                  {plain, 0, zlib, root, noCompression},
		"zstd":                  {plain, 0, zstd, root + "\x03", noCompression},
		"zlib, with TLS":        {secure, ssl | zlib, ssl | zlib, root, noCompression},
		"zstd, only inside TLS": {secure, ssl, ssl | zstd, root + "\x03", noCompression},
		"zlib, only before TLS": {secure, ssl | zlib, ssl, root, noCompression},
		"others":                {secure, ssl | harmless, ssl | harmless, root, ok},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Regexp(t, login.answer, login.server.answerToLogin(t, login.beforeTLS, login.capabilities, login.rest))
		})
	}
}
