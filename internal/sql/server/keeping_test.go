package server

import (
	"bytes"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/base/parallel"
)

func (c testClient) fillNumbers() {
	c.must("CREATE TABLE n (i INT PRIMARY KEY, name VARCHAR(200), UNIQUE (name))",
		"INSERT INTO n WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 2000) "+
			"SELECT i, SHA2(i, 512) FROM r")
}

func TestATransactionThatKeepsMuchMayOnlyEndWhileMemoryIsShort(t *testing.T) {
	for name, statement := range map[string]string{
		"values":     "INSERT INTO notes VALUES (%d, CONCAT(%[1]d, REPEAT('x', 3000)))",
		"reads":      "SELECT COUNT(*) FROM n WHERE name IN (SHA2(%d, 512), SHA2(%[1]d + 999, 512))",
		"savepoints": "SAVEPOINT " + strings.Repeat("x", 1000) + "%d",
	} {
		t.Run(name, func(t *testing.T) {
			if memorytest.RanElsewhere(t) {
				return
			}
			server := serve(t, Options{Node: newNode(t)})
			modest, c := server.withTable(), server.connect("db")
			c.fillNumbers()
			c.must("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN")
			for n := range 400 {
				c.must(fmt.Sprintf(statement, n))
			}
			ballast := make([]byte, 256<<20) // beside which other changes of the heap are small
			defer runtime.KeepAlive(ballast)
			memorytest.LeaveRoom(t, memorytest.Live(t)/6)
			c.must(fmt.Sprintf(statement, 402))
			memorytest.LeaveRoom(t, -memorytest.Live(t)/8)

			c.refused(fmt.Sprintf(statement, 400), 3170, "memory_limit")
			modest.must("BEGIN", fmt.Sprintf(statement, 401), "COMMIT")
			c.must("COMMIT")
		})
	}
}

func TestAClientThatPausesInALargeResultShieldsNoOtherStatement(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	server := serve(t, Options{Node: newNode(t)})
	c, paused := server.withTable(), server.connect("db")
	c.fillNumbers()
	rows, err := paused.QueryContext(t.Context(), "SELECT CONCAT(REPEAT('x', 30000), i) s FROM n ORDER BY s")
	require.NoError(t, err)
	defer rows.Close()
	require.True(t, rows.Next())
	// Until the socket is full, a statement that is stopped just ends, and there is nobody to cut.
	stacks := make([]byte, 1<<20)
	eventually(t, func() bool { return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(".waitWrite(")) })

	defer debug.SetMemoryLimit(debug.SetMemoryLimit(80 << 20)) // its rows alone take over two thirds of that
	go func() {                                                // as a node does that is short of memory
		for parallel.Sleep(t.Context(), 50*time.Millisecond) {
			runtime.GC()
		}
	}()
	eventually(t, func() bool { return server.Stats().Connections == 1 })
	for rows.Next() {
	}
	require.Error(t, rows.Err(), "its connection was cut, which has freed its rows")
}

func TestAnIdleConnectionKeepsNothingOfItsLastStatement(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	const connections, size = 16, 2 << 20
	server := serve(t, Options{Node: newNode(t)})
	server.withTable()
	before := memorytest.Live(t)
	for range connections {
		server.connect("db").must("DELETE FROM t WHERE v = LENGTH('" + strings.Repeat("x", size) + "')")
	}
	require.Less(t, memorytest.Live(t)-before, int64(connections*size*3/4))
}

func TestAnIdleConnectionKeepsNothingOfItsLastLookup(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	const connections, size = 16, 2 << 20
	server := serveAt(t, Options{Node: nodeWithRoads(t, 10)})
	before := memorytest.Live(t)
	for range connections {
		server.connect("db").expect("SELECT id FROM roads WHERE id = 1 AND tags->>'$.name' = ?", "", strings.Repeat("x", size))
	}
	require.EqualValues(t, connections, server.Stats().Direct)
	require.Less(t, memorytest.Live(t)-before, int64(connections*size/2))
}
