package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/rowfeed"
)

func TestTheFeedListsARowWhoseFormulaWorksOnlyInItsWritersZone(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CREATE TABLE visits (id INT PRIMARY KEY, seen TIMESTAMP, opens TINYINT UNSIGNED, hours INT AS (HOUR(seen) - opens))")
	before, _ := remotetest.Refs(t, node, "db")
	c.must("SET time_zone = '+09:00'", "INSERT INTO visits (id, seen, opens) VALUES (1, '2026-05-01 10:00:00', 8)")
	after, _ := remotetest.Refs(t, node, "db")
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	page, err := rowfeed.New().NewPage(t.Context(), view, nil)
	require.NoError(t, err)
	defer page.Close()
	tables, _, err := page.List(before["refs/heads/main"], after["refs/heads/main"], rowfeed.Place{})
	require.NoError(t, err)
	assert.Contains(t, string(tables[0].Rows[0].After), `"opens":8,"hours":null`)
	assert.Contains(t, tables[0].Rows[0].Unreadable, "column hours")
}
