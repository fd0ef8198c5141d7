package server

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each sort of query must take turns, or it would never be counted, and none would be refused.
func TestTooManyLongQueriesAreRefusedWhileShortOnesAreAnswered(t *testing.T) {
	const clients = 140
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	c.must("INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 999) " +
		"SELECT i, i FROM n")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, query := range []string{
		"SELECT COUNT(*) FROM t a, t b, t c, t d WHERE a.v + b.v + c.v + d.v < 0",
		"SELECT SUM((SELECT SUM((SELECT SUM(c.v + b.v + a.v) FROM t c)) FROM t b)) FROM t a",
	} {
		ctx, hangUp := context.WithCancel(t.Context())
		ended := make(chan error, clients)
		for range clients {
			other := server.connect("db")
			go func() { ended <- other.QueryRowContext(ctx, query).Scan(new(int)) }()
		}
		assert.Regexp(t, "^error 1297: the node is overloaded", describe(<-ended))
		c.expect("SELECT v FROM t WHERE id = 1", "10")
		c.expect("SELECT SUM(v) FROM t WHERE id % 2 = 0 AND id < 3", "20")
		c.must("UPDATE t SET v = v + 1 WHERE id = 3")
		hangUp()
		for range clients - 1 {
			assert.Error(t, <-ended)
		}
	}
}

// The test counts how many of the crowd's lookups are answered during a wait. In one line, that is about all of them.
func TestACrowdOfLookupsKeepsNothingElseWaiting(t *testing.T) {
	const clients, crowded = 1500, "SELECT v FROM t WHERE id = 1"
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	in, out, err := os.Pipe()
	require.NoError(t, err)
	defer in.Close()
	defer out.Close()
	crowd := make([]testClient, clients)
	for i := range crowd {
		crowd[i] = server.connect("db")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var answered atomic.Int64
	var isOver atomic.Bool
	var asking, eachServed sync.WaitGroup
	defer asking.Wait()
	defer isOver.Store(true)
	eachServed.Add(clients)
	for _, member := range crowd {
		asking.Go(func() {
			for count := 1; !isOver.Load(); count++ {
				assert.Equal(t, "10", member.ask(crowded))
				if answered.Add(1); count == 3 {
					eachServed.Done()
				}
			}
		})
	}
	eachServed.Wait()

	for name, wait := range map[string]func(){
		"a message": func() {
			go func() { _, _ = out.WriteString("x") }()
			_, _ = in.Read(make([]byte, 1))
		},
		"a write":                   func() { c.must("UPDATE t SET v = v + 1 WHERE id = 2") },
		"a lookup of another shape": func() { c.expect("SELECT id FROM t WHERE id = 1", "1") },
	} {
		passed := make([]int64, 15)
		for i := range passed {
			before := answered.Load()
			wait()
			passed[i] = answered.Load() - before
		}
		slices.Sort(passed)
		assert.Less(t, passed[len(passed)/2], int64(clients/2), name)
	}
}
