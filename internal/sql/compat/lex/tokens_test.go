package lex

import (
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTokensKeepTheirSpelling(t *testing.T) {
	tokens, rest := Tokenize("SELECT 'share', `share` /* for */ FROM t for Share; SELECT 2", sqlparser.ParserOptions{})
	var sources []string
	for _, token := range tokens {
		sources = append(sources, token.Source)
	}
	assert.Equal(t, []string{"SELECT", " 'share'", ",", " `share`", " /* for */ FROM", " t", " for", " Share"}, sources)
	assert.Equal(t, "; SELECT 2", rest)
	assert.Equal(t, 7, slices.IndexFunc(tokens, func(token Token) bool { return token.Is("SHARE") }))
}

func FuzzTokensLoseNothing(f *testing.F) {
	f.Add("SELECT /*!50000 a NOT */ LIKE 'b''c' -- d\n FOR UPDATE; x")
	f.Fuzz(func(t *testing.T, text string) {
		tokens, rest := Tokenize(text, sqlparser.ParserOptions{})
		var joined strings.Builder
		for _, token := range tokens {
			joined.WriteString(token.Source)
		}
		require.Equal(t, text, joined.String()+rest)
	})
}
