package compat

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

func TestEachCorrectionIsListedOnce(t *testing.T) {
	var declared, listed []string
	files, err := filepath.Glob("*/*.go")
	require.NoError(t, err)
	declaration := regexp.MustCompile(`hook\.Correction\{\s*Name: +"(\w+)"`)
	for _, file := range files {
		source, err := os.ReadFile(file)
		require.NoError(t, err)
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			declared = append(declared, string(match[1]))
		}
	}
	for _, c := range passes(func(string) hook.Correction { return hook.Correction{} }) {
		if c.Name != "" {
			listed = append(listed, c.Name)
		}
	}
	assert.ElementsMatch(t, declared, listed)
}

func TestExtensionNeedsAPlace(t *testing.T) {
	assert.PanicsWithValue(t, `the extension "stray" has no place in the list of passes`, func() {
		Install(hook.Correction{Name: "stray"})
	})
}
