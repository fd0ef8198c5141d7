package wire

import (
	"bufio"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
)

const (
	protocolVersion = 10
	// loginBytes is what a client may send in one step before it has logged in.
	loginBytes = 64 << 10
	// serverCollation is utf8mb4_0900_ai_ci, by which MySQL 8 announces utf8mb4.
	serverCollation = 255
	nativePlugin    = "mysql_native_password"
	sha2Plugin      = "caching_sha2_password"

	moreDataPacket   = 0x01
	wantPassword     = 0x04
	authSwitchPacket = 0xfe

	serverCapabilities = mysql.CapabilityClientLongPassword | mysql.CapabilityClientFoundRows |
		mysql.CapabilityClientLongFlag | mysql.CapabilityClientConnectWithDB | mysql.CapabilityClientLocalFiles |
		mysql.CapabilityClientProtocol41 | mysql.CapabilityClientTransactions | mysql.CapabilityClientSecureConnection |
		mysql.CapabilityClientMultiStatements | mysql.CapabilityClientMultiResults | mysql.CapabilityClientPluginAuth |
		mysql.CapabilityClientConnAttr | mysql.CapabilityClientPluginAuthLenencClientData |
		mysql.CapabilityClientDeprecateEOF | CapabilityPreparedResults
)

// CapabilityPreparedResults is CLIENT_PS_MULTI_RESULTS: a prepared statement may have several results.
const CapabilityPreparedResults = 1 << 18

// compressionCapabilities are CLIENT_COMPRESS and CLIENT_ZSTD_COMPRESSION_ALGORITHM. A client that heeds the greeting
// clears them. Any other would compress all that follows its login, and wait for ever for an answer in kind.
// The other capabilities that are not offered refuse nobody: clients name them to any server, and use them if it agrees.
const compressionCapabilities = 1<<5 | 1<<26

const erWrongCompression = 3922

var errCompression = mysql.NewSQLError(erWrongCompression, mysql.SSUnknownSQLState,
	"this server offers no compression; turn it off in the client")

// ErrPasswordWithoutTLS is for a client that has a password, and no safe way to send it.
var ErrPasswordWithoutTLS = errors.New("a password is accepted only over TLS")

// ErrNoPlugins is for a client that has a password, and knows only MySQL's old challenge.
var ErrNoPlugins = errors.New("the client does not support the authentication protocol caching_sha2_password; " +
	"consider upgrading it")

// Login is who a client says that it is.
type Login struct {
	User, Database string
	// Collation is MySQL's number for the one that the client wants, which also names its character set.
	Collation uint16

	plugin string
	// scrambled is set if the client answered the challenge, which it does not for an empty password.
	scrambled bool
}

func isScramble(response []byte) bool { return len(response) > 1 }

// newChallenge returns 20 random characters. No answer to them is checked, but a sealed password is mixed
// with them.
func newChallenge() string { return rand.Text()[:20] }

// Greet opens the conversation, and goes on inside TLS if config is not nil and the client wishes. A client that insists
// on compression is sent an error.
func (c *Conn) Greet(id uint32, config *tls.Config) (Login, error) {
	offered := uint32(serverCapabilities)
	if config != nil {
		offered |= mysql.CapabilityClientSSL
	}
	challenge := newChallenge()
	c.send(c.compose().byte(protocolVersion).text(mysql.DefaultServerVersion).byte(0).uint32(id).
		text(challenge[:8]).byte(0).uint16(uint16(offered)).byte(serverCollation).uint16(c.Status).
		uint16(uint16(offered >> 16)).byte(byte(len(challenge) + 1)).zeros(10).
		text(challenge[8:]).byte(0).text(nativePlugin).byte(0))
	packet, err := c.readPacket(loginBytes)
	if err != nil {
		return Login{}, err
	}
	first := NewParser(packet)
	wanted := first.Uint32()
	c.Capabilities = wanted & offered
	if !c.Has(mysql.CapabilityClientProtocol41) {
		return Login{}, errors.New("the client's protocol is older than MySQL 4.1")
	}
	if c.Has(mysql.CapabilityClientSSL) {
		c.socket = tls.Server(prebuffered{c.socket, c.in}, config)
		c.in = bufio.NewReaderSize(c.socket, readBuffer)
		if packet, err = c.readPacket(loginBytes); err != nil {
			return Login{}, err
		}
	}
	if last := NewParser(packet); (wanted|last.Uint32())&compressionCapabilities != 0 {
		c.WriteError(errCompression)
		return Login{}, errCompression
	}
	return c.parseLogin(NewParser(packet))
}

// prebuffered keeps the start of the TLS handshake, which may have been read with the packet before it.
type prebuffered struct {
	net.Conn
	in io.Reader
}

func (p prebuffered) Read(b []byte) (int, error) { return p.in.Read(b) }

func (c *Conn) parseLogin(p Parser) (Login, error) {
	p.take(8) // the capabilities, and the largest packet that the client takes
	login := Login{Collation: uint16(p.Byte()), plugin: nativePlugin}
	p.take(23)
	login.User = p.Terminated()
	if c.Has(mysql.CapabilityClientPluginAuthLenencClientData) {
		login.scrambled = isScramble(p.counted())
	} else {
		login.scrambled = isScramble(p.take(uint64(p.Byte())))
	}
	if c.Has(mysql.CapabilityClientConnectWithDB) {
		login.Database = p.Terminated()
	}
	if c.Has(mysql.CapabilityClientPluginAuth) {
		login.plugin = p.Terminated()
	}
	if c.Has(mysql.CapabilityClientConnAttr) {
		c.Process, c.DumpTool = programIn(p)
	}
	return login, p.Err()
}

// DumpTool tells the programs apart that dump over one connection.
type DumpTool int

// MariaDB's tool may call itself mysqldump too, but has a library of its own.
const (
	NoDumpTool DumpTool = iota
	MySQLDump
	MariaDBDump
)

// programIn reads a client's attributes. They only describe it, so missing or damaged ones refuse no login.
func programIn(p Parser) (process string, _ DumpTool) {
	var id, program, library string
	for attributes := NewParser(p.counted()); len(attributes.rest) > 0; {
		switch name, value := attributes.counted(), attributes.counted(); string(name) {
		case "_pid":
			id = string(value)
		case "program_name":
			program = string(value)
		case "_client_name":
			library = string(value)
		}
	}
	switch {
	case program == "mysqldump" && library == "libmysql":
		return "", MySQLDump
	case program == "mysqldump" || program == "mariadb-dump":
		return "", MariaDBDump
	case id == "":
		return "", NoDumpTool
	}
	return id + " " + program, NoDumpTool
}

// ParseChangeUser reads what follows the first byte of COM_CHANGE_USER.
func ParseChangeUser(p *Parser) (Login, error) {
	login := Login{User: p.Terminated()}
	login.scrambled = isScramble(p.take(uint64(p.Byte())))
	login.Database = p.Terminated()
	if len(p.rest) > 0 {
		login.Collation = p.Uint16()
	}
	return login, p.Err()
}

// AskPassword gets the password as text, by caching_sha2_password's full exchange. MySQL's challenges would need a
// fast, unsalted hash of it on every node. So without TLS or a key, which may be nil, only an empty one can be had.
func (c *Conn) AskPassword(login Login, key *rsa.PrivateKey) (string, error) {
	secure, plugin, challenge := c.Has(mysql.CapabilityClientSSL), nativePlugin, newChallenge()
	sealed := !secure && key != nil && (login.scrambled || login.plugin != nativePlugin)
	if secure || sealed {
		plugin = sha2Plugin
	}
	// A client that began with another plugin than the greeting's may have held its answer back.
	if c.Has(mysql.CapabilityClientPluginAuth) && (login.plugin != plugin || sealed || secure && !login.scrambled) {
		c.send(c.compose().byte(authSwitchPacket).text(plugin).byte(0).text(challenge).byte(0))
		response, err := c.readPacket(loginBytes)
		if err != nil {
			return "", err
		}
		login.scrambled = isScramble(response)
	}
	switch {
	case !login.scrambled:
		return "", nil
	case !c.Has(mysql.CapabilityClientPluginAuth):
		return "", ErrNoPlugins
	case !secure && !sealed:
		return "", ErrPasswordWithoutTLS
	}
	c.send(c.compose().byte(moreDataPacket).byte(wantPassword))
	var password []byte
	var err error
	if sealed {
		password, err = c.readSealedPassword(key, challenge)
	} else {
		password, err = c.readPacket(loginBytes)
	}
	return strings.TrimSuffix(string(password), "\x00"), err
}

// Refuse takes the place of Greet for a client that is turned away at once. Such an error has no SQLSTATE.
func (c *Conn) Refuse(number uint16, message string) {
	c.send(c.compose().byte(mysql.ErrPacket).uint16(number).text(message))
}
