package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Some variables have types of our own, and the engine expects more of a type than its interface says.
func TestEveryVariableCanBeUsedInAnExpression(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	rows := strings.Split(c.ask("SHOW VARIABLES WHERE Value NOT LIKE '%;%'"), "; ")
	c.expect("SELECT @@completion_type UNION SELECT 'x'", "NO_CHAIN; x")
	c.expect("SELECT @@completion_type IN (SELECT 'NO_CHAIN' FROM t), @@completion_type IN (SELECT 'x' FROM t)", "1,0")
	c.expect("SELECT CASE WHEN @@time_zone = 'SYSTEM' THEN @@system_time_zone ELSE @@time_zone END", "+00:00")
	require.Greater(t, len(rows), 100)
	for _, row := range rows {
		name, _, _ := strings.Cut(row, ",")
		for _, use := range []string{
			"CASE WHEN 1 THEN @@%s ELSE 'x' END", "COALESCE(@@%s, 'x')", "CONCAT(@@%s, 'x')", "@@%s UNION SELECT 'x'",
			"UPPER(@@%s) LIKE 'x'", "@@%s IN (SELECT 'x' FROM t)", "DISTINCT @@%s FROM t ORDER BY 1",
		} {
			query := "SELECT " + fmt.Sprintf(use, name)
			assert.NotContains(t, c.ask(query), "internal error", query)
		}
	}
}
