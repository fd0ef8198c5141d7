package server

import (
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// status reads one variable that is a number.
func (c testClient) status(scope, name string) int {
	_, value, _ := strings.Cut(c.ask("SHOW "+scope+" STATUS LIKE '"+name+"'"), ",")
	n, err := strconv.Atoi(value)
	require.NoError(c.t, err, name)
	return n
}

func TestStatusCountsStatementsOfTheSessionAndOfAll(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	watcher := server.withTable()
	for statement, name := range map[string]string{
		"SELECT v FROM t WHERE id = 1":         "Com_select",
		"SELECT MAX(v) + 1 FROM t":             "Com_select",
		"INSERT IGNORE INTO t VALUES (3, 30)":  "Com_insert",
		"INSERT IGNORE INTO t SELECT * FROM t": "Com_insert_select",
		"REPLACE INTO t VALUES (3, 30)":        "Com_replace",
		"UPDATE t SET v = 1 WHERE id = 3":      "Com_update",
		"DELETE FROM t WHERE id = 3":           "Com_delete",
		"BEGIN":                                "Com_begin",
		"COMMIT":                               "Com_commit",
		"ROLLBACK":                             "Com_rollback",
		"SET @@relaychain_min_position = 0":    "Com_set_option",
		"CREATE TABLE IF NOT EXISTS u (a INT)": "Com_create_table",
	} {
		before, c := watcher.status("GLOBAL", name), server.connect("db")
		c.must(statement, statement)
		assert.Equal(t, 2, c.status("SESSION", name), statement)
		assert.Equal(t, 4, c.status("", "Questions"), statement)
		assert.Equal(t, before+2, watcher.status("GLOBAL", name), statement)
		watcher.must("KILL " + strconv.Itoa(watcher.status("", "Connections")))
		assert.Equal(t, before+2, watcher.status("GLOBAL", name), "after the connection of %s has ended", statement)
	}
}

func TestStatusDescribesTheConnections(t *testing.T) {
	server := serve(t, Options{
		Node: newNode(t), TLS: selfSigned(), SlowQuery: func() time.Duration { return time.Nanosecond },
	})
	c := server.withTable()
	secure, err := server.dial(func(c *mysql.Config) { c.TLSConfig = "skip-verify" })
	require.NoError(t, err)
	assert.Regexp(t, "^Ssl_cipher,TLS_.+", secure.ask("SHOW STATUS LIKE 'Ssl_cipher'"))
	secure.expect("SHOW STATUS WHERE Variable_name = 'ssl_version'", "Ssl_version,TLSv1.3")
	c.expect("SHOW STATUS LIKE 'Ssl_cipher'", "Ssl_cipher,")
	c.expect("SHOW GLOBAL STATUS LIKE 'Threads_connected'", "Threads_connected,2")
	assert.Positive(t, c.status("GLOBAL", "Threads_running"))
	assert.Positive(t, c.status("GLOBAL", "Slow_queries"))

	sent, received := c.status("", "Bytes_sent"), c.status("", "Bytes_received")
	c.ask("SELECT ?", strings.Repeat("x", 5000))
	assert.InDelta(t, sent+5000, c.status("", "Bytes_sent"), 1000)
	assert.InDelta(t, received+5000, c.status("", "Bytes_received"), 1000)
	c.expect("SHOW STATUS WHERE Variable_name IN ('Com_stmt_prepare', 'Com_stmt_execute', 'Prepared_stmt_count')",
		"Com_stmt_execute,1; Com_stmt_prepare,1; Prepared_stmt_count,0")

	_, err = server.dial(func(c *mysql.Config) { c.DBName = "missing" })
	require.Error(t, err)
	c.must("KILL " + secure.ask("SELECT CONNECTION_ID()"))
	require.Eventually(t, func() bool {
		return c.ask("SHOW GLOBAL STATUS WHERE Variable_name REGEXP 'Abort|onnect(ed|ions)$' AND Value > 0") ==
			"Aborted_clients,1; Aborted_connects,1; Connections,3; Max_used_connections,3; Threads_connected,1"
	}, time.Minute, time.Millisecond)
	c.expect("SHOW STATUS LIKE 'Innodb%'", "")
}

func TestStatusCountsWhomAFullNodeRefusesAfterTheLoginOrBeforeIt(t *testing.T) {
	server := serve(t, Options{Node: newNode(t), Limits: Limits{MaxConnections: 1, HandshakeTimeout: time.Hour}})
	c := server.connect("")
	refuse := func(count int) {
		_, err := server.dial(func(*mysql.Config) {})
		require.ErrorContains(t, err, "1040")
		assert.Equal(t, count, c.status("GLOBAL", "Connection_errors_max_connections"))
	}
	refuse(1)
	require.Eventually(t, func() bool { return c.status("GLOBAL", "Threads_connected") == 1 }, patience, time.Millisecond)
	for range spareLogins {
		silent, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		defer silent.Close()
	}
	refuse(2)
}

func TestUptimeCountsFromTheStart(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.mu.Lock()
	server.status.started = server.status.started.Add(-time.Hour)
	server.mu.Unlock()
	assert.InDelta(t, 3900, server.withTable().status("GLOBAL", "Uptime"), 300)
	raw, _ := server.dialRaw(t, utf8mb4Collation)
	assert.Regexp(t, `^Uptime: \d{4}  Threads: 2  Questions: [1-9]\d*  Slow queries: 0  `, raw.ask(comStatistics, ""))
}

func TestALoginWaitsItsTurnWhileOthersAreUnderWayOnAFullNode(t *testing.T) {
	server := serve(t, Options{
		Node: newNode(t), Limits: Limits{MaxConnections: 1, HandshakeTimeout: time.Hour}, loginPatience: time.Hour,
	})
	var others []net.Conn
	for range 1 + spareLogins {
		other, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		defer other.Close()
		others = append(others, other)
	}
	refusal := make(chan error)
	go func() {
		_, err := server.dial(func(*mysql.Config) {})
		refusal <- err
	}()
	eventually(t, func() bool {
		server.mu.Lock()
		defer server.mu.Unlock()
		return int(server.status.connections) > len(others)
	})
	require.NoError(t, others[0].Close())
	require.NoError(t, <-refusal)
}
