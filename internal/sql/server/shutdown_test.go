package server

import (
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

func TestAClientThatComesAsTheNodeStopsIsToldSo(t *testing.T) {
	server := serveAt(t, Options{Node: newNode(t)})
	server.forEachSocket(func(*socket) {}) // as Shutdown does, while the listener still has clients in its queue
	_, err := server.dial(func(*mysql.Config) {})
	require.Equal(t, "error 1053: the node is stopping", describe(err))
}
