package compat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestDateLiteralInALongStatement(t *testing.T) {
	query := "SELECT DATE '2024-04-03' + 0, LENGTH('" + strings.Repeat("x", 1<<20) + "') n"
	assert.Equal(t, "20240403,1048576", compattest.Ours(t).Fresh(t).Ask(query)) // it is too long to be prepared
}
