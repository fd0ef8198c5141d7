package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const patience = 30 * time.Second

func eventually(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, patience, 2*time.Millisecond)
}

// testUsers have the password "secret", but for "open".
type testUsers struct{ roles sync.Map }

func (u *testUsers) Login(name, password string) (func() *access.Rights, error) {
	rights := func() *access.Rights {
		role, _ := u.roles.LoadOrStore(name, access.None)
		return access.Holding(name, role.(access.Role))
	}
	if rights().Role != access.None && (password == "secret" && name != "open" || password == "" && name == "open") {
		return rights, nil
	}
	return nil, access.ErrWrongLogin
}

func selfSigned() *tls.Config {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	return &tls.Config{Certificates: certified.TLS.Certificates}
}

func secured(t *testing.T, requireTLS bool) (*testUsers, func(user, password string, useTLS bool) (testClient, error)) {
	users := &testUsers{}
	for name, role := range map[string]access.Role{
		"admin": access.Admin, "writer": access.ReadWrite, "reader": access.ReadOnly, "open": access.ReadOnly,
	} {
		users.roles.Store(name, role)
	}
	server := serve(t, Options{Node: newNode(t), Users: users, RequireTLS: requireTLS, TLS: selfSigned()})
	return users, func(user, password string, useTLS bool) (testClient, error) {
		return server.dial(func(c *mysql.Config) {
			c.User, c.Passwd = user, password
			if useTLS {
				c.TLSConfig = "skip-verify"
			}
		})
	}
}

func TestLogin(t *testing.T) {
	_, optional := secured(t, false)
	_, required := secured(t, true)
	for _, attempt := range []struct {
		user, password   string
		useTLS, required bool
		refusal          string
	}{
		{user: "reader", password: "secret", useTLS: true},
		{user: "open", useTLS: true},
		{user: "open"},
		{user: "reader", password: "wrong", useTLS: true, refusal: "1045"},
		{user: "reader", useTLS: true, refusal: "1045"},
		{user: "reader", refusal: "1045"},
		{user: "nobody", password: "secret", useTLS: true, refusal: "1045"},
		{user: "reader", password: "secret", refusal: "only over TLS"},
		{user: "open", required: true, refusal: "3159"},
	} {
		login := optional
		if attempt.required {
			login = required
		}
		_, err := login(attempt.user, attempt.password, attempt.useTLS)
		if attempt.refusal == "" {
			assert.NoError(t, err, "%+v", attempt)
		} else {
			assert.ErrorContains(t, err, attempt.refusal, "%+v", attempt)
		}
	}
}

func TestRights(t *testing.T) {
	users, login := secured(t, true)
	as := func(user string) testClient {
		client, err := login(user, "secret", true)
		require.NoError(t, err)
		return client
	}
	admin, writer, reader := as("admin"), as("writer"), as("reader")
	writer.must("CREATE DATABASE db", "USE db", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
	reader.must("USE db", "CALL dolt_checkout('main')", "SET sql_mode = ''",
		"PREPARE p FROM 'DELETE FROM t WHERE id = 1'")
	for _, write := range []string{
		"DELETE FROM t", "EXECUTE p", "DROP TABLE t", "CALL dolt_branch('x')", "CREATE DATABASE mine",
	} {
		reader.refused(write, 1227, "read-write")
	}
	for _, action := range []string{
		"DROP DATABASE db", "SET GLOBAL max_connections = 1", "SET @@global.autocommit = 0",
		"SET PERSIST autocommit = 0",
		"KILL " + reader.ask("SELECT CONNECTION_ID()"),
	} {
		writer.refused(action, 1227, "admin")
	}
	writer.expect("SELECT user FROM information_schema.processlist", "writer")
	admin.expect("SELECT COUNT(*) FROM information_schema.processlist", "3")

	writer.must("BEGIN", "INSERT INTO t VALUES (2)")
	users.roles.Store("writer", access.ReadOnly)
	writer.refused("COMMIT", 1227, "read-write")
	reader.expect("SELECT id FROM t WHERE id > 0", "1")
	users.roles.Store("reader", access.None)
	reader.refused("SELECT id FROM t WHERE id > 0", 1045, "")
	reader.refused("SELECT 1", 1045, "")
}

func TestPreparedStatements(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.expect("CALL dolt_branch(?, ?)", "0", "x", "main")
	c.expect("INSERT INTO `db/x`.t VALUES (?, ?)", "", 3, nil)
	c.expect("SELECT id, v FROM t AS OF ? WHERE id >= ?", "2,20; 3,NULL", "x", 2)
	c.expect("SELECT name FROM dolt_branches WHERE name = ?", "x", "x")

	read, err := c.PrepareContext(t.Context(), "SELECT SUM(v) FROM t WHERE id < ?")
	require.NoError(t, err)
	defer func() { _ = read.Close() }()
	for _, want := range []int{30, 32} {
		var sum int
		require.NoError(t, read.QueryRow(9).Scan(&sum))
		require.Equal(t, want, sum)
		c.must("UPDATE t SET v = v + 1")
	}
}

func TestManyStatementsInOneText(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().refused("SELECT v FROM t WHERE id = 1; DROP TABLE t", 1064, "")
	c, err := server.dial(func(c *mysql.Config) { c.DBName, c.MultiStatements = "db", true })
	require.NoError(t, err)
	c.expect("SET @@relaychain_min_position = 2; UPDATE t SET v = 11; SELECT v FROM t WHERE id = 1; ", "11")
}

func TestLongResults(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 1024) SELECT i, " +
		"i FROM n")
	for _, query := range []string{"SELECT id FROM t", "SELECT id + 0 FROM t"} {
		require.Len(t, strings.Split(c.ask(query), ";"), 1024)
		require.Len(t, strings.Split(c.ask(query+" WHERE id > ?", 1), ";"), 1023)
	}
	c.refused("SELECT IF(id < 900, id, hashof('nowhere')) FROM t", 1049, "nowhere")
}

func TestLimits(t *testing.T) {
	t.Run("connections and handshakes", func(t *testing.T) {
		server := serve(t, Options{Node: newNode(t), Limits: Limits{MaxConnections: 1}})
		first := server.connect("")
		_, err := server.dial(func(*mysql.Config) {})
		require.ErrorContains(t, err, "1040")
		first.expect("SELECT 1", "1")

		server = serve(t, Options{Node: newNode(t), Limits: Limits{HandshakeTimeout: 20 * time.Millisecond}})
		silent, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		require.NoError(t, silent.SetDeadline(time.Now().Add(patience)))
		_, err = io.Copy(io.Discard, silent)
		require.NoError(t, err, "the server hangs up")
		require.NoError(t, silent.Close())
	})
	t.Run("sizes", func(t *testing.T) {
		server := serve(t, Options{Node: newNode(t), Limits: Limits{MaxPacket: 1 << 18, MaxTransactionBytes: 1 << 16}})
		c := server.withTable()
		c.refused("SELECT '"+strings.Repeat("x", 1<<18)+"'", 1153, "max_allowed_packet")
		c.refused("SELECT 1"+strings.Repeat("+1", 100_000), 1064, "deep")
		c.refused("SELECT 1, 2"+strings.Repeat(" UNION SELECT 1,2", 15_000)+"+"+strings.Repeat("(", 6000), 1064, "deep")
		c.expect("SELECT COUNT(*) FROM t WHERE v IN (10"+strings.Repeat(",-1", 30_000)+")", "1")
		c.refused("INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 9000) "+
			"SELECT i, i FROM n", 1197, "too large")
		roomy := serve(t, Options{Node: newNode(t)}).connect("")
		require.Contains(t, roomy.ask("SELECT ?"+strings.Repeat("+1", 1<<20), 1), "error 1153")
		require.Contains(t, c.ask("SELECT '"+strings.Repeat("x", 1<<20)+"'"), "error: ", "the connection is cut")
		server.connect("db").expect("SELECT COUNT(*), @@max_allowed_packet FROM t", "2,262144")
	})
	t.Run("age", func(t *testing.T) {
		node := newNode(t)
		serve(t, Options{Node: node}).withTable()
		c := serve(t, Options{Node: node, Limits: Limits{MaxTransactionAge: time.Second}}).connect("db")
		c.must("BEGIN", "DELETE FROM t")
		eventually(t, func() bool { return node.Open() == 0 })
		c.refused("COMMIT", 1213, "maximum age")
		c.refused("SELECT SLEEP(1000)", 1213, "maximum age")
		c.expect("SELECT COUNT(*) FROM t", "2")
	})
}

func TestStatementsEnd(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	admin := server.withTable()
	sleeping := func() string {
		return admin.ask("SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'SELECT SLEEP%'")
	}

	c, answer := server.connect("db"), make(chan string)
	id := c.ask("SELECT CONNECTION_ID()")
	go func() { answer <- c.ask("SELECT SLEEP(1000) FROM t") }()
	eventually(t, func() bool { return sleeping() == "1" })
	admin.must("KILL QUERY " + id)
	require.Contains(t, <-answer, "error 1317")

	// The driver hangs up when its context ends.
	ctx, hangUp := context.WithCancel(t.Context())
	go func() {
		_, err := c.ExecContext(ctx, "SELECT SLEEP(1000) FROM t")
		answer <- fmt.Sprint(err)
	}()
	eventually(t, func() bool { return sleeping() == "1" })
	hangUp()
	<-answer
	eventually(t, func() bool { return sleeping() == "0" && node.Open() == 0 })
}

func TestShutdownLetsAWriteFinish(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	writer, idle := server.withTable(), server.connect("db")
	idle.must("BEGIN", "DELETE FROM t")
	var stopped sync.WaitGroup
	var clean atomic.Bool
	onSubmit(node, func() {
		stopped.Go(func() { clean.Store(server.Shutdown(context.Background()) == nil) })
		assert.Eventually(t, func() bool { return server.Stats().Connections == 1 }, patience, time.Millisecond)
	})
	writer.must("INSERT INTO t VALUES (3, 30)")
	stopped.Wait()
	require.True(t, clean.Load())
	serve(t, Options{Node: node}).connect("db").expect("SELECT COUNT(*) FROM t", "3")
}

func TestSessionsSeeTheirOwnSchemas(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	var group sync.WaitGroup
	for _, name := range []string{"x", "y", "z"} {
		c.must("CALL dolt_branch('"+name+"')", "ALTER TABLE `db/"+name+"`.t ADD COLUMN "+name+" INT")
		reader := server.connect("db/" + name)
		group.Go(func() {
			for range 10 {
				assert.Equal(t, "id; v; "+name,
					reader.ask("SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE()"))
				assert.Equal(t, "t",
					reader.ask("SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE()"))
			}
		})
	}
	group.Wait()
}

func TestADatabaseWithOnlyATagHasNoTablesToList(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	head, err := chunk.ParseAddr(c.ask("SELECT hashof('main')"))
	require.NoError(t, err)
	require.NoError(t, node.Load(t.Context(), nil, "tagged", map[string]chunk.Addr{refname.Tag("v1"): head}))
	c.expect("SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema <> "+
		"'information_schema'", "db,t")
	c.must("SELECT * FROM information_schema.columns", "SELECT * FROM information_schema.views")
	c.expect("SELECT v FROM `tagged/v1`.t WHERE id = 1", "10")
}

func TestSavepointsAreBounded(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("BEGIN")
	for i := range 1024 {
		c.must(fmt.Sprint("SAVEPOINT p", i))
	}
	c.refused("SAVEPOINT more", 1105, "1024 savepoints")
	c.must("SAVEPOINT p7", "RELEASE SAVEPOINT p7", "SAVEPOINT more", "COMMIT")
}
