package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredDefinitionsMayHaveLiteralsThatAreRestated(t *testing.T) {
	c := serveStore(t, "testdata/literals").withTable()
	c.must("USE atlas")
	c.expect("SELECT id FROM underscored", "1")
	c.expect("SELECT id FROM recent", "1")
	require.Contains(t, c.ask("SHOW CREATE VIEW recent"), "2020-01-01")
	require.Contains(t, c.ask("SHOW TRIGGERS"), "'2020-01-01' AS DATE)),BEFORE")
	c.expect("SELECT routine_definition LIKE 'SELECT id %DATE)' FROM information_schema.routines", "1")
}
