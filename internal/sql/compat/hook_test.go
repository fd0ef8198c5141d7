package compat

import (
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTokensKeepTheirSpelling(t *testing.T) {
	tokens, rest := tokenize("SELECT 'share', `share` /* for */ FROM t for Share; SELECT 2", sqlparser.ParserOptions{})
	var sources []string
	for _, token := range tokens {
		sources = append(sources, token.source)
	}
	assert.Equal(t, []string{"SELECT", " 'share'", ",", " `share`", " /* for */ FROM", " t", " for", " Share"}, sources)
	assert.Equal(t, "; SELECT 2", rest)
	assert.Equal(t, 7, slices.IndexFunc(tokens, func(token Token) bool { return token.Is("SHARE") }))
}

func FuzzTokensLoseNothing(f *testing.F) {
	f.Add("SELECT /*!50000 a NOT */ LIKE 'b''c' -- d\n FOR UPDATE; x")
	f.Fuzz(func(t *testing.T, text string) {
		tokens, rest := tokenize(text, sqlparser.ParserOptions{})
		var joined strings.Builder
		for _, token := range tokens {
			joined.WriteString(token.source)
		}
		require.Equal(t, text, joined.String()+rest)
	})
}

func TestRewritingReachesEveryClause(t *testing.T) {
	for _, text := range []string{
		"WITH c AS (SELECT 7) SELECT SUM(7) OVER (PARTITION BY 7) FROM c UNION SELECT 7 ORDER BY a + 7",
		"INSERT INTO t VALUES (7, (7)) ON DUPLICATE KEY UPDATE a = 7",
		"CREATE TABLE t (a INT DEFAULT (7), CHECK (a > 7))",
	} {
		statement, err := sqlparser.Parse(text)
		require.NoError(t, err)
		replaced := 0
		require.NoError(t, rewriteSyntax(&statement, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
			if _, literal := node.(*sqlparser.SQLVal); literal {
				replaced++
				return &sqlparser.NullVal{}, nil
			}
			return node, nil
		}))
		assert.Equal(t, strings.Count(text, "7"), replaced, text)
	}
}
