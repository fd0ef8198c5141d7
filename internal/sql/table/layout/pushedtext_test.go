package layout

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPushedTextsHaveTheLimitsOfStatements(t *testing.T) {
	run := strings.Repeat("'a' ", 30_000)
	_, err := parseType("ENUM(" + run + ")")
	require.ErrorContains(t, err, "too deep")
	require.False(t, Mentions("CONCAT(c, "+run+")", "c"), "it is not read")
}
