package server

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// rawClient speaks the parts of the protocol that Go's driver does not use. Packets are strings.
type rawClient struct {
	net.Conn
	t *testing.T
}

const (
	utf8mb4Collation = 45
	latin1Collation  = 8
	sjisCollation    = 13
	okAndAutocommit  = "\x00\x00\x00\x02\x00\x00\x00"
)

func (s testServer) dialRaw(t *testing.T, collation byte) (c rawClient, answer string) {
	return s.dialRawWith(t, collation, 0)
}

// dialRawWith ends its login with the fields that more capabilities call for.
func (s testServer) dialRawWith(t *testing.T, collation byte, moreCapabilities uint32, fields ...string) (c rawClient, answer string) {
	conn, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	c = rawClient{conn, t}
	c.read()
	const capabilities = mysql.CapabilityClientProtocol41 | mysql.CapabilityClientSecureConnection |
		mysql.CapabilityClientConnectWithDB
	c.write(1, number(capabilities|moreCapabilities)+number(0)+
		string([]byte{collation})+string(make([]byte, 23))+"root\x00\x00db\x00"+strings.Join(fields, ""))
	return c, c.read()
}

func number(n uint32) string { return string(binary.LittleEndian.AppendUint32(nil, n)) }

func (c rawClient) write(sequence byte, packet string) {
	_, err := io.WriteString(c, number(uint32(len(packet))|uint32(sequence)<<24)+packet)
	require.NoError(c.t, err)
}

// read gives an error as "error NUMBER STATE".
func (c rawClient) read() string {
	var header [4]byte
	_, err := io.ReadFull(c, header[:])
	require.NoError(c.t, err)
	packet := make([]byte, binary.LittleEndian.Uint32(header[:])&0xffffff)
	_, err = io.ReadFull(c, packet)
	require.NoError(c.t, err)
	if packet[0] == mysql.ErrPacket {
		return fmt.Sprintf("error %d %s", binary.LittleEndian.Uint16(packet[1:]), packet[4:9])
	}
	return string(packet)
}

func (c rawClient) ask(command byte, rest string) string {
	c.write(0, string([]byte{command})+rest)
	return c.read()
}

func (c rawClient) readToEnd() (packets []string, status uint16) {
	for {
		packet := c.read()
		if packet[0] == mysql.EOFPacket && len(packet) == 5 {
			return packets, binary.LittleEndian.Uint16([]byte(packet[3:]))
		}
		packets = append(packets, packet)
	}
}

// rows reads the rest of a result that has begun with first.
func (c rawClient) rows(first string) string {
	if len(first) > 1 {
		return first
	}
	c.readToEnd()
	rows, _ := c.readToEnd()
	return strings.Join(rows, "|")
}

func (c rawClient) query(text string) string { return c.rows(c.ask(mysql.ComQuery, text)) }

func (c rawClient) prepare(text string) (id string) {
	answer := c.ask(mysql.ComPrepare, text)
	require.Zero(c.t, answer[0], answer)
	for _, count := range []byte{answer[5], answer[7]} {
		if count > 0 {
			c.readToEnd()
		}
	}
	return answer[1:5]
}

func (c rawClient) openCursor(id string) string {
	return c.ask(mysql.ComStmtExecute, id+"\x01"+number(1))
}

// Drivers for JavaScript send a whole number as a DOUBLE, unless its parameter is described as an integer.
func TestAParameterAmongIntegersIsDescribedAsOne(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().must("CREATE TABLE sums (id INT PRIMARY KEY, total BIGINT, share DOUBLE, note TEXT)")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	for statement, want := range map[string][]bool{
		"UPDATE db.sums SET total = total + ? - ?, share = share * ?, note = ?":                         {true, true, false, false},
		"INSERT INTO db.sums (id) VALUES (?) ON DUPLICATE KEY UPDATE total = total + ?":                 {false, true},
		"INSERT INTO db.sums (id, total) SELECT id + ?, (SELECT MAX(total) * ? FROM db.sums) FROM db.t": {true, true},
		"UPDATE db.sums SET total = CASE WHEN id = ? THEN ? ELSE total END":                             {false, true},
		"UPDATE db.sums SET total = IF(id = ?, ?, total), id = ? * ?":                                   {false, true, true, true},
		"SELECT total + CASE id WHEN ? THEN ? END, total + ? * ? FROM db.sums":                          {false, true, true, true},
		"SELECT total + ABS(?), total - (-?), share + ? * ? FROM db.sums":                               {true, true, false, false},
		"INSERT INTO db.sums VALUES (?, ? * ?, ? * ?, DEFAULT)":                                         {false, true, true, false, false},
		"SELECT LAG(total, 1, ?) OVER (ORDER BY id) FROM db.sums":                                       {true},
		"SELECT COALESCE(total, ?), IF(id = 1, share, ?), CONCAT(id, ?) FROM db.sums":                   {true, false, false},
	} {
		answer := c.ask(mysql.ComPrepare, statement)
		require.Zero(t, answer[0], answer)
		var whole []bool
		definitions, _ := c.readToEnd()
		for _, definition := range definitions {
			const typeFromEnd, longLong = 6, 8
			whole = append(whole, definition[len(definition)-typeFromEnd] == longLong)
		}
		if answer[5] > 0 {
			c.readToEnd()
		}
		assert.Equal(t, want, whole, statement)
	}
}

func TestValuesCrossTheBinaryProtocolUnchanged(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable()
	c, _ := server.dialRaw(t, utf8mb4Collation)
	for _, value := range []struct{ column, code, encoded, text string }{
		{"DATETIME(6)", "\x0c\x00", "\x0b\xe4\x07\x01\x02\x03\x04\x05" + number(5000), "2020-01-02 03:04:05.005000"},
		{"TIMESTAMP", "\x07\x00", "\x07\xe4\x07\x01\x02\x03\x04\x05", "2020-01-02 03:04:05"},
		{"DATE", "\x0a\x00", "\x04\x01\x00\x01\x01", "0001-01-01"},
		{"TIME(6)", "\x0b\x00", "\x0c\x01" + number(2) + "\x01\x02\x03" + number(5), "-49:02:03.000005"},
		{"TINYINT", "\x01\x00", "\x80", "-128"},
		{"SMALLINT UNSIGNED", "\x02\x80", "\xff\xff", "65535"},
		{"MEDIUMINT", "\x09\x00", "\x00\x00\x80\xff", "-8388608"},
		{"BIGINT UNSIGNED", "\x08\x80", strings.Repeat("\xff", 8), "18446744073709551615"},
		{"YEAR", "\x0d\x00", "\x6b\x08", "2155"},
		{"FLOAT", "\x04\x00", "\x00\x00\xc0\x3f", "1.5"},
		{"DECIMAL(25, 2)", "\xf6\x00", "\x17-1234567890123456789.05", "-1234567890123456789.05"},
		{"BIT(8)", "\xfc\x00", "\x01\xc8", "\xc8"},
		{"VARBINARY(3)", "\xfd\x00", "\x03\x00\xff'", "\x00\xff'"},
	} {
		c.query("DROP TABLE IF EXISTS v")
		c.query("CREATE TABLE v (v " + value.column + ")")
		insert := c.prepare("INSERT INTO v SELECT ? FROM t WHERE id = 1 AND ':value' <> '?'")
		answer := c.ask(mysql.ComStmtExecute, insert+"\x00"+number(1)+"\x00\x01"+value.code+value.encoded)
		require.Equal(t, "\x00\x01", answer[:2], "%s: %s", value.column, answer)
		assert.Equal(t, value.text, c.query("SELECT v FROM v")[1:], value.column)
		row := c.rows(c.ask(mysql.ComStmtExecute, c.prepare("SELECT v FROM v")+"\x00"+number(1)))
		assert.Equal(t, "\x00\x00"+value.encoded, row, value.column)
	}
}

func TestAnAnswerCountsTheWarningsThatAreNotListedToo(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable()
	c, _ := server.dialRaw(t, utf8mb4Collation)
	const warningsAt = 5 // in an OK without affected rows
	for _, duplicates := range []int{1024, 1025, 3, 70_000} {
		answer := c.query("INSERT IGNORE INTO t VALUES (1, 1)" + strings.Repeat(",(1,1)", duplicates-1))
		assert.Equal(t, number(uint32(min(duplicates, 65_535)))[:2], answer[warningsAt:][:2], duplicates)
	}
}

func TestValuesLongerThanAFrame(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	const frame = 1<<24 - 1
	for _, size := range []int{frame - 6, frame - 4, frame + 1} {
		// The first two sizes fill a frame exactly, one in each protocol.
		value := strings.Repeat("x", size)
		assert.True(t, value == c.ask("SELECT REPEAT('x', ?)", size), size)
		assert.True(t, value == c.ask(fmt.Sprintf("SELECT REPEAT('x', %d)", size)), size)
		c.expect("SELECT LENGTH(?)", fmt.Sprint(size), value)
	}
}

func TestCursorsOutlastOtherStatements(t *testing.T) {
	server := serve(t, Options{Node: newNode(t), TempDir: t.TempDir()})
	server.withTable()
	c, _ := server.dialRaw(t, utf8mb4Collation)
	c.query("BEGIN")
	c.query("INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 5000) SELECT " +
		"i, i FROM n")
	all, one := c.prepare("SELECT id FROM t ORDER BY id"), c.prepare("SELECT v FROM t WHERE id = 2")
	for _, id := range []string{all, one} {
		require.Equal(t, "\x01", c.openCursor(id))
		_, status := c.readToEnd()
		require.NotZero(t, status&mysql.ServerCursorExists)
	}
	fetch := func(id string, count uint32) ([]string, bool) {
		c.write(0, string([]byte{mysql.ComStmtFetch})+id+number(count))
		rows, status := c.readToEnd()
		return rows, status&mysql.ServerCursorLastRowSent != 0
	}
	first, ended := fetch(all, 2)
	require.False(t, ended)
	require.Equal(t, okAndAutocommit, c.query("ROLLBACK"))
	rest, ended := fetch(all, 9000)
	require.True(t, ended)
	require.Len(t, rest, 4998)
	for i, row := range slices.Concat(first, rest) {
		require.Equal(t, "\x00\x00"+number(uint32(i+1)), row)
	}
	rows, _ := fetch(one, 5)
	assert.Equal(t, []string{"\x00\x00" + number(20)}, rows)
	assert.Equal(t, "error 1421 HY000", c.ask(mysql.ComStmtFetch, one+number(1)))
	assert.Equal(t, "error 1243 HY000", c.ask(mysql.ComStmtReset, number(99)))
}

func TestErrorsHaveMySQLsNumbersAndStates(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	server.withTable().must("CREATE TABLE e (id INT PRIMARY KEY, n TINYINT NOT NULL CHECK (n >= 0), s VARCHAR(2))",
		"INSERT INTO e VALUES (1, 1, '')")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	for statement, want := range map[string]string{
		"INSERT INTO e VALUES (1, 1, '')":    "1062 23000",
		"INSERT INTO e VALUES (2, NULL, '')": "1048 23000",
		"INSERT INTO e VALUES (2, -1, '')":   "3819 HY000",
		"INSERT INTO e VALUES (2, 300, '')":  "1264 22003",
		"INSERT INTO e VALUES (2, 1, 'abc')": "1406 22001",
		"INSERT INTO e VALUES (2)":           "1136 21S01",
		"SELECT * FROM nowhere":              "1146 42S02",
		"SELECT id FROM e, t":                "1052 23000",
		"SELECT (SELECT id FROM t)":          "1242 21000",
	} {
		assert.Equal(t, "error "+want, c.query(statement), statement)
	}
	update := c.prepare("UPDATE t SET v = v + 1")
	node.SetFaults(repotest.Faults{AfterSubmit: repo.ErrUnknownOutcome})
	assert.Equal(t, "error 1180 08007", c.openCursor(update))
}

func TestResetAndChangeOfUserStartAfresh(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable()
	c, _ := server.dialRaw(t, utf8mb4Collation)
	for command, rest := range map[byte]string{mysql.ComResetConnection: "", comChangeUser: "root\x00\x00db\x00"} {
		id := c.prepare("SELECT 1")
		c.query("SET autocommit = 0, @kept = 1")
		c.query("DELETE FROM t")
		assert.Equal(t, okAndAutocommit, c.ask(command, rest))
		assert.Equal(t, "\xfb\x012", c.query("SELECT @kept, COUNT(*) FROM t"))
		assert.Equal(t, "error 1243 HY000", c.openCursor(id))
	}
}

func TestChangeOfUserNeedsThePassword(t *testing.T) {
	node, users := newNode(t), &testUsers{}
	serve(t, Options{Node: node}).withTable()
	users.roles.Store("admin", access.Admin)
	c, _ := serve(t, Options{Node: node, Users: rootIsOpen{users}}).dialRaw(t, utf8mb4Collation)
	assert.Equal(t, "error 1045 28000", c.ask(comChangeUser, "admin\x00\x00db\x00"))
	_, err := c.Read(make([]byte, 1))
	assert.ErrorIs(t, err, io.EOF)
}

type rootIsOpen struct{ access.Authenticator }

func (u rootIsOpen) Login(name, password string) (func() *access.Rights, error) {
	if name == "root" {
		return access.Fixed(name, access.ReadOnly), nil
	}
	return u.Authenticator.Login(name, password)
}

func TestCharacterSets(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	judge := server.withTable()
	judge.must("CREATE TABLE words (s VARCHAR(9), b BLOB)")
	byLogin, _ := server.dialRaw(t, latin1Collation)
	bySet, _ := server.dialRaw(t, utf8mb4Collation)
	bySet.query("SET NAMES latin1")
	for _, c := range []rawClient{byLogin, bySet} {
		c.query("INSERT INTO words (s) VALUES ('caf\xe9\x80')")
		c.ask(mysql.ComStmtExecute,
			c.prepare("INSERT INTO words (s) VALUES (?)")+"\x00"+number(1)+"\x00\x01\xfd\x00\x01\xfc")
		assert.Equal(t, "\x05caf\xe9\x80", c.query("SELECT s FROM words WHERE s LIKE '%\xe9%'"))
		assert.Equal(t, "error 1235 42000", c.query("INSERT INTO words (b) VALUES ('\xe9')"))
		assert.Equal(t, "error 1235 42000", c.query("SELECT LENGTH('\xe9')"))
		assert.Equal(t, "error 1115 42000", c.query("SET NAMES utf16"))
		judge.expect("SELECT s FROM words ORDER BY s", "café€; ü")
		judge.must("TRUNCATE words")
	}
	judge.must("CREATE TABLE names (id INT PRIMARY KEY, s VARCHAR(9), b VARBINARY(9))",
		"INSERT INTO names VALUES (1, 'é東', 'é')")
	const lookup = "SELECT s, b FROM names WHERE id = 1"
	before := server.Stats().Direct
	assert.Equal(t, "\x02\xe9?\x02é", byLogin.query(lookup))
	judge.expect(lookup, "é東,é")
	assert.Equal(t, before+2, server.Stats().Direct)
	judge.must("CREATE TABLE documents (j JSON)", `INSERT INTO documents VALUES ('"é"')`)
	assert.Equal(t, "\x03\"\xe9\"", byLogin.query("SELECT j FROM documents"))

	_, answer := server.dialRaw(t, sjisCollation)
	assert.Equal(t, "error 1115 42000", answer)
}

func TestStalledClientsGiveWayToOneThatReads(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	const size, stalled = 24 << 20, 3
	c.must("CREATE TABLE big (id INT PRIMARY KEY, b LONGBLOB)",
		fmt.Sprintf("INSERT INTO big VALUES (1, REPEAT('x', %d))", size))
	runtime.GC()
	var now runtime.MemStats
	runtime.ReadMemStats(&now)
	// The limit is high enough to stop no statement, and other clients are made to hold all but two values' worth.
	limit := int64(now.Sys) + 4<<30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	var others memory.Client
	memory.Leaving.Count(&others, limit/memory.PoolPart-size*5/2)
	defer memory.Leaving.Release(&others)
	for range stalled {
		raw, _ := server.dialRaw(t, utf8mb4Collation)
		raw.write(0, string([]byte{mysql.ComQuery})+"SELECT b FROM big WHERE id = 1")
	}
	eventually(t, func() bool { return server.Stats().Connections < 1+stalled })
	assert.Len(t, c.ask("SELECT b FROM big"), size)
}

func TestAnErrorAfterBinaryRowsKeepsTheConnection(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 1024) SELECT i, " +
		"i FROM n")
	assert.Contains(t, c.ask("SELECT IF(id < ?, id, hashof('nowhere')) FROM t", 900), "error 1049")
	c.expect("SELECT COUNT(*) FROM t", "1024")
}

// A driver then sends a negative amount as a DOUBLE, and the sum may fall below zero.
func TestAParameterBesideAnUnsignedColumnIsDescribedAsUnsigned(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().must("CREATE TABLE stock (id INT PRIMARY KEY, n INT UNSIGNED)")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	require.Zero(t, c.ask(mysql.ComPrepare, "UPDATE db.stock SET n = GREATEST(n + ?, 0), id = id + ?")[0])
	var unsigned []bool
	definitions, _ := c.readToEnd()
	for _, definition := range definitions {
		const flagsFromEnd, unsignedFlag = 5, 32
		unsigned = append(unsigned, definition[len(definition)-flagsFromEnd]&unsignedFlag != 0)
	}
	assert.Equal(t, []bool{true, false}, unsigned)
}
