package engine

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Whatever a driver quotes under NO_BACKSLASH_ESCAPES must come out as one string, and end no statement.
func FuzzEscapeBackslashes(f *testing.F) {
	for _, value := range []string{``, `\`, `\'`, `'; --`, `\\"`, "/*`\n#", `\0\%`} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		literal := "'" + strings.ReplaceAll(value, "'", "''") + "'"
		restated, rest := escapeBackslashes("/* ' */ SELECT `'\\`, -- \"\n"+literal+"; SELECT '\\'", false, true)
		require.Equal(t, `SELECT '\'`, rest)
		statement, err := sqlparser.Parse(restated)
		require.NoError(t, err)
		parsed := statement.(*sqlparser.Select).SelectExprs[1].(*sqlparser.AliasedExpr).Expr
		require.Equal(t, value, string(parsed.(*sqlparser.SQLVal).Val))
	})
}

func TestListedVariablesExist(t *testing.T) {
	configureProcess()
	for _, list := range []map[string]bool{effectiveVariables, harmlessVariables} {
		for name := range list {
			_, _, found := sql.SystemVariables.GetGlobal(name)
			assert.True(t, found, name)
		}
	}
}
