package operations_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestTheFeedsRowsFollowVirtualColumns(t *testing.T) {
	t.Parallel()
	primary, replica := threeHops(t, nil)
	db := connect(t, primary.DSN(""))
	db.SetMaxOpenConns(1)
	must := func(statements ...string) {
		for _, statement := range statements {
			_, err := db.Exec(statement)
			require.NoError(t, err, statement)
		}
	}
	must("CREATE DATABASE atlas", "USE atlas", "CREATE TABLE keyed (n INT PRIMARY KEY)", "CREATE TABLE keyless (n INT)",
		"INSERT INTO keyed VALUES (1), (2)", "INSERT INTO keyless VALUES (1), (1), (2)")
	copies := map[string]tableCopy{"keyed": {}, "keyless": {}}
	client, query := clientOf(t, replica), httpapi.LogQuery{Rows: true}
	for _, clause := range []string{"ADD v INT AS (n * 2) VIRTUAL", "MODIFY v INT AS (n * 3) VIRTUAL"} {
		must("ALTER TABLE keyed "+clause, "ALTER TABLE keyless "+clause)
		exits(t, 0, "wait", "--node", primary.HTTP)
		page, err := client.Log(t.Context(), query)
		require.NoError(t, err)
		query.After = page.Next
		for _, event := range page.Events {
			for _, change := range event.Changes {
				for _, table := range change.Tables {
					copies[table.Name].apply(t, table.Rows)
				}
			}
		}
		for name, rows := range copies {
			assert.Equal(t, selectAll(t, db, name), rows, "%s after %s", name, clause)
		}
	}
}
