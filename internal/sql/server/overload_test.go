package server

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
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
