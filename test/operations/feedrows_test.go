package operations_test

import (
	"bytes"
	"cmp"
	"database/sql"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/sql/rowfeed"
)

// threeHops is a primary, two relays and a replica in a line.
func threeHops(t *testing.T, settings config.Overrides) (primary, replica *localcluster.Node) {
	c := localtest.Up(t, config.Topology{Settings: settings, Nodes: []config.Member{
		{Name: "primary", Role: status.Primary},
		{Name: "upper", Role: status.Relay, Upstreams: []string{"primary"}},
		{Name: "lower", Role: status.Relay, Upstreams: []string{"upper"}},
		{Name: "replica", Role: status.Replica, Upstreams: []string{"lower"}},
	}})
	return c.Node("primary"), c.Node("replica")
}

func clientOf(t *testing.T, n *localcluster.Node) *httpapi.Client {
	client, err := httpapi.NewClient(n.HTTP, httpapi.Login{})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// tableCopy counts each row. A row is a JSON object of texts that leaves out NULLs, so a new column changes none.
type tableCopy map[string]int

func canonical(t *testing.T, row map[string]string) string {
	text, err := json.Marshal(row)
	require.NoError(t, err)
	return string(text)
}

func (c tableCopy) add(t *testing.T, raw json.RawMessage, copies int) {
	if raw == nil {
		return
	}
	var values map[string]any
	decoder := json.NewDecoder(bytes.NewReader(raw))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&values))
	row := map[string]string{}
	for name, value := range values {
		if value != nil {
			row[name] = fmt.Sprint(value)
		}
	}
	key := canonical(t, row)
	if c[key] += copies; c[key] == 0 {
		delete(c, key)
	}
	require.GreaterOrEqual(t, c[key], 0, "the copy lacks %s", key)
}

func (c tableCopy) apply(t *testing.T, rows []rowfeed.Row) {
	for _, row := range rows {
		copies := int(cmp.Or(row.Copies, 1))
		c.add(t, row.Before, -copies)
		c.add(t, row.After, copies)
	}
}

func selectAll(t *testing.T, db *sql.DB, table string) tableCopy {
	rows, err := db.Query("SELECT * FROM " + table)
	require.NoError(t, err)
	defer rows.Close()
	names, err := rows.Columns()
	require.NoError(t, err)
	all := tableCopy{}
	for rows.Next() {
		cells := make([]any, len(names))
		for i := range cells {
			cells[i] = new(sql.NullString)
		}
		require.NoError(t, rows.Scan(cells...))
		row := map[string]string{}
		for i, cell := range cells {
			if text := cell.(*sql.NullString); text.Valid {
				row[names[i]] = text.String
			}
		}
		all[canonical(t, row)]++
	}
	require.NoError(t, rows.Err())
	return all
}

func edit(random *rand.Rand, step int) []string {
	id := random.IntN(6000)
	switch step % 10 {
	case 0:
		return []string{fmt.Sprintf("DELETE FROM roads WHERE id BETWEEN %d AND %d", id, id+random.IntN(40))}
	case 1:
		return []string{fmt.Sprintf("INSERT INTO notes VALUES (%d), (%[1]d), (NULL)", id%3)}
	case 2:
		return []string{"ALTER TABLE roads ADD extra INT" + []string{"", " DEFAULT 4", " FIRST"}[step/10%3]}
	case 3:
		return []string{fmt.Sprintf(
			"UPDATE roads SET extra = %d, doc = JSON_OBJECT('n', id) WHERE id %% 500 = %d", id, id%500)}
	case 4:
		return []string{"ALTER TABLE roads DROP extra"}
	case 5:
		return []string{"UPDATE roads SET toll = toll + 0.25, kind = 'lane'", "CALL dolt_reset('--hard', 'HEAD~1')"}
	case 6:
		return []string{"DELETE FROM notes LIMIT 2"}
	case 7:
		return []string{"ALTER TABLE roads MODIFY id " + []string{"BIGINT", "INT"}[step/10%2]}
	case 8:
		return []string{
			"CALL dolt_checkout('-B', 'edit')", "INSERT INTO notes VALUES (7)", "CALL dolt_checkout('main')",
			fmt.Sprintf("REPLACE INTO roads (id, name) VALUES (%d, REPEAT('é\"', 9000))", id),
			"CALL dolt_merge('edit')",
		}
	}
	return []string{"RENAME TABLE notes TO aside", "RENAME TABLE aside TO notes"}
}

func TestReplayingTheFeedsRowsGivesTheSource(t *testing.T) {
	t.Parallel()
	primary, replica := threeHops(t, nil)
	db := connect(t, primary.DSN(""))
	db.SetMaxOpenConns(1)
	statements := []string{
		"CREATE DATABASE atlas", "USE atlas", "CREATE TABLE notes (n INT)",
		"CREATE TABLE roads (id INT PRIMARY KEY, name TEXT, kind ENUM('road', 'lane'), toll DECIMAL(8,2), " +
			"at DATETIME(3), doc JSON)",
		"INSERT INTO roads SELECT a.i * 80 + b.i, REPEAT('r', 60), 'road', a.i, '2026-01-02 03:04:05.678', 'null' " +
			"FROM (WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 74) SELECT i FROM n) a, " +
			"(WITH RECURSIVE m (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM m WHERE i < 79) SELECT i FROM m) b",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 30 {
		statements = append(statements, edit(random, step)...)
	}
	for _, statement := range append(statements, "CALL dolt_branch('fresh')") {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
	exits(t, 0, "wait", "--node", primary.HTTP)
	// The replica now drops the commits that the resets undid, and has to read them through.
	clients := []*httpapi.Client{clientOf(t, replica), clientOf(t, replica), clientOf(t, primary)}
	eventually(t, func(c *assert.CollectT) {
		node, err := clients[0].Node(t.Context())
		require.NoError(c, err)
		require.Equal(c, node.Position, node.Durable)
	})
	collectFully(t, replica)

	copies := map[string]tableCopy{"roads": {}, "notes": {}, "aside": {}}
	query, resumed := httpapi.LogQuery{Rows: true, Refs: []string{"main", "fresh"}}, 0
	for turn := 0; ; turn++ {
		page, err := clients[turn%len(clients)].Log(t.Context(), query)
		require.NoError(t, err)
		for _, event := range page.Events {
			for _, change := range event.Changes {
				require.False(t, change.Kind == "create" && len(change.Tables) > 0)
				for _, table := range change.Tables {
					copies[table.Name].apply(t, table.Rows)
				}
			}
		}
		if query.After, query.Resume = page.Next, page.Resume; page.Resume != "" {
			resumed++
		} else if page.Next == page.Position {
			break
		}
	}
	assert.Greater(t, resumed, 10)
	assert.Equal(t, selectAll(t, db, "roads"), copies["roads"])
	assert.Equal(t, selectAll(t, db, "notes"), copies["notes"])
	assert.Empty(t, copies["aside"])
	node, err := clients[0].Node(t.Context())
	require.NoError(t, err)
	assert.NotZero(t, node.RemoteChunks)

	text := exits(t, 0, "log", "--node", replica.HTTP, "--rows", "--table", "NOTES")
	assert.Contains(t, text, "schema  notes  no table -> (n int)")
	assert.Contains(t, text, `insert  notes  {"n":7}`)
	assert.NotContains(t, text, "roads")

	for resume, want := range map[string]int{
		"x": http.StatusBadRequest, strings.Repeat("0", 16) + ".1.1.74": http.StatusConflict,
	} {
		_, err = clients[0].Log(t.Context(), httpapi.LogQuery{After: 3, Rows: true, Resume: resume})
		var refusal *httpapi.Error
		require.ErrorAs(t, err, &refusal)
		assert.Equal(t, want, refusal.Status)
	}
}

func TestAReplicaHasNoRowsBelowTheFloor(t *testing.T) {
	t.Parallel()
	primary, replica := threeHops(t, config.Overrides{"min_history": "1s"})
	addPlaces(t, primary, 1, 3)
	client := clientOf(t, replica)
	eventually(t, func(c *assert.CollectT) {
		node, err := client.Node(t.Context())
		require.NoError(c, err)
		require.EqualValues(c, 5, node.Floor)
	})
	_, err := client.Log(t.Context(), httpapi.LogQuery{After: 2, Rows: true})
	var refusal *httpapi.Error
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, http.StatusGone, refusal.Status)
	assert.EqualValues(t, 5, refusal.Oldest)
}

func TestAReaderOfRowsHoldsTheFloor(t *testing.T) {
	t.Parallel()
	primary, replica := threeHops(t, config.Overrides{"min_history": "1s"})
	addPlaces(t, primary, 1, 1)
	awaitPlaces(t, "1", replica)
	client, query := clientOf(t, replica), httpapi.LogQuery{After: 3, Rows: true}
	_, err := client.Log(t.Context(), query)
	require.NoError(t, err)

	addPlaces(t, primary, 2, 2)
	_, err = connect(t, primary.DSN("atlas")).Exec("CALL dolt_reset('--hard', 'HEAD~1')")
	require.NoError(t, err)
	eventually(t, func(c *assert.CollectT) {
		_, err := client.Log(t.Context(), query)
		require.NoError(c, err)
		cluster, err := client.Status(t.Context())
		require.NoError(c, err)
		require.NotNil(c, cluster.Cluster)
		require.Equal(c, "replica", cluster.Cluster.FloorHeldBy)
		require.EqualValues(c, 5, cluster.Node.Durable)
	})
	for _, n := range []*localcluster.Node{primary, replica} {
		collectFully(t, n)
	}
	text := exits(t, 0, "log", "--node", replica.HTTP, "--rows", "--after", "3")
	assert.Contains(t, text, `insert  places  {"id":2,"name":"place 2"}`)
	assert.Contains(t, text, `delete  places  {"id":2,"name":"place 2"}`)
}
