package engine

import (
	"fmt"
	"testing"

	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A driver writes an edited result back by these names, and by the columns that are marked as the key.
func TestAnAliasedResultNamesItsColumn(t *testing.T) {
	im := newImporter(t)
	im.must("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
	origins := func(fields []*querypb.Field) (all string) {
		for _, f := range fields {
			all += fmt.Sprintf("%s=%s.%s.%s:%d ", f.Name, f.Database, f.OrgTable, f.OrgName, f.Flags&uint32(querypb.MySqlFlag_PRI_KEY_FLAG))
		}
		return all
	}
	const lookup, both = "SELECT id AS a, v AS b FROM t WHERE id = 1", "a=db.t.id:2 b=db.t.v:0 "
	for query, want := range map[string]string{
		lookup: both,
		"SELECT x.id a, v b FROM t x ORDER BY b LIMIT 1": both,
		"SELECT id v, v id, v + 1 c FROM t":              "v=db.t.id:2 id=db.t.v:0 c=..c:0 ",
		"SELECT id a FROM t UNION SELECT v FROM t":       "a=..a:0 ",
	} {
		statement, _, err := im.Parse(query, false)
		require.NoError(t, err)
		result, err := im.Run(t.Context(), statement, nil, nil)
		require.NoError(t, err)
		assert.Equal(t, want, origins(result.Fields), query)
		described, err := im.Describe(t.Context(), statement)
		require.NoError(t, err)
		assert.Equal(t, want, origins(described.Fields), "prepared: %s", query)
	}
	reply, _, err := im.Lookup(t.Context(), lookup, false, nil, nil)
	require.NoError(t, err)
	assert.Equal(t, both, origins(reply.Fields))
}
