package rowfeed

import (
	"math"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/go-mysql-server/sql/variables"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFloatsThatJSONLacksAreNamed(t *testing.T) {
	for want, value := range map[string]any{
		`"NaN"`: math.NaN(), `"Infinity"`: math.Inf(1), `"-Infinity"`: float32(math.Inf(-1)), `1.5`: 1.5,
	} {
		text, err := encodeValue(sql.NewEmptyContext(), types.Float64, value)
		require.NoError(t, err)
		assert.Equal(t, want, string(text))
	}
}

func TestTheGlobalCharacterSetDoesNotChangeTheFeed(t *testing.T) {
	defer variables.InitSystemVariables()
	require.NoError(t, sql.SystemVariables.AssignValues(map[string]any{"character_set_results": "latin1"}))
	page, err := (&Feed{slots: make(chan struct{}, 1)}).NewPage(t.Context(), nil, nil)
	require.NoError(t, err)
	defer page.Close()
	text, err := encodeValue(page.ctx, types.MustCreateEnumType([]string{"café"}, sql.Collation_Default), uint16(1))
	require.NoError(t, err)
	assert.Equal(t, `"café"`, string(text))
}
