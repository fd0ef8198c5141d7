package server

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestARevokedGrantEndsAnOpenCursor(t *testing.T) {
	node, users := newNode(t), &changingRights{}
	serve(t, Options{Node: node}).withTable()
	users.grant("db", "other")
	c, _ := serve(t, Options{Node: node, Users: users, TempDir: t.TempDir()}).dialRaw(t, utf8mb4Collation)
	id := c.prepare("SELECT id FROM t")
	c.openCursor(id)
	c.readToEnd()
	users.grant("db", "other")
	c.write(0, string([]byte{mysql.ComStmtFetch})+id+number(1))
	rows, _ := c.readToEnd()
	require.Len(t, rows, 1)

	users.grant("other")
	require.Equal(t, "error 1213 40001", c.ask(mysql.ComStmtFetch, id+number(1)))
	require.Equal(t, "error 1421 HY000", c.ask(mysql.ComStmtFetch, id+number(1)))
}
