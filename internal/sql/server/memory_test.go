package server

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func timesOver(count int, item string) string { return item + strings.Repeat(", "+item, count-1) }

func TestARowOfManyLargeValuesIsStopped(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	c.must("CREATE TABLE big (id INT PRIMARY KEY, b LONGBLOB)", "INSERT INTO big VALUES (1, REPEAT('ab', 2000000))")
	memorytest.LeaveRoom(t, 100<<20)
	direct := server.Stats().Direct
	c.refused("SELECT "+timesOver(100, "b")+" FROM big WHERE id = 1", 3170, "memory_limit")
	require.Equal(t, direct+1, server.Stats().Direct)
	for _, value := range []string{"CAST('a' AS BINARY(4000000))", "UNHEX(b)", "CAST(b AS CHAR)", "SUBSTR(b, 2)"} {
		// The last column shows whether the row was made to its end.
		c.refused("SELECT "+timesOver(200, value)+", LAST_INSERT_ID(7) FROM big", 3170, "memory_limit")
		c.expect("SELECT LAST_INSERT_ID()", "0")
	}
	assert.Len(t, c.ask("SELECT b FROM big WHERE id = 1"), 4_000_000)
}

func TestOnlyTheStatementThatTakesTheMemoryIsStopped(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	server := serve(t, Options{Node: newNode(t)})
	c, modest := server.withTable(), server.connect("db")
	c.must("CREATE TABLE n (i INT PRIMARY KEY)",
		"INSERT INTO n WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 2000) SELECT i FROM r")
	c.expect("SELECT GET_LOCK('gate', 0)", "1")
	answer := make(chan string, 1)
	go func() { answer <- modest.ask("SELECT SUM(GET_LOCK('began', id) * GET_LOCK('gate', 1000 * id)) FROM t") }()
	eventually(t, func() bool { return c.ask("SELECT IS_FREE_LOCK('began')") == "0" })
	memorytest.LeaveRoom(t, 256<<20)
	c.refused("SELECT CONCAT(REPEAT('x', 2000), a.i, b.i) s FROM n a, n b ORDER BY s", 3170, "memory_limit")
	c.must("SELECT RELEASE_LOCK('gate')")
	assert.Equal(t, "2", <-answer)
}

func TestOneCallTakesNoMoreMemoryThanThereIs(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE documents (j JSON)")
	memorytest.LeaveRoom(t, 64<<20)
	members := fmt.Sprintf("CONCAT('[', REPEAT('{},', %d), '0]')", memory.ReadHeap().Limit/150)
	for _, query := range []string{
		"SELECT JSON_LENGTH(" + members + ")", "SELECT JSON_VALID(" + members + ")",
		"SELECT ST_GeomFromGeoJSON(" + members + ")", "INSERT INTO documents VALUES (" + members + ")",
		fmt.Sprintf("SELECT LENGTH(REGEXP_REPLACE(REPEAT('a', %d), '(((a)))', ''))", memory.ReadHeap().Limit/100),
		`SELECT 'a' REGEXP REPEAT('\\w', 100000)`,
		"INSERT INTO t VALUES " + timesOver(int(memory.ReadHeap().Limit/500), "(1,+1)"),
	} {
		c.refused(query, 3170, "memory_limit")
	}
	c.refused("SELECT 'a' REGEXP REPEAT('.', 1000000)", 1105, "may have 262144 bytes")
	c.refused("SELECT JSON_SEARCH('[]', 'one', REPEAT('_', 1000000))", 1105, "may have 262144 bytes")
	c.expect("SELECT 'a' LIKE REPEAT('_', 5000000), 'a' LIKE REPEAT('%', 5000000)", "0,1")
}

// Plain rows build no syntax tree, so the parser's guard does not see them.
func TestAnInsertOfMorePlainRowsThanFitIsStopped(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE many (id INT PRIMARY KEY, n INT)")
	const room = 32 << 20
	insert := []byte("INSERT INTO many VALUES (0,1)")
	for id := 1; len(insert) < room/4; id++ {
		insert = fmt.Appendf(insert, ",(%d,1)", id)
	}
	text := string(insert)
	memorytest.LeaveRoom(t, room)
	c.refused(text, 3170, "memory_limit")
	c.expect("SELECT COUNT(*) FROM many", "0")
}

func TestHalfSentCommandsGiveWay(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	const size = 4 << 20
	memorytest.LeaveRoom(t, 4<<30)
	var others memory.Client
	memory.Arriving.Count(&others, memory.ReadHeap().Limit/memory.PoolPart-size*3/2)
	defer memory.Arriving.Release(&others)
	for range 2 {
		raw, _ := server.dialRaw(t, utf8mb4Collation)
		_, err := raw.Write(append([]byte(number(size)), mysql.ComQuery))
		require.NoError(t, err)
	}
	eventually(t, func() bool { return server.Stats().Connections == 2 })
	c.expect("SELECT LENGTH('"+strings.Repeat("x", size)+"')", fmt.Sprint(size))
}

func TestWhatConnectionsKeepIsBoundedInSum(t *testing.T) {
	keepers := map[string]func(c testClient, n int) error{
		"variables": func(c testClient, n int) error {
			_, err := c.ExecContext(t.Context(), fmt.Sprintf("SET @v%d = REPEAT('x', 60000)", n))
			return err
		},
		"prepared statements": func(c testClient, _ int) error {
			_, err := c.PrepareContext(t.Context(), "SELECT LENGTH('"+strings.Repeat("x", 30_000)+"') n")
			return err
		},
	}
	for name, keep := range keepers {
		t.Run(name, func(t *testing.T) {
			if memorytest.RanElsewhere(t) {
				return
			}
			server := serve(t, Options{Node: newNode(t)})
			bystander := server.withTable()
			memorytest.LeaveRoom(t, memorytest.Live(t)+32<<20)
			var err error
			for kept := int64(0); err == nil && kept < 2*memory.ReadHeap().Limit; {
				c := server.connect("db")
				for n := 0; n < 200 && err == nil; n, kept = n+1, kept+30_000 {
					err = keep(c, n)
				}
			}
			require.ErrorContains(t, err, "3170")
			require.GreaterOrEqual(t, memory.ReadHeap().Room(), int64(0), "statements still have room")
			bystander.expect("SELECT v FROM t ORDER BY -v", "20; 10")
		})
	}
}

// The guard stops a query that began after the write was proposed, so it has had its chance to stop that too.
func TestAWriteThatIsBeingProposedIsNotStoppedForMemory(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	ballast := make([]byte, 256<<20)
	defer runtime.KeepAlive(ballast)
	for _, write := range []string{"UPDATE t SET v = 0", "CALL dolt_branch('other')"} {
		node := newNode(t)
		var statement atomic.Pointer[context.Context]
		server := serveAt(t, Options{CacheBytes: 1, Node: chunkHookNode{node, func(ctx context.Context) error {
			statement.Store(&ctx)
			return nil
		}}})
		writer, other := server.withTable(), server.connect("")
		proposed, goOn, answer, stopped := make(chan struct{}), make(chan struct{}), make(chan string), make(chan string, 1)
		node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
			close(proposed)
			<-goOn
			return (*statement.Load()).Err()
		}})
		go func() { answer <- writer.ask(write) }()
		<-proposed
		restore := memorytest.SetLimit(memorytest.Live(t) / 4 * 5)
		go func() { stopped <- other.ask("SELECT SLEEP(1000)") }()
		eventually(t, func() bool {
			runtime.GC()
			return len(stopped) > 0
		})
		restore()
		close(goOn)
		assert.Regexp(t, "^error 3170", <-stopped)
		assert.NotRegexp(t, "^error", <-answer, write)
	}
}
