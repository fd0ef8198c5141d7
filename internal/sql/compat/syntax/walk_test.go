package syntax

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRewritingReachesEveryClause(t *testing.T) {
	for _, text := range []string{
		"WITH c AS (SELECT 7) SELECT SUM(7) OVER (PARTITION BY 7) FROM c UNION SELECT 7 ORDER BY a + 7",
		"INSERT INTO t VALUES (7, (7)) ON DUPLICATE KEY UPDATE a = 7",
		"CREATE TABLE t (a INT DEFAULT (7), CHECK (a > 7))",
	} {
		statement, err := sqlparser.Parse(text)
		require.NoError(t, err)
		replaced := 0
		require.NoError(t, RewriteSyntax(&statement, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
			if _, literal := node.(*sqlparser.SQLVal); literal {
				replaced++
				return &sqlparser.NullVal{}, nil
			}
			return node, nil
		}))
		assert.Equal(t, strings.Count(text, "7"), replaced, text)
	}
}
