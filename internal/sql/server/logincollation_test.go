package server

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheCollationOfALoginIsTheConnections(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable()
	const query = "SELECT CONCAT_WS(' ', @@collation_connection, @@character_set_connection, DAYNAME('2024-03-01') = 'friday')"
	for number, want := range map[byte]string{
		255: "utf8mb4_0900_ai_ci utf8mb4 1", 45: "utf8mb4_general_ci utf8mb4 1", 46: "utf8mb4_bin utf8mb4 0",
		8: "latin1_swedish_ci latin1 1", 47: "latin1_bin latin1 0", 63: "binary binary 0",
		33: "utf8mb4_general_ci utf8mb4 1", 83: "utf8mb4_bin utf8mb4 0", 11: "utf8mb4_general_ci utf8mb4 1",
		0: "utf8mb4_0900_bin utf8mb4 0",
	} {
		c, answer := server.dialRaw(t, number)
		require.Equal(t, okAndAutocommit, answer)
		assert.Equal(t, want, c.query(query)[1:], number)
		c.query("SET NAMES utf8mb4 COLLATE utf8mb4_0900_as_cs")
		require.Equal(t, okAndAutocommit, c.ask(mysql.ComResetConnection, ""))
		assert.Equal(t, want, c.query(query)[1:], "%d after a reset", number)
	}
}
