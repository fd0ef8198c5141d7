package server

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mariadb-dump sets a variable before each table, and if that fails it exits without the message.
func TestTheEndOfAnOldTransactionIsNotToldToASetting(t *testing.T) {
	node := newNode(t)
	serve(t, Options{Node: node}).withTable()
	server := serve(t, Options{Node: node, Limits: Limits{MaxTransactionAge: time.Second}})
	nexts := []string{"SHOW CREATE TABLE t", "SET autocommit = 1", "SET @v = (SELECT MAX(v) FROM t)", "COMMIT"}
	clients := make([]testClient, len(nexts))
	for i := range clients {
		clients[i] = server.connect("db")
		clients[i].must(snapshot)
	}
	require.Eventually(t, func() bool { return node.Open() == 0 }, time.Minute, 10*time.Millisecond)
	for i, c := range clients {
		c.must("SET SESSION character_set_results = 'binary'", "SET SQL_QUOTE_SHOW_CREATE = 1")
		c.refused(nexts[i], 1213, "maximum age")
	}
}

func TestDeletingTooManyRefsNamesTheLimit(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	names := strings.Repeat(", 'b'", 10_001)
	c.refused("CALL dolt_branch('-D'"+names+")", 1210, "at most 10000 names, not 10001")
	c.refused("CALL dolt_tag('-d'"+names+")", 1210, "at most 10000 names, not 10001")
}
